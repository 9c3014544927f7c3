package io.tidemark.server.identity;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** Says in words why a certificate will be refused, where a handshake gives only an alert code. */
public final class Trust {
  private Trust() {}

  /** Throws unless the certificate is valid now, and one of the authorities signed it. */
  public static void require(Path certFile, Path caFile) throws IOException {
    require(
        Pem.readCertificates(certFile).getFirst(), certFile, Pem.readCertificates(caFile), caFile);
  }

  static void require(
      X509Certificate certificate, Path certFile, List<X509Certificate> trusted, Path caFile)
      throws IOException {
    Optional<String> fault = faultOf(certificate, trusted, caFile.toString());
    if (fault.isPresent()) {
      throw new IOException(certFile + " " + fault.get());
    }
  }

  /** What is wrong with a certificate's issuer or dates, as the end of a sentence about it. */
  public static Optional<String> faultOf(
      X509Certificate certificate, List<X509Certificate> trusted, String nameOfTrusted) {
    if (trusted.stream().noneMatch(authority -> signed(certificate, authority))) {
      return Optional.of("was not signed by " + nameOfTrusted);
    }
    Instant now = Instant.now();
    Instant start = certificate.getNotBefore().toInstant();
    Instant expiry = certificate.getNotAfter().toInstant();
    if (now.isAfter(expiry)) {
      return Optional.of("expired at %s; 'tidemark cert rotate' renews it".formatted(expiry));
    }
    return now.isBefore(start)
        ? Optional.of("is not valid before %s; check this machine's clock".formatted(start))
        : Optional.empty();
  }

  /** Whether the authority issued the certificate, whatever its dates. */
  public static boolean signed(X509Certificate certificate, X509Certificate authority) {
    try {
      certificate.verify(authority.getPublicKey());
      return true;
    } catch (GeneralSecurityException e) {
      return false;
    }
  }
}
