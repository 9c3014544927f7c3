package io.tidemark.store.engine.rocks.table;

import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.OpenOption;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * The native buffers through which files are read and written, past the page cache too. They are
 * reused, and there are as many as were ever in use at once.
 */
final class Pieces {
  static final int BYTES = 256 << 10;

  /** Direct I/O takes only whole blocks, and is not used where they are larger than this. */
  private static final int MOST_BLOCK_BYTES = 64 << 10;

  private static final Queue<ByteBuffer> SPARE = new ConcurrentLinkedQueue<>();

  private Pieces() {}

  static ByteBuffer take() {
    return Objects.requireNonNullElseGet(
            SPARE.poll(), () -> Arena.global().allocate(BYTES, MOST_BLOCK_BYTES).asByteBuffer())
        .clear();
  }

  static void giveBack(ByteBuffer piece) {
    SPARE.add(piece);
  }

  /** Takes the file system's block size, or zero if it is not to be used so. */
  static boolean allowDirectIo(long blockBytes) {
    return blockBytes > 0 && MOST_BLOCK_BYTES % blockBytes == 0;
  }

  /** The option is public, but naming its class draws a warning that cannot be suppressed. */
  static OpenOption directOption() {
    try {
      Class<?> options = Class.forName("com.sun.nio.file.ExtendedOpenOption");
      return (OpenOption) options.getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this Java runtime lacks the module jdk.unsupported", e);
    }
  }
}
