package io.tidemark.server.provenance;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.history.HeadNote;
import io.tidemark.api.history.SignedHead;
import io.tidemark.server.heads.HeadVerifier;
import io.tidemark.server.identity.CertificateAuthority;
import io.tidemark.server.identity.Identity;
import io.tidemark.server.identity.Pem;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What is known here about who signs for a cluster, and since when. Thread-safe.
 *
 * <p>A signature stays good after its certificate has expired. Every rotation ends in a revocation,
 * which must not cost the archive, or the files that the {@link SignatureRecord} has seen.
 */
public final class Signers {
  /**
   * No authority that is known here stands behind a signature. It may be one that is missing here.
   */
  public static final class UnknownSignerException extends IOException {
    private static final long serialVersionUID = 1;

    private UnknownSignerException(String message, Throwable cause) {
      super(message, cause);
    }
  }

  /** The signature is sound, but may have been made with a stolen key. */
  public static final class RevokedSignerException extends IOException {
    private static final long serialVersionUID = 1;

    private RevokedSignerException(String message) {
      super(message);
    }
  }

  /** For a reader who has no file of the cluster's. */
  public static final Signers UNKNOWN = new Signers(null, "", List.of(), null, false, Set.of());

  /** Beside the authority's certificate: those that {@code init --new-authority} has replaced. */
  public static final String FORMER = "former-authorities";

  private final @Nullable Path caFile;
  private final String cluster;
  private final List<X509Certificate> authorities;
  private final @Nullable SignedSince since;
  private final boolean takesUnsigned;
  private final Set<String> alsoRevoked;
  private final HeadVerifier verifier;

  private Signers(
      @Nullable Path caFile,
      String cluster,
      List<X509Certificate> authorities,
      @Nullable SignedSince since,
      boolean takesUnsigned,
      Set<String> alsoRevoked) {
    this.caFile = caFile;
    this.cluster = cluster;
    this.authorities = authorities;
    this.since = since;
    this.takesUnsigned = takesUnsigned;
    this.alsoRevoked = alsoRevoked;
    this.verifier = new HeadVerifier(cluster, () -> authorities, _ -> false);
  }

  /** Reads an authority's certificate, and the notes that lie beside it. */
  public static Signers beside(Path caFile) throws IOException {
    List<X509Certificate> authorities = new ArrayList<>(Pem.readCertificates(caFile));
    if (!Files.notExists(caFile.resolveSibling(FORMER))) {
      authorities.addAll(Pem.readCertificates(caFile.resolveSibling(FORMER)));
    }
    try {
      return new Signers(
          caFile,
          Identity.clusterOf(authorities.getFirst()),
          authorities,
          SignedSince.beside(caFile),
          false,
          Set.of());
    } catch (CertificateException e) {
      throw new IOException(caFile + ": " + e.getMessage(), e);
    }
  }

  /** Leaves beside a successor's authority all that is needed to judge what its parent signed. */
  public static void handOn(Path parentCaFile, Path caFile) throws IOException {
    Path earlier = parentCaFile.resolveSibling(FORMER);
    String former =
        (Files.notExists(earlier) ? "" : Files.readString(earlier))
            + (Files.mismatch(parentCaFile, caFile) < 0 ? "" : Files.readString(parentCaFile));
    if (!former.isEmpty()) {
      Files.writeString(caFile.resolveSibling(FORMER), former);
    }
    SignatureRecord.beside(parentCaFile).copyTo(SignatureRecord.beside(caFile));
    SignedSince since = SignedSince.beside(parentCaFile);
    if (since != null) {
      since.noteBeside(caFile);
    }
  }

  /** The same, where the operator may have vouched for whatever lacks a signature. */
  public Signers takingUnsigned(boolean isVouchedFor) {
    return new Signers(caFile, cluster, authorities, since, isVouchedFor, alsoRevoked);
  }

  /** The same, with the keys of revocations that the notes may be too old to have. */
  public Signers knowingRevoked(Set<String> keys) {
    return new Signers(
        caFile, cluster, authorities, since, takesUnsigned, Sets.union(alsoRevoked, keys));
  }

  /** These, if they are that cluster's. Another cluster's folder says nothing about a file. */
  public Signers about(String claimed) {
    return claimed.equals(cluster) ? this : UNKNOWN.takingUnsigned(takesUnsigned);
  }

  /** Whether the cluster is known to have left release 0.2.0 for good. */
  public boolean hasBegunToSign() {
    return since != null || hasAlwaysSigned();
  }

  /** Whether the cluster began on a release that signs. */
  public boolean hasAlwaysSigned() {
    return CertificateAuthority.namesAKey(cluster);
  }

  /** Refuses a file that claims to be of another cluster than this one. */
  public void requireOwn(String claimed) throws IOException {
    if (!claimed.equals(cluster)) {
      throw new IOException(
          "it claims to be of cluster %s, and not of %s".formatted(Bytes.utf8(claimed), cluster));
    }
  }

  /**
   * Refuses an unsigned file, if the cluster that it claims has always signed, or the reader's has
   * begun to, or the reader cannot know. The version that it claims counts for nothing, since a
   * forger chooses that.
   */
  public void judgeUnsigned(String claimed) throws IOException {
    refuseUnsignedIf(CertificateAuthority.namesAKey(claimed));
    if ((caFile == null || (since != null && !hasAlwaysSigned())) && !takesUnsigned) {
      throw new IOException(
          "it has no signature, so it was made before the upgrade to release 0.3.0 or later, or was changed. If you know that it is that old, give --unsigned");
    }
  }

  /**
   * Refuses an unsigned object of the archive, if the cluster signed at the sequence number that it
   * reaches.
   */
  public void judgeUnsigned(long incarnation, long seqno) throws IOException {
    refuseUnsignedIf(
        hasAlwaysSigned()
            || (since != null
                && (incarnation == since.incarnation()
                    ? seqno > since.id().seqno()
                    : incarnation > since.incarnation())));
  }

  /** Refuses something unsigned on the caller's own evidence. */
  public void refuseUnsignedIf(boolean wasSigning) throws IOException {
    if (wasSigning && !takesUnsigned) {
      throw new IOException(
          "it has no signature, though its cluster signed everything by then, so it was changed. To vouch for it yourself, give --unsigned");
    }
  }

  /**
   * Like {@link #verify}, for a backup or an export, whose signer must also be in good standing.
   */
  public Provenance verifyFile(String claimed, Bytes note, String statement) throws IOException {
    Provenance found = verify(claimed, note, statement);
    if (takesUnsigned) {
      return found;
    }
    if (caFile == null && found.unknownAuthority() != null) {
      throw new IOException(
          "nothing here shows that its signer's authority, with SHA-256 %s, is that of cluster %s. Give --dir or --authority"
              .formatted(found.unknownAuthority(), Bytes.utf8(claimed)));
    }
    if (caFile != null && SignatureRecord.beside(caFile).doubts(found, statement, alsoRevoked)) {
      throw new RevokedSignerException(
          "it is signed with certificate %s of %s, which was revoked before the cluster's folder saw this file. If another folder saw it in time, give --authority its ca.pem. To vouch for it yourself, give --unsigned"
              .formatted(found.certificate(), found.node()));
    }
    return found;
  }

  /** Lets a file that has just been verified outlast the revocation of its signer. */
  public void noteSeen(Provenance signer, String statement) throws IOException {
    if (caFile != null && !takesUnsigned) {
      SignatureRecord.beside(caFile).noteChecked(signer, statement);
    }
  }

  /** Says which node of the claimed cluster has signed the statement, or throws. */
  public Provenance verify(String claimed, Bytes note, String statement) throws IOException {
    try {
      HeadNote parsed = HeadNote.parse(note);
      String signed = Provenance.statementIn(parsed);
      String reported = statement + Provenance.BY;
      if (!signed.equals(statement) && !signed.startsWith(reported)) {
        throw new IOException("it was changed after it was signed");
      }
      boolean isKnown = !authorities.isEmpty() && claimed.equals(cluster);
      Signers trusted = isKnown ? this : carriedIn(parsed, claimed);
      SignedHead head = trusted.verifier.verify(note).orElseThrow();
      List<String> report =
          signed.startsWith(reported)
              ? Splitter.on(Provenance.WITH_ROWS).splitToList(signed.substring(reported.length()))
              : List.of();
      return new Provenance(
          head.signer(),
          HeadVerifier.serialOf(head),
          head.head().id(),
          report.isEmpty() ? null : report.getFirst(),
          report.size() < 2 ? null : report.getLast(),
          isKnown || trusted.hasAlwaysSigned() ? null : trusted.fingerprints());
    } catch (TidemarkException | CertificateException e) {
      // A running node may have been given another authority since it read the file.
      Signers present = caFile == null ? this : beside(caFile);
      if (!present.authorities.equals(authorities)) {
        return present.verify(claimed, note, statement);
      }
      throw new UnknownSignerException(
          "its signature is forged or damaged: no node of cluster %s made it"
              .formatted(Bytes.utf8(claimed)),
          e);
    }
  }

  /** The authorities that a note brings along. A cluster's ID may say which is the real one. */
  private static Signers carriedIn(HeadNote note, String claimed)
      throws IOException, CertificateException {
    List<X509Certificate> carried = new ArrayList<>();
    for (HeadNote.Signature line : note.signatures()) {
      if (line.name().equals(Attestor.AUTHORITY_LINE)) {
        var der = new ByteArrayInputStream(line.value().array());
        carried.add(
            (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(der));
      }
    }
    if (CertificateAuthority.namesAKey(claimed)) {
      carried.removeIf(
          authority -> !CertificateAuthority.clusterOf(authority.getPublicKey()).equals(claimed));
      if (carried.isEmpty()) {
        throw new IOException(
            "it is signed under another authority than the one that began cluster %s. Unless 'init --new-authority' made that one, it is forged; give --authority the cluster's ca.pem to find out"
                .formatted(claimed));
      }
    }
    return new Signers(null, claimed, carried, null, false, Set.of());
  }

  private String fingerprints() {
    return authorities.stream()
        .map(
            authority ->
                Hashing.sha256().hashBytes(Provenance.encode(authority).array()).toString())
        .collect(Collectors.joining(" or "));
  }
}
