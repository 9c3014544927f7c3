package io.tidemark.server.heads;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.history.HeadNote;
import io.tidemark.api.history.SignedHead;
import io.tidemark.api.receipt.Endorsement;
import io.tidemark.server.identity.Identity;
import io.tidemark.server.identity.Trust;
import java.security.GeneralSecurityException;
import java.security.SignatureException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/**
 * Decides whether a node of this cluster signed a head. Any thread may call it, but it may check
 * three signatures, so keep it off event loops and the core thread.
 *
 * <p>A certificate's dates play no part: a commit stays Committed after its signer's certificate
 * has expired, and a cluster that was set back may have an old clock too.
 */
public final class HeadVerifier {
  private static final int REMEMBERED_CHECKS = 256;

  /**
   * The checks that have passed, each named by all that it depends on. When a leader is lost, every
   * client shows one of the same few heads, just when the node needs its cores for the election.
   */
  private final Cache<List<?>, Boolean> passed =
      CacheBuilder.newBuilder().maximumSize(REMEMBERED_CHECKS).recordStats().build();

  private final String cluster;
  private final Supplier<List<X509Certificate>> authorities;
  private final Predicate<Identity> isRevoked;

  public HeadVerifier(
      String cluster, Supplier<List<X509Certificate>> authorities, Predicate<Identity> isRevoked) {
    this.cluster = cluster;
    this.authorities = authorities;
    this.isRevoked = isRevoked;
  }

  /**
   * The head, or nothing if its signer's certificate is revoked.
   *
   * @throws TidemarkException {@code BAD_REQUEST} if the note is damaged or forged
   */
  public Optional<SignedHead> verify(Bytes note) {
    HeadNote parsed = HeadNote.parse(note);
    try {
      return isRevoked.test(signerOf(parsed))
          ? Optional.empty()
          : Optional.of(new SignedHead(parsed.head(), parsed.signer(), note));
    } catch (GeneralSecurityException e) {
      throw TidemarkException.badRequest("no node of this cluster signed the head").withCause(e);
    }
  }

  /** The serial number of the certificate that a verified head carries. */
  public static String serialOf(SignedHead signed) {
    try {
      return Identity.of(keyIn(HeadNote.parse(signed.note())).certificate()).serial();
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException("the head was not verified", e);
    }
  }

  private static Endorsement keyIn(HeadNote note) throws GeneralSecurityException {
    String node = note.signer();
    return Endorsement.decode(node, note.value(HeadNote.ENDORSEMENT_PREFIX + node));
  }

  private Identity signerOf(HeadNote note) throws GeneralSecurityException {
    String node = note.signer();
    Endorsement key = keyIn(note);
    Bytes keyLine = note.value(HeadNote.ENDORSEMENT_PREFIX + node);
    List<X509Certificate> trusted = authorities.get();
    requireOnce(
        List.of(keyLine, trusted),
        () -> trusted.stream().anyMatch(ca -> Trust.signed(key.certificate(), ca)),
        "the cluster's authority did not issue its certificate");
    Identity signer = Identity.of(key.certificate());
    require(
        signer.cluster().equals(cluster)
            && signer.principal().equals(new Principal(node, Role.NODE)),
        "its certificate is not that node's");
    requireOnce(List.of(keyLine, node), key::isGenuine, "its certificate does not endorse its key");
    Bytes signature = note.value(HeadNote.SIGNER_PREFIX + node);
    requireOnce(
        List.of(keyLine, signature, note.text()),
        () -> signs(key, signature, note.text().array()),
        "its key did not sign its text");
    return signer;
  }

  /** How many signatures have been checked, and not only remembered. */
  long signaturesChecked() {
    return passed.stats().loadCount();
  }

  /** Threads that need the same check at once wait for one of them to make it. */
  private void requireOnce(List<?> inputs, Callable<Boolean> check, String otherwise)
      throws GeneralSecurityException {
    try {
      passed.get(
          inputs,
          () -> {
            require(check.call(), otherwise);
            return true;
          });
    } catch (ExecutionException e) {
      Throwables.throwIfInstanceOf(requireNonNull(e.getCause()), GeneralSecurityException.class);
      throw new IllegalStateException(e);
    }
  }

  private static boolean signs(Endorsement key, Bytes line, byte[] text) {
    int start = Endorsement.KEY_ID_BYTES;
    return line.length() == start + Ed25519.SIGNATURE_SIZE
        && line.startsWith(key.keyId())
        && Ed25519.verify(line.array(), start, key.publicKey().array(), 0, text, 0, text.length);
  }

  private static void require(boolean holds, String otherwise) throws SignatureException {
    if (!holds) {
      throw new SignatureException(otherwise);
    }
  }
}
