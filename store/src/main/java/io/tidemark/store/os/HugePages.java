package io.tidemark.store.os;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/**
 * Puts this process's heap on pages of 2 MiB, which spares most misses of the processor's address
 * cache.
 *
 * <p>ZGC keeps the heap in shared memory, for which Linux by default ignores the JVM's wish for
 * huge pages. Since Linux 6.1 a process can ask for them outright, unless the administrator has set
 * {@code shmem_enabled} to {@code deny}. Where the kernel refuses, the heap stays as it is.
 */
public final class HugePages {
  private static final long PAGE_BYTES = 2 << 20;
  private static final int MADV_COLLAPSE = 25;
  private static final Pattern HEAP_MAPPING =
      Pattern.compile("(\\p{XDigit}+)-(\\p{XDigit}+) .*/memfd:java_heap.*");

  private static final MethodHandle MADVISE =
      Libc.function("madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  private HugePages() {}

  /**
   * Moves the heap as it is now, and returns how many of its bytes are then on huge pages. A thread
   * that touches a page while the kernel copies it waits for that one page.
   */
  public static long moveHeap() {
    return heapMappings().stream()
            .flatMapToLong(HugePages::pagesOf)
            .filter(HugePages::collapse)
            .count()
        * PAGE_BYTES;
  }

  private static List<Matcher> heapMappings() {
    try {
      return Files.readAllLines(Path.of("/proc/self/maps"), ISO_8859_1).stream()
          .map(HEAP_MAPPING::matcher)
          .filter(Matcher::matches)
          .toList();
    } catch (IOException notLinux) {
      return List.of();
    }
  }

  private static LongStream pagesOf(Matcher mapping) {
    long start = Long.parseUnsignedLong(mapping.group(1), 16);
    long end = Long.parseUnsignedLong(mapping.group(2), 16);
    return LongStream.iterate(start, page -> page < end, page -> page + PAGE_BYTES);
  }

  private static boolean collapse(long page) {
    try {
      return (int) MADVISE.invokeExact(page, PAGE_BYTES, MADV_COLLAPSE) == 0;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call madvise", e);
    }
  }
}
