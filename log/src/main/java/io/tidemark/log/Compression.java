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
import java.util.function.Consumer;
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

  // The shortest matches that are sought. A proposal has longer ones than an entry, whose names are
  // codes already, so leaving out the short ones costs it no bytes and an eighth less time.
  private static final int ENTRY_MATCH = 5;
  private static final int MESSAGE_MATCH = 7;

  /** A packer keeps two arrays of up to this size, so that only what it returns is garbage. */
  private static final int MOST_KEPT_BYTES = 512 << 10;

  private static final int LEAST_WORTH_SAMPLING = 32 << 10;
  private static final int SAMPLE_PIECES = 4;
  private static final int PIECE_BYTES = 1024;
  private static final int GLANCED_BYTES = 128;

  // Contexts hold native memory, so they are reused. There are as many as were ever busy at once.
  private static final Deque<Packer> PACKERS = new ConcurrentLinkedDeque<>();
  private static final Deque<ZstdDecompressCtx> UNPACKERS = new ConcurrentLinkedDeque<>();

  private Compression() {}

  /** Loads the native library now, so that the first message does not wait for that. */
  public static void load() {
    Native.load();
  }

  public static byte[] pack(byte[] plain) {
    try (Packer packer = Packer.borrow()) {
      return packer.pack(plain, plain.length, THOROUGH, ENTRY_MATCH, 0);
    }
  }

  /**
   * For bytes that cross one link and are not stored. If they are few, time counts over size.
   *
   * @param writer writes so many bytes at the start of the array that it is lent
   * @param headroom how many bytes the result leaves free before the packed ones
   */
  public static byte[] packMessage(int length, Consumer<byte[]> writer, int headroom) {
    try (Packer packer = Packer.borrow()) {
      byte[] plain = packer.input.withRoom(length);
      writer.accept(plain);
      int level = length < LEAST_WORTH_CODING ? QUICK : THOROUGH;
      return packer.pack(plain, length, level, MESSAGE_MATCH, headroom);
    }
  }

  private static final class KeptArray {
    private byte[] kept = {};

    byte[] withRoom(int bytes) {
      if (bytes > MOST_KEPT_BYTES) {
        return new byte[bytes];
      }
      if (bytes > kept.length) {
        kept = new byte[Math.min(2 * bytes, MOST_KEPT_BYTES)];
      }
      return kept;
    }
  }

  private static final class Packer implements AutoCloseable {
    /** Keys and names repeat in short runs, and a small table of them stays in the cache. */
    private final ZstdCompressCtx context = new ZstdCompressCtx().setHashLog(12);

    private final KeptArray input = new KeptArray();
    private final KeptArray output = new KeptArray();

    static Packer borrow() {
      return Objects.requireNonNullElseGet(PACKERS.poll(), Packer::new);
    }

    byte[] pack(byte[] plain, int length, int level, int shortestMatch, int headroom) {
      if (length >= LEAST_WORTH_PACKING && mayShrink(plain, length)) {
        context.setLevel(level).setMinMatch(shortestMatch);
        byte[] frame = output.withRoom((int) Zstd.compressBound(length));
        int frameBytes = context.compressByteArray(frame, 0, frame.length, plain, 0, length);
        if (frameBytes < length) {
          return withHeader(headroom, -length, frame, frameBytes);
        }
      }
      return withHeader(headroom, PLAIN, plain, length);
    }

    /** Tries pieces from all over a large input, which is left alone if encrypted or packed. */
    private boolean mayShrink(byte[] plain, int length) {
      if (length < LEAST_WORTH_SAMPLING || isMostlyText(plain, length)) {
        return true;
      }
      byte[] sample = new byte[SAMPLE_PIECES * PIECE_BYTES];
      for (int i = 0; i < SAMPLE_PIECES; i++) {
        System.arraycopy(plain, i * (length / SAMPLE_PIECES), sample, i * PIECE_BYTES, PIECE_BYTES);
      }
      int packedBytes = pack(sample, sample.length, THOROUGH, ENTRY_MATCH, 0).length;
      return packedBytes < sample.length - sample.length / 16;
    }

    @Override
    public void close() {
      PACKERS.push(this);
    }
  }

  /** A glance that costs a fiftieth of a trial: half of all random bytes have their top bit set. */
  private static boolean isMostlyText(byte[] plain, int length) {
    int high = 0;
    for (int i = 0; i < GLANCED_BYTES; i++) {
      high += plain[i * (length / GLANCED_BYTES)] >>> 31;
    }
    return high < GLANCED_BYTES / 3;
  }

  private static byte[] withHeader(int headroom, int header, byte[] bytes, int length) {
    var packed = ByteBuffer.allocate(headroom + HEADER_BYTES + length);
    return packed.position(headroom).putInt(header).put(bytes, 0, length).array();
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
}
