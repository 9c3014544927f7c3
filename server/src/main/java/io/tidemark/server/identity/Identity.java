package io.tidemark.server.identity;

import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import java.io.IOException;
import java.math.BigInteger;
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
 * @param generation tells a node from the machines that had its name before; 0 for all others
 */
public record Identity(
    String cluster, Principal principal, String serial, Instant expiry, int generation) {

  /** Reads a certificate of the form that {@link CertificateAuthority} issues. */
  public static Identity of(X509Certificate certificate) throws CertificateException {
    X500Name subject = subjectOf(certificate);
    try {
      Role role = Role.valueOf(field(subject, BCStyle.OU).toUpperCase(Locale.ROOT));
      return new Identity(
          field(subject, BCStyle.O),
          new Principal(field(subject, BCStyle.CN), role),
          certificate.getSerialNumber().toString(16),
          certificate.getNotAfter().toInstant(),
          subject.getRDNs(BCStyle.GENERATION).length == 0
              ? 0
              : Integer.parseInt(field(subject, BCStyle.GENERATION)));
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

  /**
   * A serial number as identities carry it, from the hexadecimal forms that OpenSSL prints or the
   * decimal one of other tools. This cluster's numbers have exactly 127 bits, which tells the two
   * apart: they are 32 hexadecimal digits, and 38 or 39 decimal ones.
   */
  public static String parseSerial(String text) {
    if (text.matches("[0-9]{38,39}")) {
      return new BigInteger(text).toString(16);
    }
    String digits = text.replaceFirst("^0[xX]", "").replace(":", "");
    if (!digits.matches("[0-9a-fA-F]{1,64}")) {
      throw TidemarkException.badRequest("a serial number is hexadecimal, not " + Bytes.utf8(text));
    }
    return new BigInteger(digits, 16).toString(16);
  }

  /** The cluster that any of its certificates names, its authority's too. */
  public static String clusterOf(X509Certificate certificate) throws CertificateException {
    return field(subjectOf(certificate), BCStyle.O);
  }

  static X500Name subjectOf(X509Certificate certificate) {
    return X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded());
  }

  static X500Name subject(String cluster, String unit, String name, int generation) {
    var subject =
        new X500NameBuilder()
            .addRDN(BCStyle.O, cluster)
            .addRDN(BCStyle.OU, unit)
            .addRDN(BCStyle.CN, name);
    if (generation > 0) {
      subject.addRDN(BCStyle.GENERATION, Integer.toString(generation));
    }
    return subject.build();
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
