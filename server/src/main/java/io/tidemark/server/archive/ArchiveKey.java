package io.tidemark.server.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.crypto.tink.subtle.AesGcmHkdfStreaming;
import com.google.crypto.tink.subtle.StreamSegmentDecrypter;
import io.tidemark.log.disk.FileDisk;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.HexFormat;

/**
 * The secret of one cluster's archive. Each object is encrypted by AES-256-GCM, under a key of its
 * own that comes from the secret, a random salt and the object's name.
 */
public final class ArchiveKey {
  /** The key's file in a node's folder, and among the cluster's certificates. */
  public static final String FILE_NAME = "archive.key";

  private static final int BYTES = 32;
  private static final int SEGMENT_BYTES = 64 << 10;

  private final byte[] secret;
  private final AesGcmHkdfStreaming cipher;

  private ArchiveKey(byte[] secret) {
    this.secret = secret;
    try {
      cipher = new AesGcmHkdfStreaming(secret, "HmacSha256", BYTES, SEGMENT_BYTES, 0);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("this Java has no AES-GCM", e);
    }
  }

  public static ArchiveKey generate() {
    byte[] secret = new byte[BYTES];
    new SecureRandom().nextBytes(secret);
    return new ArchiveKey(secret);
  }

  /** Reads 64 hexadecimal digits. */
  public static ArchiveKey read(Path file) throws IOException {
    String text = new String(Files.readAllBytes(file), UTF_8).strip();
    if (text.length() != 2 * BYTES || !text.chars().allMatch(HexFormat::isHexDigit)) {
      throw new IOException(file + " is not an archive's key, which is 64 hexadecimal digits");
    }
    return new ArchiveKey(HexFormat.of().parseHex(text));
  }

  /** Whether it is a PEM file, as the key of a client named "archive" has the same file name. */
  public static boolean isAClients(Path file) throws IOException {
    return Files.isReadable(file)
        && new String(Files.readAllBytes(file), UTF_8).strip().startsWith("-----BEGIN");
  }

  /** Writes a new file that only its owner can read. */
  public void write(Path file) throws IOException {
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(file, HexFormat.of().formatHex(secret) + "\n");
    FileDisk.sync(file);
  }

  /** Tells keys apart, and nothing else about them. */
  public String fingerprint() {
    return nameOf("fingerprint".getBytes(UTF_8));
  }

  /** A name for some content, which tells nothing about it to those without the key. */
  String nameOf(byte[] content) {
    return Hashing.hmacSha256(secret).hashBytes(content).toString();
  }

  byte[] seal(String name, byte[] plain) throws IOException {
    var sealed = new ByteArrayOutputStream(plain.length + plain.length / 1024 + 128);
    try (OutputStream out = cipher.newEncryptingStream(sealed, name.getBytes(UTF_8))) {
      out.write(plain);
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot encrypt " + name, e);
    }
    return sealed.toByteArray();
  }

  /** The number of the segment that holds this byte of an object's content. */
  int segmentAt(int offset) {
    return (offset + cipher.getCiphertextOffset()) / cipher.getPlaintextSegmentSize();
  }

  int plainStartOf(int segment) {
    return Math.max(0, segment * cipher.getPlaintextSegmentSize() - cipher.getCiphertextOffset());
  }

  /** Where a segment lies in the stored object. The header is all that comes before the first. */
  int sealedStartOf(int segment) {
    return Math.max(cipher.getCiphertextOffset(), segment * SEGMENT_BYTES);
  }

  byte[] openSegment(String name, byte[] header, int segment, boolean isLast, byte[] sealed)
      throws DamagedObjectException {
    try {
      StreamSegmentDecrypter decrypter = cipher.newStreamSegmentDecrypter();
      decrypter.init(ByteBuffer.wrap(header), name.getBytes(UTF_8));
      var plain = ByteBuffer.allocate(sealed.length - cipher.getCiphertextOverhead());
      decrypter.decryptSegment(ByteBuffer.wrap(sealed), segment, isLast, plain);
      return plain.array();
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new DamagedObjectException(name, e);
    }
  }

  byte[] open(String name, byte[] sealed) throws DamagedObjectException {
    try (InputStream in =
        cipher.newDecryptingStream(new ByteArrayInputStream(sealed), name.getBytes(UTF_8))) {
      return in.readAllBytes();
    } catch (GeneralSecurityException | IOException | IllegalArgumentException e) {
      throw new DamagedObjectException(name, e);
    }
  }
}
