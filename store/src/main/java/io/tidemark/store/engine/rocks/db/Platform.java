package io.tidemark.store.engine.rocks.db;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.UnixOperatingSystemMXBean;
import io.tidemark.store.os.Libc;
import io.tidemark.store.os.UnpackedLibraries;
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
public final class Platform {
  private static final int M_TRIM_THRESHOLD = -1;
  private static final int M_MMAP_THRESHOLD = -3;

  private static final int MADV_HUGEPAGE = 14;
  private static final int HUGE_PAGE_BYTES = 2 << 20;
  private static final long ROOMY_BYTES = 8L << 30;

  private static boolean prepared;

  private Platform() {}

  /** Loads RocksDB and sets the process up for it, once. */
  public static synchronized void prepare() {
    if (!prepared) {
      loadRocksDb();
      tuneAllocator();
      startYieldingCompactions(Tuning.COMPACTION_THREADS);
      prepared = true;
    }
  }

  private static void loadRocksDb() {
    try {
      UnpackedLibraries.loadThrough(
          folder -> NativeLibraryLoader.getInstance().loadLibrary(folder.toString()));
      RocksDB.loadLibrary();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot unpack RocksDB into java.io.tmpdir", e);
    }
  }

  /**
   * Has glibc hand freed memory back soon, in a process with little. Each of its many arenas would
   * otherwise stay near its peak.
   */
  private static void tuneAllocator() {
    if (Libc.has("mallopt") && allowedMemoryBytes() < ROOMY_BYTES) {
      var option = FunctionDescriptor.ofVoid(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT);
      call("mallopt", option, M_TRIM_THRESHOLD, 1 << 20);
      call("mallopt", option, M_MMAP_THRESHOLD, 256 << 10);
    }
  }

  /** Starts RocksDB's compaction threads, which inherit the priority of the thread that does so. */
  private static void startYieldingCompactions(int threads) {
    try (ExecutorService starter = EngineThreads.yielding("compaction-start-")) {
      EngineThreads.await(
          starter.submit(() -> Env.getDefault().setBackgroundThreads(threads, Priority.LOW)));
    }
  }

  /** Zeroed memory that the kernel supplies at first touch, so that asking for it takes no time. */
  @SuppressWarnings("restricted")
  public static MemorySegment untouched(long bytes, int alignment, Arena arena) {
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

  /**
   * The same in huge pages, where the kernel offers them. Their first touch costs a tenth as much
   * for each byte, and a read from a random place about half.
   */
  public static MemorySegment inHugePages(long bytes, Arena arena) {
    MemorySegment memory = untouched(bytes, HUGE_PAGE_BYTES, arena);
    if (Libc.has("madvise")) {
      var advice =
          FunctionDescriptor.ofVoid(
              ValueLayout.ADDRESS, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT);
      call("madvise", advice, memory, bytes, MADV_HUGEPAGE);
    }
    return memory;
  }

  private static Object call(String function, FunctionDescriptor type, Object... arguments) {
    try {
      return Libc.function(function, type).invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call " + function, e);
    }
  }

  /** How many files this process may have open. */
  public static long openFileLimit() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
        ? unix.getMaxFileDescriptorCount()
        : Long.MAX_VALUE;
  }

  private static long allowedMemoryBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  /** The block size of the file system that a folder is to lie in, or zero if Java cannot tell. */
  static long blockBytes(Path folder) {
    try {
      return Files.getFileStore(Files.exists(folder) ? folder : folder.resolveSibling("."))
          .getBlockSize();
    } catch (IOException mountNotListed) {
      return 0;
    }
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
