package io.tidemark.server.heads;

import io.tidemark.api.Bytes;
import io.tidemark.api.history.HeadNote;
import io.tidemark.api.receipt.NoteKey;
import java.security.SecureRandom;
import java.time.Instant;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** Makes the signature lines that a {@link NoteKey} checks. Any thread may call it. */
public final class NoteSigner {
  private final Ed25519PrivateKeyParameters key;
  private final Bytes publicKey;

  public NoteSigner(Ed25519PrivateKeyParameters key) {
    this.key = key;
    publicKey = Bytes.wrap(key.generatePublicKey().getEncoded());
  }

  /** With a new key, which is kept nowhere. */
  public static NoteSigner fresh() {
    return new NoteSigner(new Ed25519PrivateKeyParameters(new SecureRandom()));
  }

  public Bytes publicKey() {
    return publicKey;
  }

  /** A plain signature of the text, under the name that this key has for it. */
  public HeadNote.Signature sign(NoteKey as, Bytes text) {
    return new HeadNote.Signature(as.name(), as.id().concat(signatureOf(text)));
  }

  public HeadNote.Signature cosign(NoteKey as, Bytes text, Instant now) {
    long seconds = now.getEpochSecond();
    Bytes signature = signatureOf(NoteKey.cosigned(text, seconds));
    return new HeadNote.Signature(
        as.name(), as.id().concat(Bytes.ofLong(seconds)).concat(signature));
  }

  private Bytes signatureOf(Bytes message) {
    byte[] signature = new byte[Ed25519.SIGNATURE_SIZE];
    key.sign(Ed25519.Algorithm.Ed25519, null, message.array(), 0, message.length(), signature, 0);
    return Bytes.wrap(signature);
  }
}
