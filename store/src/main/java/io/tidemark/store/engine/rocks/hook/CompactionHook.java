package io.tidemark.store.engine.rocks.hook;

import static java.lang.foreign.MemorySegment.NULL;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;

import io.tidemark.store.os.Exit;
import io.tidemark.store.os.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.rocksdb.DBOptions;
import org.rocksdb.RocksDB;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Offers each of one database's automatic compactions to Java code first. It is RocksDB's
 * <em>compaction service</em>, which only the C interface in the same library has.
 */
@SuppressWarnings("restricted")
public final class CompactionHook implements AutoCloseable {
  /**
   * Takes RocksDB's description of a compaction, and gives that of its result, or else declines.
   */
  @FunctionalInterface
  public interface Worker {
    /** {@code isBottom} says that no older file has any of its keys. */
    Optional<byte[]> compact(byte[] columnName, boolean isBottom, byte[] request);
  }

  private static final Logger LOG = LoggerFactory.getLogger(CompactionHook.class);

  /**
   * What a result must say is RocksDB's own business, and a field that is left out can crash it. So
   * before raising this, compare {@code MergeRequest} with its {@code compaction_service_job.cc}.
   */
  private static final String KNOWN_RELEASE = "11.8.1";

  private static final String CREATE = "rocksdb_compactionservice_create";
  private static final int SUCCESS = 0;
  private static final int USE_LOCAL = 3;

  private static final AtomicLong NUMBERS = new AtomicLong();
  private static final Map<Long, Worker> WORKERS = new ConcurrentHashMap<>();

  /** RocksDB asks for it at once, on the thread that scheduled the work. */
  private static final ThreadLocal<byte @Nullable []> RESULT = new ThreadLocal<>();

  private static volatile boolean enabled;
  private static volatile @Nullable Functions functions;

  private final long number = NUMBERS.incrementAndGet();

  private record Functions(
      MemorySegment schedule,
      MemorySegment await,
      MethodHandle create,
      MethodHandle install,
      MethodHandle columnName,
      MethodHandle isBottom,
      MethodHandle isManual,
      MethodHandle response,
      MethodHandle malloc) {}

  /** Stays idle until it is given a worker. */
  public CompactionHook(DBOptions options) {
    Functions c = enabled ? findFunctions() : null;
    if (c != null) {
      Object service = call(c.create, number, NULL, c.schedule, NULL, c.await, NULL, NULL);
      // The C interface's options begin with these, which then own the service.
      var _ = call(c.install, options.getNativeHandle(), service);
    }
  }

  /**
   * Turns it on for the engines that this process opens from now on, if the libraries allow. That
   * is not for an embedded store, as it changes how the process ends: RocksDB's exit handler is
   * skipped. It waits for RocksDB's threads, and one that has called Java cannot end once the JVM
   * has stopped.
   */
  public static void setEnabled(boolean isOn) {
    enabled = isOn;
  }

  public void offerTo(Worker worker) {
    WORKERS.put(number, worker);
  }

  @Override
  public void close() {
    WORKERS.remove(number);
  }

  private static synchronized @Nullable Functions findFunctions() {
    if (functions == null
        && RocksDB.rocksdbVersion().toString().equals(KNOWN_RELEASE)
        && SymbolLookup.loaderLookup().find(CREATE).isPresent()
        && Exit.skipNativeHandlers()) {
      String job = "rocksdb_compactionservice_jobinfo_t_";
      functions =
          new Functions(
              upcall(
                  "schedule",
                  FunctionDescriptor.of(ADDRESS, JAVA_LONG, ADDRESS, ADDRESS, JAVA_LONG)),
              upcall(
                  "await", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, ADDRESS, ADDRESS, ADDRESS)),
              function(
                  CREATE, ADDRESS, JAVA_LONG, ADDRESS, ADDRESS, ADDRESS, ADDRESS, ADDRESS, ADDRESS),
              function("rocksdb_options_set_compaction_service", null, JAVA_LONG, ADDRESS),
              function(job + "get_cf_name", ADDRESS, ADDRESS, ADDRESS),
              function(job + "is_bottommost_level", JAVA_BYTE, ADDRESS),
              function(job + "is_manual_compaction", JAVA_BYTE, ADDRESS),
              function(
                  "rocksdb_compactionservice_scheduleresponse_create_with_status",
                  ADDRESS,
                  JAVA_INT,
                  ADDRESS),
              Libc.function("malloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG)));
    }
    return functions;
  }

  /** Does all the work. Whatever this threw would end the process. */
  @SuppressWarnings("UnusedMethod") // RocksDB calls it.
  private static MemorySegment schedule(
      long number, MemorySegment job, MemorySegment request, long requestBytes) {
    Functions c = requireNonNull(functions);
    int status = USE_LOCAL;
    try (Arena arena = Arena.ofConfined()) {
      Worker worker = WORKERS.get(number);
      if (worker != null && (byte) c.isManual.invokeExact(job) == 0) {
        MemorySegment length = arena.allocate(JAVA_LONG);
        var name = (MemorySegment) c.columnName.invokeExact(job, length);
        Optional<byte[]> result =
            worker.compact(
                name.reinterpret(length.get(JAVA_LONG, 0)).toArray(JAVA_BYTE),
                (byte) c.isBottom.invokeExact(job) != 0,
                request.reinterpret(requestBytes).toArray(JAVA_BYTE));
        RESULT.set(result.orElse(null));
        status = result.isPresent() ? SUCCESS : USE_LOCAL;
      }
    } catch (Throwable e) {
      LOG.warn("A compaction is left to RocksDB", e);
    }
    try {
      return (MemorySegment) c.response.invokeExact(status, NULL);
    } catch (Throwable _) {
      return NULL; // RocksDB takes that for a failure.
    }
  }

  /** Hands the result over in memory that RocksDB frees. */
  @SuppressWarnings({"UnusedMethod", "UnusedVariable"}) // RocksDB calls it.
  private static int await(
      long number, MemorySegment job, MemorySegment into, MemorySegment length) {
    try {
      byte[] result = requireNonNull(RESULT.get());
      RESULT.remove();
      long bytes = result.length;
      var copy = (MemorySegment) requireNonNull(functions).malloc.invokeExact(bytes);
      if (copy.equals(NULL)) {
        return USE_LOCAL;
      }
      into.reinterpret(ADDRESS.byteSize()).set(ADDRESS, 0, copy);
      copy.reinterpret(bytes).copyFrom(MemorySegment.ofArray(result));
      length.reinterpret(Long.BYTES).set(JAVA_LONG, 0, bytes);
      return SUCCESS;
    } catch (Throwable _) {
      return USE_LOCAL;
    }
  }

  private static MemorySegment upcall(String method, FunctionDescriptor type) {
    try {
      MethodHandle target =
          MethodHandles.lookup().findStatic(CompactionHook.class, method, type.toMethodType());
      return Linker.nativeLinker().upcallStub(target, type, Arena.global());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("RocksDB cannot call " + method, e);
    }
  }

  private static MethodHandle function(
      String name, @Nullable MemoryLayout result, MemoryLayout... arguments) {
    return Linker.nativeLinker()
        .downcallHandle(
            SymbolLookup.loaderLookup().findOrThrow(name),
            result == null
                ? FunctionDescriptor.ofVoid(arguments)
                : FunctionDescriptor.of(result, arguments));
  }

  private static Object call(MethodHandle function, Object... arguments) {
    try {
      return function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot give RocksDB a compaction service", e);
    }
  }
}
