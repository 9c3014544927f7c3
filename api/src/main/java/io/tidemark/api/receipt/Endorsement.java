package io.tidemark.api.receipt;

import io.tidemark.api.Bytes;
import io.tidemark.api.history.HeadNote;
import java.io.ByteArrayInputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;

/**
 * A certificate holder's statement that an Ed25519 key signs heads for it.
 *
 * @param signature made with the certificate's key
 */
public record Endorsement(
    String node, Bytes publicKey, Bytes signature, X509Certificate certificate) {
  public static final int KEY_ID_BYTES = 4;

  private static final String ALGORITHM = "SHA256withECDSA";

  /** Begins unlike anything that TLS signs, so neither signature can stand for the other. */
  private static final String PURPOSE = "tidemark head key v1\n";

  public static Endorsement by(
      X509Certificate certificate, PrivateKey key, String node, Bytes publicKey)
      throws GeneralSecurityException {
    Signature ecdsa = Signature.getInstance(ALGORITHM);
    ecdsa.initSign(key);
    ecdsa.update(statement(node, publicKey));
    return new Endorsement(node, publicKey, Bytes.wrap(ecdsa.sign()), certificate);
  }

  public static Endorsement decode(String node, Bytes line) throws GeneralSecurityException {
    var in = ByteBuffer.wrap(line.array());
    try {
      Bytes keyId = take(in, KEY_ID_BYTES);
      Bytes publicKey = take(in, NoteKey.KEY_BYTES);
      Bytes signature = take(in, Byte.toUnsignedInt(in.get()));
      var der = new ByteArrayInputStream(take(in, in.remaining()).array());
      var certificate =
          (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(der);
      var endorsement = new Endorsement(node, publicKey, signature, certificate);
      if (!endorsement.keyId().equals(keyId)) {
        throw new SignatureException("its key has another ID");
      }
      return endorsement;
    } catch (BufferUnderflowException e) {
      throw new SignatureException("its key is cut short", e);
    }
  }

  public Bytes encode() throws GeneralSecurityException {
    return keyId()
        .concat(publicKey)
        .concat(Bytes.wrap(new byte[] {(byte) signature.length()}))
        .concat(signature)
        .concat(Bytes.wrap(certificate.getEncoded()));
  }

  /** The ID that C2SP's signed notes give an Ed25519 key. */
  public Bytes keyId() {
    return new NoteKey(HeadNote.SIGNER_PREFIX + node, false, publicKey).id();
  }

  /** Whether the certificate's key made it. That says nothing about who issued the certificate. */
  public boolean isGenuine() throws GeneralSecurityException {
    Signature ecdsa = Signature.getInstance(ALGORITHM);
    ecdsa.initVerify(certificate.getPublicKey());
    ecdsa.update(statement(node, publicKey));
    return ecdsa.verify(signature.array());
  }

  private static Bytes take(ByteBuffer in, int length) {
    byte[] bytes = new byte[length];
    in.get(bytes);
    return Bytes.wrap(bytes);
  }

  private static byte[] statement(String node, Bytes publicKey) {
    return Bytes.utf8(PURPOSE + node + "\n").concat(publicKey).array();
  }
}
