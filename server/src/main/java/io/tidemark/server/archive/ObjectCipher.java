package io.tidemark.server.archive;

import com.google.crypto.tink.subtle.AesGcmHkdfStreaming;
import com.google.crypto.tink.subtle.StreamSegmentDecrypter;
import com.google.crypto.tink.subtle.StreamSegmentEncrypter;
import io.tidemark.api.Bytes;
import io.tidemark.server.keys.DataKey;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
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
    int bytes = Math.toIntExact(label.length() + cipher.expectedCiphertextSize(plain.length));
    var sealed = ByteBuffer.allocate(bytes).put(label.array());
    try {
      StreamSegmentEncrypter encrypter = cipher.newStreamSegmentEncrypter(associated);
      sealed.put(encrypter.getHeader());
      for (int segment = 0, from = 0; sealed.hasRemaining(); segment++) {
        int to = Math.min(plain.length, plainStartOf(segment + 1));
        encrypter.encryptSegment(
            ByteBuffer.wrap(plain, from, to - from), to == plain.length, sealed);
        from = to;
      }
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot encrypt " + name, e);
    }
    return sealed.array();
  }

  byte[] open(byte[] stored) throws DamagedObjectException {
    var sealed = new ByteArrayInputStream(stored, label.length(), stored.length - label.length());
    try (InputStream in = cipher.newDecryptingStream(sealed, associated)) {
      int sealedBytes = stored.length - label.length();
      int segments = Math.ceilDiv(sealedBytes, SEGMENT_BYTES);
      int extra = cipher.getCiphertextOffset() + segments * cipher.getCiphertextOverhead();
      byte[] plain = new byte[Math.max(0, sealedBytes - extra)];
      if (in.readNBytes(plain, 0, plain.length) < plain.length || in.read() >= 0) {
        throw new IOException("it has another length than its segments");
      }
      return plain;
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
