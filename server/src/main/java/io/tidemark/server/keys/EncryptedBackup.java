package io.tidemark.server.keys;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.tidemark.api.Bytes;
import io.tidemark.store.data.FormatException;
import io.tidemark.store.history.BackupFrames;
import io.tidemark.store.history.StepAhead;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * A file that holds a backup's bytes, encrypted under a key of its own. That key comes from a
 * {@link DataKey} and the file's header.
 *
 * <pre>
 * file   = frame(header), frame(BLOCK, nonce, AES-256-GCM of up to 64 KiB)*, frame(END, SHA-256)
 * header = lines of text: the format, the data key's ID, a salt, and where its keyring lay
 * </pre>
 *
 * Each block is authenticated with its number, and has a random nonce, so a resumed download may
 * write it again. The hash covers the encrypted blocks, and so shows damage without the key.
 */
public final class EncryptedBackup {
  /** The name of the backups' keyring, which lies beside the authority's certificate. */
  public static final String KEYRING_NAME = "backup.keyring";

  private static final String MAGIC = "tidemark-encrypted-backup ";
  private static final Pattern HEADER =
      Pattern.compile(MAGIC + "1\n([0-9a-f]{16})\n\\S+\n([^\0]*)");
  private static final byte BLOCK = 1;
  private static final byte END = 2;
  private static final int BLOCK_BYTES = 64 << 10;
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BYTES = 16;
  private static final int TEXT_OFFSET = 1 + NONCE_BYTES;

  private final Path file;
  private final byte[] header;
  private final String keyId;
  private final String keyringPath;

  private EncryptedBackup(Path file, byte[] header) {
    Matcher lines = HEADER.matcher(new String(header, UTF_8));
    if (!lines.matches()) {
      throw new FormatException(
          "the backup is encrypted in a format that this release does not read");
    }
    this.file = file;
    this.header = header;
    this.keyId = lines.group(1);
    this.keyringPath = lines.group(2);
  }

  /**
   * Has the cipher compiled, in the background. Java uses the processor's AES instructions only
   * after thousands of calls, which on whole blocks would take a second.
   */
  public static void warmUp() {
    Runnable rehearse =
        () -> {
          var blocks = new Blocks(new byte[DataKey.BYTES], new byte[0]);
          byte[] tiny = new byte[64];
          for (int i = 0; i < 10_000; i++) {
            var _ = blocks.decrypt(i, blocks.encrypt(i, tiny, tiny.length));
          }
        };
    Thread.ofPlatform().daemon().name("cipher-warm-up").start(rehearse);
  }

  /** Writes a header in place of all that the file holds. */
  public static EncryptedBackup begin(Path file, DataKey key, Path keyring) throws IOException {
    String text =
        String.join(
            "\n",
            MAGIC + 1,
            key.id(),
            UUID.randomUUID().toString(),
            keyring.toAbsolutePath().normalize().toString());
    byte[] header = text.getBytes(UTF_8);
    Files.write(file, BackupFrames.frame(header, header.length).array());
    return new EncryptedBackup(file, header);
  }

  /** Empty if the file does not begin with the whole header of an encrypted backup. */
  public static Optional<EncryptedBackup> in(Path file) throws IOException {
    byte[] first;
    try (var in = new DataInputStream(Files.newInputStream(file))) {
      first = BackupFrames.read(in);
    } catch (FormatException _) {
      return Optional.empty();
    }
    return Bytes.wrap(first).startsWith(Bytes.utf8(MAGIC))
        ? Optional.of(new EncryptedBackup(file, first))
        : Optional.empty();
  }

  public String keyId() {
    return keyId;
  }

  /** Where the keyring lay when the backup was made. Anybody may have written this. */
  public String keyringPath() {
    return keyringPath;
  }

  /** Throws {@link FormatException} if the file is damaged or cut short. It needs no key. */
  public void requireUndamaged() throws IOException {
    Hasher hash = Hashing.sha256().newHasher();
    try (DataInputStream in = afterHeader()) {
      byte[] body = BackupFrames.read(in);
      for (; isBlock(body); body = BackupFrames.read(in)) {
        hash.putBytes(body, 1, body.length - 1);
      }
      if (!Arrays.equals(body, endOf(hash)) || in.read() >= 0) {
        throw new FormatException("the backup is damaged: its blocks do not match their hash");
      }
    }
  }

  /**
   * The backup's plain bytes. A read throws {@link FormatException} at a block that was changed.
   */
  public InputStream read(DataKey key) throws IOException {
    return new Decrypting(new Blocks(key.secret(), header), afterHeader());
  }

  /** Keeps so many of the plain bytes, and goes on after them. Closing the stream ends the file. */
  public OutputStream writeAfter(DataKey key, long keptBytes) throws IOException {
    var blocks = new Blocks(key.secret(), header);
    Hasher hash = Hashing.sha256().newHasher();
    long wholeBytes = BackupFrames.OVERHEAD_BYTES + (long) header.length;
    int rest = (int) (keptBytes % BLOCK_BYTES);
    byte[] begun;
    try (DataInputStream in = afterHeader()) {
      for (long i = 0; i < keptBytes / BLOCK_BYTES; i++) {
        byte[] body = BackupFrames.read(in);
        hash.putBytes(body, 1, body.length - 1);
        wholeBytes += BackupFrames.OVERHEAD_BYTES + body.length;
      }
      begun =
          rest == 0 ? new byte[0] : blocks.decrypt(keptBytes / BLOCK_BYTES, BackupFrames.read(in));
    }
    var channel = FileChannel.open(file, StandardOpenOption.APPEND).truncate(wholeBytes);
    var out =
        new Encrypting(blocks, keptBytes / BLOCK_BYTES, hash, Channels.newOutputStream(channel));
    out.write(begun, 0, rest);
    return out;
  }

  private DataInputStream afterHeader() throws IOException {
    var channel =
        FileChannel.open(file).position(BackupFrames.OVERHEAD_BYTES + (long) header.length);
    return new DataInputStream(Channels.newInputStream(channel));
  }

  private static boolean isBlock(byte[] body) {
    return body.length > TEXT_OFFSET + TAG_BYTES && body[0] == BLOCK;
  }

  private static byte[] endOf(Hasher hash) {
    byte[] sum = hash.hash().asBytes();
    return ByteBuffer.allocate(1 + sum.length).put(END).put(sum).array();
  }

  /** The cipher of one file's blocks. */
  private static final class Blocks {
    private final SecureRandom random = new SecureRandom();
    private final SecretKeySpec key;
    private final Cipher cipher;

    Blocks(byte[] secret, byte[] header) {
      key = new SecretKeySpec(Hashing.hmacSha256(secret).hashBytes(header).asBytes(), "AES");
      try {
        cipher = Cipher.getInstance("AES/GCM/NoPadding");
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException("this Java has no AES-GCM", e);
      }
    }

    byte[] encrypt(long number, byte[] bytes, int length) {
      byte[] start = new byte[TEXT_OFFSET];
      random.nextBytes(start);
      start[0] = BLOCK;
      byte[] body = Arrays.copyOf(start, TEXT_OFFSET + length + TAG_BYTES);
      try {
        prepare(Cipher.ENCRYPT_MODE, number, body);
        cipher.doFinal(bytes, 0, length, body, TEXT_OFFSET);
        return body;
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException("cannot encrypt a block", e);
      }
    }

    byte[] decrypt(long number, byte[] body) {
      try {
        prepare(Cipher.DECRYPT_MODE, number, body);
        return cipher.doFinal(body, TEXT_OFFSET, body.length - TEXT_OFFSET);
      } catch (GeneralSecurityException _) {
        throw new FormatException("the backup was changed after it was encrypted");
      }
    }

    private void prepare(int mode, long number, byte[] body) throws GeneralSecurityException {
      cipher.init(mode, key, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, body, 1, NONCE_BYTES));
      cipher.updateAAD(Longs.toByteArray(number));
    }
  }

  private static final class Encrypting extends OutputStream {
    private final Blocks blocks;
    private final Hasher hash;
    private final OutputStream out;
    private final ByteBuffer plain = ByteBuffer.allocate(BLOCK_BYTES);
    private long number;

    Encrypting(Blocks blocks, long number, Hasher hash, OutputStream out) {
      this.blocks = blocks;
      this.number = number;
      this.hash = hash;
      this.out = out;
    }

    @Override
    public void write(int oneByte) throws IOException {
      write(new byte[] {(byte) oneByte});
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      for (int done = 0; done < length; ) {
        int count = Math.min(length - done, plain.remaining());
        plain.put(bytes, offset + done, count);
        done += count;
        if (!plain.hasRemaining()) {
          writeBlock();
        }
      }
    }

    @Override
    public void close() throws IOException {
      try (out) {
        if (plain.position() > 0) {
          writeBlock();
        }
        writeFrame(endOf(hash));
      }
    }

    private void writeBlock() throws IOException {
      byte[] body = blocks.encrypt(number++, plain.array(), plain.position());
      plain.clear();
      hash.putBytes(body, 1, body.length - 1);
      writeFrame(body);
    }

    private void writeFrame(byte[] body) throws IOException {
      out.write(BackupFrames.frame(body, body.length).array());
    }
  }

  private static final class Decrypting extends InputStream {
    private final Blocks blocks;
    private final DataInputStream in;
    private final StepAhead<byte[]> ahead = new StepAhead<>(this::nextBlock);
    private ByteBuffer plain = ByteBuffer.allocate(0);
    private long number;

    Decrypting(Blocks blocks, DataInputStream in) {
      this.blocks = blocks;
      this.in = in;
    }

    @Override
    public int read() throws IOException {
      return hasMore() ? Byte.toUnsignedInt(plain.get()) : -1;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      if (!hasMore()) {
        return -1;
      }
      int count = Math.min(length, plain.remaining());
      plain.get(into, offset, count);
      return count;
    }

    @Override
    public void close() throws IOException {
      ahead.close();
      in.close();
    }

    private boolean hasMore() throws IOException {
      byte[] next = plain.hasRemaining() ? null : ahead.next();
      if (next != null) {
        plain = ByteBuffer.wrap(next);
      }
      return plain.hasRemaining();
    }

    private byte @Nullable [] nextBlock() throws IOException {
      byte[] body = BackupFrames.read(in);
      if (isBlock(body)) {
        return blocks.decrypt(number++, body);
      }
      if (in.read() >= 0) {
        throw new FormatException("the backup goes on after its end");
      }
      return null;
    }
  }
}
