package io.tidemark.client;

import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.history.HeadNote;
import io.tidemark.api.receipt.Endorsement;
import io.tidemark.api.receipt.NoteKey;
import io.tidemark.api.receipt.RevokedSerials;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Checks the heads that several nodes have countersigned, against the cluster's authority alone.
 */
record AgreedHeads(List<? extends Certificate> authorities) {
  static AgreedHeads under(Path authoritiesFile) {
    return new AgreedHeads(Certificates.in(authoritiesFile));
  }

  /**
   * The latest time by which two different nodes vouched that just these certificates are revoked.
   */
  Optional<Instant> timeOf(Bytes note, List<String> revoked) {
    try {
      HeadNote head = HeadNote.parse(note);
      if (!head.hasLine(RevokedSerials.lineOf(revoked))) {
        return Optional.empty();
      }
      return head.signatures().stream()
          .map(HeadNote.Signature::name)
          .filter(name -> name.startsWith(HeadNote.ENDORSEMENT_PREFIX))
          .distinct()
          .flatMap(
              name ->
                  signedAt(head, name.substring(HeadNote.ENDORSEMENT_PREFIX.length()), revoked)
                      .stream())
          .limit(2) // A node lists the latest signatures first.
          .sorted(Comparator.reverseOrder())
          .skip(1)
          .findFirst();
    } catch (TidemarkException | DateTimeException e) {
      return Optional.empty();
    }
  }

  private Optional<Instant> signedAt(HeadNote head, String node, List<String> revoked) {
    try {
      Endorsement key = Endorsement.decode(node, head.value(HeadNote.ENDORSEMENT_PREFIX + node));
      X509Certificate certificate = key.certificate();
      boolean isThatNode =
          Certificates.subjectOf(certificate).containsAll(List.of("OU=node", "CN=" + node))
              && authorities.stream().anyMatch(authority -> hasIssued(authority, certificate))
              && !revoked.contains(certificate.getSerialNumber().toString(16))
              && key.isGenuine();
      return isThatNode
          ? NoteKey.voter(node, key.publicKey())
              .verifiedLineIn(head)
              .map(line -> Instant.ofEpochSecond(NoteKey.secondsOf(line)))
          : Optional.empty();
    } catch (GeneralSecurityException e) {
      return Optional.empty();
    }
  }

  private static boolean hasIssued(Certificate authority, X509Certificate certificate) {
    try {
      certificate.verify(authority.getPublicKey());
      return true;
    } catch (GeneralSecurityException e) {
      return false;
    }
  }
}
