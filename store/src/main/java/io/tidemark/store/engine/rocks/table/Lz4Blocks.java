package io.tidemark.store.engine.rocks.table;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.tidemark.api.Check;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.rocks.db.Platform;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import org.jspecify.annotations.Nullable;

/**
 * Compresses blocks with the LZ4 in RocksDB's own library. On a system whose library does not
 * export that, it uses the one in plain Java, which takes three times as long.
 */
public final class Lz4Blocks {
  private static final LZ4Compressor IN_JAVA = LZ4Factory.safeInstance().fastCompressor();
  private static final @Nullable MethodHandle NATIVE = findNative("LZ4_compress_default");
  private static final @Nullable MethodHandle NATIVE_EXPAND = findNative("LZ4_decompress_safe");

  private Lz4Blocks() {}

  public static void append(ByteWriter block, ByteWriter out) {
    int room = IN_JAVA.maxCompressedLength(block.size());
    int start = out.skip(room);
    int length =
        NATIVE == null
            ? IN_JAVA.compress(block.array(), 0, block.size(), out.array(), start, room)
            : call(
                NATIVE,
                block.array(),
                block.size(),
                MemorySegment.ofArray(out.array()).asSlice(start),
                room);
    Check.that(length > 0, "a block is compressed", block.size(), room);
    out.truncate(start + length);
  }

  /** Expands an array's first bytes, which a checksum has vouched for. */
  public static byte[] expand(byte[] packed, int packedLength, int length) {
    byte[] block = new byte[length];
    int made =
        NATIVE_EXPAND == null
            ? LZ4Factory.safeInstance()
                .safeDecompressor()
                .decompress(packed, 0, packedLength, block, 0)
            : call(NATIVE_EXPAND, packed, packedLength, MemorySegment.ofArray(block), length);
    Check.that(made == length, "a block expands to its length", made, length);
    return block;
  }

  private static int call(
      MethodHandle lz4, byte[] source, int length, MemorySegment target, int room) {
    try {
      return (int) lz4.invokeExact(MemorySegment.ofArray(source), target, length, room);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call LZ4", e);
    }
  }

  @SuppressWarnings("restricted")
  private static @Nullable MethodHandle findNative(String name) {
    Platform.prepare();
    var type = FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, JAVA_INT, JAVA_INT);
    return SymbolLookup.loaderLookup()
        .find(name)
        .map(lz4 -> Linker.nativeLinker().downcallHandle(lz4, type, Linker.Option.critical(true)))
        .orElse(null);
  }
}
