package io.tidemark.client;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;

/** Reads certificates, and whom they name. */
final class Certificates {
  private Certificates() {}

  static List<X509Certificate> in(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      return CertificateFactory.getInstance("X.509").generateCertificates(in).stream()
          .map(X509Certificate.class::cast)
          .toList();
    } catch (IOException | CertificateException e) {
      throw new IllegalArgumentException("cannot read " + file + ": " + e.getMessage(), e);
    }
  }

  /** As text, since a subject's parts compare without regard to case, and names do not. */
  static List<String> subjectOf(X509Certificate certificate) {
    try {
      return new LdapName(certificate.getSubjectX500Principal().getName())
          .getRdns().stream().map(Rdn::toString).toList();
    } catch (InvalidNameException e) {
      return List.of();
    }
  }

  static boolean runsTheCluster(X509Certificate certificate) {
    List<String> subject = subjectOf(certificate);
    return subject.contains("OU=admin") || subject.contains("OU=operator");
  }
}
