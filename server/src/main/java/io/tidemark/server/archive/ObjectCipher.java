package io.tidemark.server.archive;

import com.google.crypto.tink.subtle.AesGcmHkdfStreaming;
import com.google.crypto.tink.subtle.StreamSegmentDecrypter;
import io.tidemark.api.Bytes;
import io.tidemark.server.keys.DataKey;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;

/**
 * Encrypts one object by AES-256-GCM, in segments. Its key is its own, and comes from a data key, a
 * random salt, and the object's name and label.
 */
final class ObjectCipher {
  private static final int SEGMENT_BYTES = 64 << 10;

  private final String name;
  private final Bytes label;
  private final byte[] associated;
  private final AesGcmHkdfStreaming cipher;

  ObjectCipher(String name, Bytes label, DataKey key) throws IOException {
    this.name = name;
    this.label = label;
    associated = Bytes.utf8(name).concat(label).array();
    try {
      cipher = new AesGcmHkdfStreaming(key.secret(), "HmacSha256", DataKey.BYTES, SEGMENT_BYTES, 0);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this Java has no AES-GCM", e);
    }
  }

  /** What the stored object begins with, unencrypted. */
  Bytes label() {
    return label;
  }

  byte[] seal(byte[] plain) throws IOException {
    var sealed =
        new ByteArrayOutputStream(label.length() + plain.length + plain.length / 1024 + 128);
    sealed.write(label.array());
    try (OutputStream out = cipher.newEncryptingStream(sealed, associated)) {
      out.write(plain);
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot encrypt " + name, e);
    }
    return sealed.toByteArray();
  }

  byte[] open(byte[] stored) throws DamagedObjectException {
    var sealed = new ByteArrayInputStream(stored, label.length(), stored.length - label.length());
    try (InputStream in = cipher.newDecryptingStream(sealed, associated)) {
      return in.readAllBytes();
    } catch (GeneralSecurityException | IOException | IllegalArgumentException e) {
      throw new DamagedObjectException(name, e);
    }
  }

  /** The number of the segment that holds this byte of the object's content. */
  int segmentAt(int offset) {
    return (offset + cipher.getCiphertextOffset()) / cipher.getPlaintextSegmentSize();
  }

  int plainStartOf(int segment) {
    return Math.max(0, segment * cipher.getPlaintextSegmentSize() - cipher.getCiphertextOffset());
  }

  /** Where a segment lies in the stored object. The label and a header come before the first. */
  int sealedStartOf(int segment) {
    return label.length() + Math.max(cipher.getCiphertextOffset(), segment * SEGMENT_BYTES);
  }

  /** {@code start} is the stored object at least up to its first segment. */
  byte[] openSegment(byte[] start, int segment, boolean isLast, byte[] sealed)
      throws DamagedObjectException {
    try {
      StreamSegmentDecrypter decrypter = cipher.newStreamSegmentDecrypter();
      decrypter.init(
          ByteBuffer.wrap(Arrays.copyOfRange(start, label.length(), sealedStartOf(0))), associated);
      var plain = ByteBuffer.allocate(sealed.length - cipher.getCiphertextOverhead());
      decrypter.decryptSegment(ByteBuffer.wrap(sealed), segment, isLast, plain);
      return plain.array();
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new DamagedObjectException(name, e);
    }
  }
}
