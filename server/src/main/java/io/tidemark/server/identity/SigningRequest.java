package io.tidemark.server.identity;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.security.interfaces.ECPublicKey;
import java.security.interfaces.RSAPublicKey;
import java.util.Set;
import org.bouncycastle.asn1.ASN1Encodable;
import org.bouncycastle.asn1.sec.SECObjectIdentifiers;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentVerifierProviderBuilder;
import org.bouncycastle.pkcs.PKCS10CertificationRequest;
import org.bouncycastle.pkcs.PKCSException;
import org.bouncycastle.pkcs.jcajce.JcaPKCS10CertificationRequest;

/**
 * A PKCS#10 request, by which a bank gets a certificate for a key that never leaves it. Only the
 * key is taken from it: the name and the role are the issuer's to choose.
 */
public final class SigningRequest {
  private static final int LEAST_RSA_BITS = 2048;
  private static final Set<ASN1Encodable> CURVES =
      Set.of(SECObjectIdentifiers.secp256r1, SECObjectIdentifiers.secp384r1);

  private SigningRequest() {}

  /** The key in a PEM request, once its signature has shown that the sender holds that key. */
  public static PublicKey readKey(Path file) throws IOException {
    try (var parser = new PEMParser(Files.newBufferedReader(file, ISO_8859_1))) {
      if (!(parser.readObject() instanceof PKCS10CertificationRequest request)) {
        throw new IOException(file + " is not a certificate signing request in PEM");
      }
      PublicKey key = new JcaPKCS10CertificationRequest(request).getPublicKey();
      ASN1Encodable curve = request.getSubjectPublicKeyInfo().getAlgorithm().getParameters();
      if (!(key instanceof ECPublicKey && CURVES.contains(curve))
          && !(key instanceof RSAPublicKey rsa && rsa.getModulus().bitLength() >= LEAST_RSA_BITS)) {
        throw new IOException(
            file + " needs a key on P-256 or P-384, or RSA of 2,048 bits or more");
      }
      if (!request.isSignatureValid(new JcaContentVerifierProviderBuilder().build(key))) {
        throw new IOException(file + " is not signed by its own key");
      }
      return key;
    } catch (GeneralSecurityException | OperatorCreationException | PKCSException e) {
      throw new IOException(file + " cannot be checked: " + e.getMessage(), e);
    }
  }
}
