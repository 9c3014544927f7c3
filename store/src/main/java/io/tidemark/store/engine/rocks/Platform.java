package io.tidemark.store.engine.rocks;

import com.sun.management.OperatingSystemMXBean;
import io.tidemark.store.os.Libc;
import io.tidemark.store.os.Trees;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import org.rocksdb.Env;
import org.rocksdb.EnvOptions;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/**
 * What the engine needs from the process and the file system. Much of it avoids fresh memory pages:
 * on a virtual machine, the first touch of each can stall a core.
 */
final class Platform {
  private static final int M_TRIM_THRESHOLD = -1;
  private static final int M_TOP_PAD = -2;
  private static final int M_MMAP_THRESHOLD = -3;

  /** Below the write path, but not so low that a saturated node would never compact. */
  private static final int COMPACTION_NICENESS = 7;

  private static final long ROOMY_BYTES = 8L << 30;

  private Platform() {}

  /** Removes the unpacked library once it is loaded, or each killed process would leave a copy. */
  static void loadRocksDb() {
    try {
      Path unpacked = Files.createTempDirectory("tidemark-rocksdb");
      NativeLibraryLoader.getInstance().loadLibrary(unpacked.toString());
      RocksDB.loadLibrary();
      Trees.delete(unpacked);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot unpack RocksDB into java.io.tmpdir", e);
    }
  }

  /**
   * Has glibc reuse freed memory rather than hand it back to the kernel. Each of its many arenas
   * then stays at its peak, so a process with little memory does the opposite.
   */
  static void tuneAllocator() {
    if (Libc.has("mallopt")) {
      var option = FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT);
      if (allowedMemoryBytes() >= ROOMY_BYTES) {
        call("mallopt", option, M_TRIM_THRESHOLD, Integer.MAX_VALUE);
        call("mallopt", option, M_TOP_PAD, 64 << 20);
        call("mallopt", option, M_MMAP_THRESHOLD, 32 << 20);
      } else {
        call("mallopt", option, M_TRIM_THRESHOLD, 1 << 20);
        call("mallopt", option, M_MMAP_THRESHOLD, 256 << 10);
      }
    }
  }

  /** Starts RocksDB's compaction threads, which inherit the priority of the thread that does so. */
  static void startYieldingCompactions(int threads) {
    try (ExecutorService starter = Workers.named("compaction-start-", 1)) {
      Workers.await(
          starter.submit(
              () -> {
                call("nice", FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT), COMPACTION_NICENESS);
                Env.getDefault().setBackgroundThreads(threads, Priority.LOW);
              }));
    }
  }

  /** Zeroed memory that the kernel supplies at first touch, so that asking for it takes no time. */
  @SuppressWarnings("restricted")
  static MemorySegment untouched(long bytes, int alignment, Arena arena) {
    var calloc =
        FunctionDescriptor.of(ValueLayout.ADDRESS, ValueLayout.JAVA_LONG, ValueLayout.JAVA_LONG);
    var free = FunctionDescriptor.ofVoid(ValueLayout.ADDRESS);
    MemorySegment memory = (MemorySegment) call("calloc", calloc, bytes + alignment, 1L);
    if (memory.address() == 0) {
      throw new OutOfMemoryError("cannot allocate " + bytes + " bytes for the engine");
    }
    return memory
        .reinterpret(bytes + alignment, arena, all -> call("free", free, all))
        .asSlice(Math.floorMod(-memory.address(), alignment), bytes);
  }

  private static Object call(String function, FunctionDescriptor type, Object... arguments) {
    try {
      return Libc.function(function, type).invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call " + function, e);
    }
  }

  private static long allowedMemoryBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  /** Whether files in this folder can bypass the page cache. */
  static boolean allowsDirectIo(Path folder) {
    Path probe = folder.resolveSibling("direct-io-probe");
    try (EnvOptions direct = new EnvOptions().setUseMmapWrites(false).setUseDirectWrites(true);
        Options options = new Options();
        SstFileWriter writer = new SstFileWriter(direct, options)) {
      writer.open(probe.toString());
      return true;
    } catch (RocksDBException e) {
      return false;
    } finally {
      probe.toFile().delete();
    }
  }
}
