package io.tidemark.server.heads;

import io.tidemark.api.Bytes;
import io.tidemark.api.Check;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.HeadNote;
import io.tidemark.api.history.HeadNote.Signature;
import io.tidemark.api.history.SignedHead;
import io.tidemark.server.identity.Credential;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.function.Supplier;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.jspecify.annotations.Nullable;

/** Signs heads for one node, with a key of its own making. Any thread may call it. */
public final class HeadSigner {
  private record Endorsed(X509Certificate by, Bytes keyId, Signature line) {}

  private final String node;
  private final Supplier<Credential> tls;
  private final Ed25519PrivateKeyParameters key;
  private @Nullable Endorsed endorsed;

  /** {@code tls} gives the node's present credential, which endorses the key anew if it changes. */
  public HeadSigner(String node, Supplier<Credential> tls) {
    this(node, tls, new Ed25519PrivateKeyParameters(new SecureRandom()));
  }

  HeadSigner(String node, Supplier<Credential> tls, Ed25519PrivateKeyParameters key) {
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

  private SignedHead sign(Head head, Bytes text) {
    Endorsed now = endorsed();
    byte[] signature = new byte[Ed25519.SIGNATURE_SIZE];
    key.sign(Ed25519.Algorithm.Ed25519, null, text.array(), 0, text.length(), signature, 0);
    var line =
        new Signature(HeadNote.SIGNER_PREFIX + node, now.keyId().concat(Bytes.wrap(signature)));
    return new SignedHead(head, node, new HeadNote(head, text, List.of(line, now.line())).encode());
  }

  /**
   * Whether the head carries the present certificate. An earlier one may be about to be revoked.
   */
  public boolean hasPresentCertificate(SignedHead signed) {
    return signed.note().asUtf8().endsWith(endorsed().line().line());
  }

  private synchronized Endorsed endorsed() {
    Credential credential = tls.get();
    if (endorsed == null || !endorsed.by().equals(credential.certificate())) {
      try {
        Bytes publicKey = Bytes.wrap(key.generatePublicKey().getEncoded());
        Endorsement made = Endorsement.by(credential, node, publicKey);
        var line = new Signature(HeadNote.ENDORSEMENT_PREFIX + node, made.encode());
        endorsed = new Endorsed(credential.certificate(), made.keyId(), line);
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException("the TLS key of " + node + " cannot sign", e);
      }
    }
    return endorsed;
  }
}
