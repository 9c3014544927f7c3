package io.tidemark.server.identity;

import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Locale;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.ASN1String;
import org.bouncycastle.asn1.x500.RDN;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;

/**
 * What a certificate says about its holder. Reading it does not verify it; the TLS handshake does.
 *
 * @param serial the certificate's serial number in lower-case hexadecimal, by which it is revoked
 */
public record Identity(String cluster, Principal principal, String serial, Instant expiry) {

  /** Reads a certificate of the form that {@link CertificateAuthority} issues. */
  public static Identity of(X509Certificate certificate) throws CertificateException {
    X500Name subject = subjectOf(certificate);
    try {
      Role role = Role.valueOf(field(subject, BCStyle.OU).toUpperCase(Locale.ROOT));
      return new Identity(
          field(subject, BCStyle.O),
          new Principal(field(subject, BCStyle.CN), role),
          certificate.getSerialNumber().toString(16),
          certificate.getNotAfter().toInstant());
    } catch (RuntimeException e) {
      throw new CertificateException("the subject " + subject + " has no valid role and name", e);
    }
  }

  /** Reads the first certificate of a PEM file. */
  public static Identity read(Path certFile) throws IOException {
    try {
      return of(Pem.readCertificates(certFile).getFirst());
    } catch (CertificateException e) {
      throw new IOException(certFile + ": " + e.getMessage(), e);
    }
  }

  static String clusterOf(X509Certificate certificate) throws CertificateException {
    return field(subjectOf(certificate), BCStyle.O);
  }

  static X500Name subjectOf(X509Certificate certificate) {
    return X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded());
  }

  static X500Name subject(String cluster, String unit, String name) {
    return new X500NameBuilder()
        .addRDN(BCStyle.O, cluster)
        .addRDN(BCStyle.OU, unit)
        .addRDN(BCStyle.CN, name)
        .build();
  }

  private static String field(X500Name subject, ASN1ObjectIdentifier type)
      throws CertificateException {
    RDN[] found = subject.getRDNs(type);
    if (found.length == 1
        && !found[0].isMultiValued()
        && found[0].getFirst().getValue() instanceof ASN1String text) {
      return text.getString();
    }
    throw new CertificateException(
        "the subject " + subject + " is not of the form O=cluster,OU=role,CN=name");
  }
}
