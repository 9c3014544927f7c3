package io.tidemark.server.identity;

import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x9.X9ObjectIdentifiers;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaMiscPEMGenerator;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.util.io.pem.PemObjectGenerator;
import org.bouncycastle.util.io.pem.PemWriter;

/** PEM files. Each is replaced in one step, so a node that reloads never sees half of one. */
public final class Pem {
  private Pem() {}

  /** Every certificate in a file, of which there is at least one. */
  public static List<X509Certificate> readCertificates(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      var found = CertificateFactory.getInstance("X.509").generateCertificates(in);
      if (found.isEmpty()) {
        throw new IOException(file + " holds no certificate");
      }
      return found.stream().map(X509Certificate.class::cast).toList();
    } catch (CertificateException e) {
      throw new IOException(file + " is not a PEM certificate: " + e.getMessage(), e);
    }
  }

  /** Writes a certificate that anyone may read. */
  public static void writeCertificate(Path file, X509Certificate certificate) throws IOException {
    write(file, new JcaMiscPEMGenerator(certificate), "rw-r--r--");
  }

  /** Refuses a key that every user can read. */
  public static PrivateKey readKey(Path file) throws IOException {
    if (Files.getPosixFilePermissions(file).contains(PosixFilePermission.OTHERS_READ)) {
      throw new IOException(file + " can be read by every user; run chmod 600 on it");
    }
    if (!Files.isReadable(file)) {
      throw new IOException(
          "%s belongs to %s, and %s cannot read it; run chown on it"
              .formatted(file, Files.getOwner(file).getName(), System.getProperty("user.name")));
    }
    try (var parser = new PEMParser(Files.newBufferedReader(file))) {
      if (parser.readObject() instanceof PrivateKeyInfo key) {
        // Its default, ECDSA, would take any provider that a library has registered just then.
        return new JcaPEMKeyConverter()
            .setAlgorithmMapping(X9ObjectIdentifiers.id_ecPublicKey, "EC")
            .getPrivateKey(key);
      }
      throw new IOException(file + " is not an unencrypted PKCS#8 private key");
    }
  }

  /** Writes a key that only its owner may read. */
  public static void writeKey(Path file, PrivateKey key) throws IOException {
    write(file, new JcaPKCS8Generator(key, null), "rw-------");
  }

  private static void write(Path file, PemObjectGenerator content, String permissions)
      throws IOException {
    var text = new StringWriter();
    try (var writer = new PemWriter(text)) {
      writer.writeObject(content);
    }
    Path folder = Files.createDirectories(file.toAbsolutePath().resolveSibling(""));
    var mode = PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions));
    Path draft = Files.createTempFile(folder, ".pem", ".new", mode);
    Files.writeString(draft, text.toString(), StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
