package io.tidemark.server.heads;

import io.tidemark.api.Bytes;
import io.tidemark.api.Check;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.HeadNote;
import io.tidemark.api.history.HeadNote.Signature;
import io.tidemark.api.history.SignedHead;
import io.tidemark.api.history.TreeHead;
import io.tidemark.api.receipt.Endorsement;
import io.tidemark.api.receipt.NoteKey;
import io.tidemark.server.identity.Credential;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Signs heads for one node, with keys of its own making. Any thread may call it.
 *
 * <p>The voter's key outlasts certificates, as receipts need, so none endorses it. A head is signed
 * with another key, which lives in memory and which only one certificate ever endorses. So revoking
 * that certificate voids the head, whatever key's line is put under it.
 */
public final class HeadSigner {
  private record Endorsed(
      X509Certificate by, NoteSigner headKey, Signature headLine, Bytes encodedLine) {}

  private final String node;
  private final Supplier<Credential> tls;
  private final NoteSigner key;
  private final Supplier<NoteSigner> headKeys;
  private @Nullable Endorsed endorsed;

  /** {@code tls} gives the node's present credential, which endorses the key anew if it changes. */
  public HeadSigner(String node, Supplier<Credential> tls) {
    this(node, tls, NoteSigner.fresh());
  }

  /** With a key that outlasts the process, which receipts need. */
  public HeadSigner(String node, Supplier<Credential> tls, NoteSigner key) {
    this(node, tls, key, NoteSigner::fresh);
  }

  HeadSigner(String node, Supplier<Credential> tls, NoteSigner key, Supplier<NoteSigner> headKeys) {
    this.headKeys = headKeys;
    this.node = node;
    this.tls = tls;
    this.key = key;
  }

  /** Sign only what is Committed: a signed head that the cluster lacks stops the cluster. */
  public SignedHead sign(Head head) {
    return sign(head, HeadNote.textOf(head));
  }

  /** Signs a head together with one more line of text, such as the hash of a backup. */
  public SignedHead sign(Head head, String statement) {
    Check.that(!statement.isEmpty() && statement.indexOf('\n') < 0, "a statement is one line");
    return sign(head, HeadNote.textOf(head).concat(Bytes.utf8(statement + "\n")));
  }

  /** Signs a head together with the record's tree, which has no later row. */
  public SignedHead sign(Head head, TreeHead tree) {
    return sign(head, HeadNote.textOf(head, tree));
  }

  /**
   * This node's lines for a head that all voters sign: as C2SP's log, and as a voter. The last two
   * are for a client that knows only the authority: the cosignature of the key for heads, and that
   * key's line.
   */
  public List<Signature> countersign(Epoch epoch, Bytes text, Instant now) {
    Endorsed present = endorsed();
    NoteSigner headKey = present.headKey();
    return List.of(
        key.sign(NoteKey.log(epoch, publicKey()), text),
        key.cosign(NoteKey.voter(node, publicKey()), text, now),
        headKey.cosign(NoteKey.voter(node, headKey.publicKey()), text, now),
        present.headLine());
  }

  public Bytes publicKey() {
    return key.publicKey();
  }

  private SignedHead sign(Head head, Bytes text) {
    Endorsed present = endorsed();
    NoteSigner headKey = present.headKey();
    Signature line =
        headKey.sign(new NoteKey(HeadNote.SIGNER_PREFIX + node, false, headKey.publicKey()), text);
    var note = new HeadNote(head, text, List.of(line));
    return new SignedHead(head, node, note.encode().concat(present.encodedLine()));
  }

  /**
   * Whether the head carries the present certificate. An earlier one may be about to be revoked.
   */
  public boolean hasPresentCertificate(SignedHead signed) {
    byte[] note = signed.note().array();
    byte[] line = endorsed().encodedLine().array();
    return Arrays.equals(
        note, Math.max(0, note.length - line.length), note.length, line, 0, line.length);
  }

  private synchronized Endorsed endorsed() {
    Credential credential = tls.get();
    if (endorsed == null || !endorsed.by().equals(credential.certificate())) {
      NoteSigner headKey = headKeys.get();
      Signature line = lineFor(headKey, credential);
      endorsed = new Endorsed(credential.certificate(), headKey, line, Bytes.utf8(line.line()));
    }
    return endorsed;
  }

  private Signature lineFor(NoteSigner signer, Credential credential) {
    try {
      Endorsement made =
          Endorsement.by(credential.certificate(), credential.key(), node, signer.publicKey());
      return new Signature(HeadNote.ENDORSEMENT_PREFIX + node, made.encode());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the TLS key of " + node + " cannot sign", e);
    }
  }
}
