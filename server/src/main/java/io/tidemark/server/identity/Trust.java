package io.tidemark.server.identity;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;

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
    if (trusted.stream().noneMatch(authority -> signed(certificate, authority))) {
      throw new IOException(certFile + " was not signed by " + caFile);
    }
    Instant now = Instant.now();
    Instant start = certificate.getNotBefore().toInstant();
    Instant expiry = certificate.getNotAfter().toInstant();
    if (now.isAfter(expiry)) {
      throw new IOException(
          "%s expired at %s; 'tidemark cert rotate' renews it".formatted(certFile, expiry));
    }
    if (now.isBefore(start)) {
      throw new IOException(
          "%s is not valid before %s; check this machine's clock".formatted(certFile, start));
    }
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
