package io.tidemark.server.identity;

import com.google.common.collect.Comparators;
import com.google.common.hash.Hashing;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/**
 * A cluster's certificate authority. It makes P-256 keys, and its certificates have every extension
 * that strict RFC 5280 verifiers ask for. No node needs the authority's key.
 */
public final class CertificateAuthority {
  /** How long an issued certificate lasts unless the caller chooses. */
  public static final Duration DEFAULT_VALIDITY = Duration.ofDays(365);

  private static final Duration OWN_VALIDITY = Duration.ofDays(3650);
  private static final Duration CLOCK_SKEW = Duration.ofHours(1);
  private static final SecureRandom RANDOM = new SecureRandom();

  private final String cluster;
  private final Credential own;

  private CertificateAuthority(String cluster, Credential own) {
    this.cluster = cluster;
    this.own = own;
  }

  /** A new authority for the cluster with this ID. */
  public static CertificateAuthority create(String cluster) {
    return create(_ -> cluster);
  }

  /**
   * A new authority for a new cluster, whose ID is a hash of the authority's key. So whoever knows
   * the ID can tell the real authority from a forged one.
   */
  public static CertificateAuthority create() {
    return create(CertificateAuthority::clusterOf);
  }

  private static CertificateAuthority create(Function<PublicKey, String> naming) {
    try {
      KeyPair keys = newKeys();
      String cluster = naming.apply(keys.getPublic());
      X500Name name = Identity.subject(cluster, "authority", "Tidemark " + cluster, 0);
      var draft =
          draft(name, keys.getPublic(), name, keys.getPublic(), OWN_VALIDITY)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(
                  Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
      return new CertificateAuthority(
          cluster, new Credential(sign(draft, keys.getPrivate()), keys.getPrivate()));
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new IllegalStateException("this Java runtime cannot make P-256 certificates", e);
    }
  }

  /** The ID of the cluster that {@link #create()} begins with this key. */
  public static String clusterOf(PublicKey key) {
    return "tm-" + Hashing.sha256().hashBytes(key.getEncoded()).toString().substring(0, 24);
  }

  /** Whether a cluster's ID has that form. Releases that signed nothing made only shorter IDs. */
  public static boolean namesAKey(String cluster) {
    return cluster.matches("tm-[0-9a-f]{24}");
  }

  /** Reads an authority that {@link #write} saved. */
  public static CertificateAuthority read(Path certFile, Path keyFile) throws IOException {
    Credential own = Credential.read(certFile, keyFile);
    if (own.certificate().getBasicConstraints() < 0) {
      throw new IOException(certFile + " is not the certificate of an authority");
    }
    try {
      return new CertificateAuthority(Identity.clusterOf(own.certificate()), own);
    } catch (GeneralSecurityException e) {
      throw new IOException(certFile + ": " + e.getMessage(), e);
    }
  }

  /** Saves the authority, its key readable by the owner only. */
  public void write(Path certFile, Path keyFile) throws IOException {
    own.write(certFile, keyFile);
  }

  /** The ID of the cluster whose identities this authority signs. */
  public String cluster() {
    return cluster;
  }

  /** What nodes and clients trust. */
  public X509Certificate certificate() {
    return own.certificate();
  }

  /** Signs a statement, which must begin with words that say what kind of statement it is. */
  public byte[] signStatement(String statement) {
    try {
      Signature signature = Signature.getInstance(Credential.SIGNATURE);
      signature.initSign(own.key());
      signature.update(statement.getBytes(StandardCharsets.UTF_8));
      return signature.sign();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot sign with the authority's key", e);
    }
  }

  /** Whether the authority with this certificate has signed the statement. */
  public static boolean hasSigned(X509Certificate authority, String statement, byte[] signed) {
    try {
      Signature signature = Signature.getInstance(Credential.SIGNATURE);
      signature.initVerify(authority.getPublicKey());
      signature.update(statement.getBytes(StandardCharsets.UTF_8));
      return signature.verify(signed);
    } catch (GeneralSecurityException _) {
      return false;
    }
  }

  /** A client's credential, of the default validity. */
  public Credential issue(Principal principal) {
    return issue(principal, List.of(), DEFAULT_VALIDITY);
  }

  /**
   * A new key and its certificate, which does not outlast the authority.
   *
   * @param hosts the names and addresses under which clients reach a node; none for other roles
   */
  public Credential issue(Principal principal, List<String> hosts, Duration validity) {
    return issue(principal, 0, hosts, validity);
  }

  /** The same, for a node of this {@linkplain Identity#generation generation}. */
  public Credential issue(
      Principal principal, int generation, List<String> hosts, Duration validity) {
    try {
      KeyPair keys = newKeys();
      return new Credential(
          certify(principal, generation, hosts, validity, keys.getPublic()), keys.getPrivate());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot make a key for " + principal, e);
    }
  }

  /** Like {@link #issue}, for a key whose holder keeps its private half. */
  public X509Certificate certify(
      Principal principal, List<String> hosts, Duration validity, PublicKey key) {
    return certify(principal, 0, hosts, validity, key);
  }

  private X509Certificate certify(
      Principal principal, int generation, List<String> hosts, Duration validity, PublicKey key) {
    boolean node = principal.role() == Role.NODE;
    if (node == hosts.isEmpty()) {
      throw new IllegalArgumentException("a node's certificate needs hosts, and no other has any");
    }
    KeyPurposeId[] purposes =
        node
            ? new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth}
            : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth};
    try {
      String unit = principal.role().name().toLowerCase(Locale.ROOT);
      X500Name subject = Identity.subject(cluster, unit, principal.name(), generation);
      X500Name issuer = Identity.subjectOf(certificate());
      Duration left = Duration.between(Instant.now(), certificate().getNotAfter().toInstant());
      Duration lasts = Comparators.min(validity, left);
      var draft =
          draft(issuer, certificate().getPublicKey(), subject, key, lasts)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes));
      if (node) {
        draft.addExtension(Extension.subjectAlternativeName, false, alternativeNames(hosts));
      }
      return sign(draft, own.key());
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new IllegalStateException("cannot issue a certificate for " + principal, e);
    }
  }

  @SuppressWarnings("JavaUtilDate") // Bouncy Castle takes nothing newer.
  private static X509v3CertificateBuilder draft(
      X500Name issuer, PublicKey issuerKey, X500Name subject, PublicKey key, Duration validity)
      throws GeneralSecurityException, IOException {
    Instant now = Instant.now();
    BigInteger serial = new BigInteger(126, RANDOM).setBit(126);
    var ids = new JcaX509ExtensionUtils();
    return new JcaX509v3CertificateBuilder(
            issuer,
            serial,
            Date.from(now.minus(CLOCK_SKEW)),
            Date.from(now.plus(validity)),
            subject,
            key)
        .addExtension(Extension.subjectKeyIdentifier, false, ids.createSubjectKeyIdentifier(key))
        .addExtension(
            Extension.authorityKeyIdentifier, false, ids.createAuthorityKeyIdentifier(issuerKey));
  }

  private static X509Certificate sign(X509v3CertificateBuilder draft, PrivateKey key)
      throws GeneralSecurityException, OperatorCreationException {
    var signer = new JcaContentSignerBuilder(Credential.SIGNATURE).build(key);
    return new JcaX509CertificateConverter().getCertificate(draft.build(signer));
  }

  private static GeneralNames alternativeNames(List<String> hosts) {
    return new GeneralNames(
        hosts.stream()
            .distinct()
            .map(
                h ->
                    new GeneralName(
                        IPAddress.isValid(h) ? GeneralName.iPAddress : GeneralName.dNSName, h))
            .toArray(GeneralName[]::new));
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    var generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
    return generator.generateKeyPair();
  }

  /** When a certificate was made, to the second. It is valid from somewhat earlier. */
  public static Instant issuedAt(X509Certificate certificate) {
    return certificate.getNotBefore().toInstant().plus(CLOCK_SKEW);
  }
}
