package io.tidemark.log;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/**
 * Bytes as the log and the links carry them: their length, negated, and one Zstandard frame; or
 * zero and the bytes themselves if that is no longer. Release 0.1.0's logs have a positive length
 * and one LZ4 block.
 */
public final class Compression {
  public static final int HEADER_BYTES = Integer.BYTES;

  /** The header of bytes that follow as they are. */
  public static final int PLAIN = 0;

  /** Less than this takes one packet either way. */
  private static final int LEAST_WORTH_PACKING = 512;

  // Zstandard's levels. The quick one has no entropy code: half the time, and 8% more bytes.
  private static final int THOROUGH = 1;
  private static final int QUICK = -1;

  /** Below this, building an entropy code's tables is much of the work. */
  private static final int LEAST_WORTH_CODING = 16 << 10;

  private static final int LEAST_WORTH_SAMPLING = 32 << 10;
  private static final int SAMPLE_PIECES = 4;
  private static final int PIECE_BYTES = 1024;
  private static final int GLANCED_BYTES = 128;

  // Contexts hold native memory, so they are reused. There are as many as were ever busy at once.
  private static final Deque<ZstdCompressCtx> PACKERS = new ConcurrentLinkedDeque<>();
  private static final Deque<ZstdDecompressCtx> UNPACKERS = new ConcurrentLinkedDeque<>();

  private Compression() {}

  /** Loads the native library now, so that the first message does not wait for that. */
  public static void load() {
    Native.load();
  }

  public static byte[] pack(byte[] plain) {
    return pack(plain, THOROUGH);
  }

  /** For bytes that cross one link and are not stored. If they are few, time counts over size. */
  public static byte[] packMessage(byte[] plain) {
    return pack(plain, plain.length < LEAST_WORTH_CODING ? QUICK : THOROUGH);
  }

  private static byte[] pack(byte[] plain, int level) {
    if (plain.length >= LEAST_WORTH_PACKING && mayShrink(plain)) {
      byte[] packed = compress(plain, level);
      if (packed.length < HEADER_BYTES + plain.length) {
        return packed;
      }
    }
    return ByteBuffer.allocate(HEADER_BYTES + plain.length).putInt(PLAIN).put(plain).array();
  }

  /** Tries pieces from all over a large input, which is left alone if it is encrypted or packed. */
  private static boolean mayShrink(byte[] plain) {
    if (plain.length < LEAST_WORTH_SAMPLING || isMostlyText(plain)) {
      return true;
    }
    byte[] sample = new byte[SAMPLE_PIECES * PIECE_BYTES];
    for (int i = 0; i < SAMPLE_PIECES; i++) {
      System.arraycopy(
          plain, i * (plain.length / SAMPLE_PIECES), sample, i * PIECE_BYTES, PIECE_BYTES);
    }
    return compress(sample, THOROUGH).length < sample.length - sample.length / 16;
  }

  /** A glance that costs a fiftieth of a trial: half of all random bytes have their top bit set. */
  private static boolean isMostlyText(byte[] plain) {
    int high = 0;
    for (int i = 0; i < GLANCED_BYTES; i++) {
      high += plain[i * (plain.length / GLANCED_BYTES)] >>> 31;
    }
    return high < GLANCED_BYTES / 3;
  }

  private static byte[] compress(byte[] plain, int level) {
    int room = (int) Zstd.compressBound(plain.length);
    var out = ByteBuffer.allocate(HEADER_BYTES + room);
    ZstdCompressCtx packer = Objects.requireNonNullElseGet(PACKERS.poll(), Compression::newPacker);
    packer.setLevel(level);
    int frameBytes =
        packer.compressByteArray(out.array(), HEADER_BYTES, room, plain, 0, plain.length);
    PACKERS.push(packer);
    return Arrays.copyOf(out.putInt(-plain.length).array(), HEADER_BYTES + frameBytes);
  }

  /** Throws {@link IllegalArgumentException} unless these are at most {@code maxBytes}, packed. */
  public static byte[] unpack(byte[] packed, int maxBytes) {
    ByteBuffer whole = ByteBuffer.wrap(packed);
    return isPlain(whole)
        ? Arrays.copyOfRange(packed, HEADER_BYTES, packed.length)
        : expand(whole, maxBytes);
  }

  /** The same for the rest of a buffer on the heap. Plain bytes are not copied. */
  public static ByteBuffer unpack(ByteBuffer packed, int maxBytes) {
    return isPlain(packed)
        ? packed.position(packed.position() + HEADER_BYTES)
        : ByteBuffer.wrap(expand(packed, maxBytes));
  }

  public static boolean isPlain(ByteBuffer packed) {
    if (packed.remaining() < HEADER_BYTES) {
      throw new IllegalArgumentException("packed bytes are cut short");
    }
    return packed.getInt(packed.position()) == PLAIN;
  }

  private static byte[] expand(ByteBuffer packed, int maxBytes) {
    int header = packed.getInt();
    if (header < -maxBytes || header > maxBytes) {
      throw new IllegalArgumentException("cannot unpack to " + Math.abs((long) header) + " bytes");
    }
    byte[] plain = new byte[Math.abs(header)];
    try {
      if ((header < 0 ? fromZstd(packed, plain) : fromLz4(packed, plain)) == plain.length) {
        return plain;
      }
    } catch (ZstdException | LZ4Exception e) {
      throw new IllegalArgumentException("packed bytes are damaged", e);
    }
    throw new IllegalArgumentException("packed bytes are cut short");
  }

  private static int fromZstd(ByteBuffer packed, byte[] plain) {
    var unpacker = Objects.requireNonNullElseGet(UNPACKERS.poll(), ZstdDecompressCtx::new);
    try {

      return unpacker.decompressByteArray(
          plain,
          0,
          plain.length,
          packed.array(),
          packed.arrayOffset() + packed.position(),
          packed.remaining());
    } finally {
      UNPACKERS.push(unpacker);
    }
  }

  private static int fromLz4(ByteBuffer packed, byte[] plain) {
    var decompressor = LZ4Factory.safeInstance().safeDecompressor();
    return decompressor.decompress(
        packed.array(), packed.arrayOffset() + packed.position(), packed.remaining(), plain, 0);
  }

  /** Keys and names repeat in short runs, and a small table of them stays in the cache. */
  private static ZstdCompressCtx newPacker() {
    return new ZstdCompressCtx().setMinMatch(5).setHashLog(12);
  }
}
