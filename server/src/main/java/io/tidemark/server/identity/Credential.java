package io.tidemark.server.identity;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** A certificate and the private key that belongs to it. */
public record Credential(X509Certificate certificate, PrivateKey key) {
  /** The algorithm with which every key of a cluster signs. */
  public static final String SIGNATURE = "SHA256withECDSA";

  /** Reads two PEM files, and refuses a key that is not the certificate's, or not for ECDSA. */
  public static Credential read(Path certFile, Path keyFile) throws IOException {
    var credential =
        new Credential(Pem.readCertificates(certFile).getFirst(), Pem.readKey(keyFile));
    String kind = credential.certificate.getPublicKey().getAlgorithm();
    if (!kind.equals("EC")) {
      throw new IllegalArgumentException(
          "%s has a key of type %s. It must be an ECDSA key, such as P-256"
              .formatted(certFile, kind));
    }
    if (!credential.keyMatches()) {
      throw new IOException(keyFile + " is not the key of " + certFile);
    }
    return credential;
  }

  /** Writes two PEM files, the key in PKCS#8 and readable by its owner only. */
  public void write(Path certFile, Path keyFile) throws IOException {
    Pem.writeKey(keyFile, key);
    Pem.writeCertificate(certFile, certificate);
  }

  /** Who this credential says its holder is. */
  public Identity identity() throws IOException {
    try {
      return Identity.of(certificate);
    } catch (GeneralSecurityException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** The host names and addresses under which the holder may serve. */
  public List<String> hosts() throws IOException {
    return hostsOf(certificate);
  }

  /** The same of a certificate whose key may be gone. */
  public static List<String> hostsOf(X509Certificate certificate) throws IOException {
    try {
      Collection<List<?>> names = certificate.getSubjectAlternativeNames();
      var hosts = new ArrayList<String>();
      if (names != null) {
        names.forEach(name -> hosts.add(String.valueOf(name.get(1))));
      }
      return hosts;
    } catch (GeneralSecurityException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** Leaves the key out, so that it cannot reach a log. */
  @Override
  public String toString() {
    return "Credential[" + certificate.getSubjectX500Principal() + "]";
  }

  private boolean keyMatches() {
    try {
      Signature signature = Signature.getInstance(SIGNATURE);
      signature.initSign(key);
      byte[] signed = signature.sign();
      signature.initVerify(certificate.getPublicKey());
      return signature.verify(signed);
    } catch (GeneralSecurityException e) {
      return false;
    }
  }
}
