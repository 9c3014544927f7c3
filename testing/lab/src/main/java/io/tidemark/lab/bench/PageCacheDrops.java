package io.tidemark.lab.bench;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.store.os.Libc;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.Stream;

/**
 * Keeps a local cluster's records cold where no memory limit can be set. Whenever a node has read a
 * certain amount from the disk, its files of large values are dropped from the page cache, which so
 * never holds much more of them than that. Keys and small rows stay cached.
 */
final class PageCacheDrops implements AutoCloseable {
  private static final long PERIOD_MILLIS = 100;
  private static final int READ_ONLY = 0;
  private static final int POSIX_FADV_DONTNEED = 4;

  private static final MethodHandle OPEN =
      Libc.function("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
  private static final MethodHandle ADVISE =
      Libc.function(
          "posix_fadvise", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final MethodHandle CLOSE =
      Libc.function("close", FunctionDescriptor.ofVoid(JAVA_INT));

  private final LocalCluster cluster;
  private final long cacheBytes;
  private final Map<String, Long> readAtLastDrop = new ConcurrentHashMap<>();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("page-cache").factory());

  /** Starts dropping. {@code cacheBytes} is what a node may read between two drops. */
  PageCacheDrops(LocalCluster cluster, long cacheBytes) {
    this.cluster = cluster;
    this.cacheBytes = cacheBytes;
    var _ = timer.scheduleWithFixedDelay(this::dropWhereDue, 0, PERIOD_MILLIS, MILLISECONDS);
  }

  /** How many bytes each node's process has had read from the disk itself, as Linux counts them. */
  Map<String, Long> diskReads() {
    var bytes = new TreeMap<String, Long>();
    for (String node : cluster.file().names()) {
      cluster.process(node).pid().ifPresent(pid -> bytes.put(node, diskReads(pid)));
    }
    return bytes;
  }

  private static long diskReads(long pid) {
    try (Stream<String> lines = Files.lines(Path.of("/proc", Long.toString(pid), "io"))) {
      return lines
          .filter(line -> line.startsWith("read_bytes: "))
          .mapToLong(line -> Long.parseLong(line.substring(line.indexOf(' ') + 1)))
          .sum();
    } catch (IOException | UncheckedIOException _) {
      return 0; // The process has ended, or this is not Linux.
    }
  }

  @Override
  public void close() {
    timer.close();
  }

  private void dropWhereDue() {
    diskReads()
        .forEach(
            (node, bytes) -> {
              if (bytes - readAtLastDrop.getOrDefault(node, -cacheBytes) >= cacheBytes) {
                readAtLastDrop.put(node, bytes);
                dropValuesIn(Path.of(cluster.file().node(node).data()));
              }
            });
  }

  private static void dropValuesIn(Path folder) {
    try (Stream<Path> files = Files.walk(folder)) {
      files
          .map(Path::toString)
          .filter(name -> name.endsWith(".blob"))
          .forEach(PageCacheDrops::drop);
    } catch (IOException | UncheckedIOException _) {
      // A file was deleted meanwhile. The next drop takes the rest.
    }
  }

  private static void drop(String file) {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(file), READ_ONLY);
      if (descriptor >= 0) {
        ADVISE.invokeExact(descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
        CLOSE.invokeExact(descriptor);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("cannot drop " + file + " from the page cache", e);
    }
  }
}
