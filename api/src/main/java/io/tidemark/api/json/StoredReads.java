package io.tidemark.api.json;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The documents that one run of a procedure has bound to types, with the fields that those types
 * skipped. The store asks for them when the procedure ends, so that no rewrite erases such a field.
 * It has all that the run's own thread binds, and what other threads bind of the run's rows.
 */
public final class StoredReads implements AutoCloseable {
  /** What a rewrite by the type that skipped a field would do to it. */
  public enum Loss {
    LEFT_OUT,
    /** The type writes another value under that name, as through a getter. */
    OVERWRITTEN
  }

  /**
   * One binding of a document.
   *
   * @param skipped the fields, at any depth, that the type does not take, write back or declare
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Read(byte[] json, Class<?> type, Map<String, Loss> skipped) {}

  private static final ThreadLocal<OnThread> ON_THREAD = ThreadLocal.withInitial(OnThread::new);

  /** A read that skips nothing only excuses another, so no more than this is held for those. */
  private static final long MOST_WHOLE_BYTES = 32 << 20;

  private static final int NOTE_BYTES = 64;

  private static final class OnThread {
    @Nullable StoredReads run;
    Map<String, Loss> skipped = Map.of();
  }

  private final OnThread thread = ON_THREAD.get();
  private final @Nullable StoredReads outer = thread.run;
  private List<Read> reads = List.of();
  private long wholeBytes;
  private boolean areWanted;

  /** Until it is closed, the calling thread's reads are noted here if wanted, and nowhere else. */
  public StoredReads(boolean areWanted) {
    this.areWanted = areWanted;
    thread.run = this;
  }

  public synchronized List<Read> soFar() {
    return List.copyOf(reads);
  }

  /** A row that outlives the run then keeps no other in memory. */
  @Override
  public void close() {
    thread.run = outer;
    areWanted = false;
    reads = List.of();
  }

  /**
   * Binds a document with {@code binding}, which reports to {@link #noteSkipped}.
   *
   * @param source the run that got the document from the store, if that is known
   */
  public static <T> T noting(
      byte[] json, @Nullable StoredReads source, Class<T> type, Supplier<T> binding) {
    OnThread thread = ON_THREAD.get();
    Map<String, Loss> outerSkipped = thread.skipped;
    thread.skipped = Map.of();
    try {
      T value = binding.get();
      boolean isLent = source != null && source.thread != thread && source.areWanted;
      StoredReads run = isLent ? source : thread.run;
      if (run != null && run.areWanted) {
        run.add(new Read(json, type, thread.skipped));
      }
      return value;
    } finally {
      thread.skipped = outerSkipped;
    }
  }

  private synchronized void add(Read read) {
    wholeBytes += read.skipped().isEmpty() ? NOTE_BYTES + read.json().length : 0;
    if (!read.skipped().isEmpty() || wholeBytes <= MOST_WHOLE_BYTES) {
      if (reads.isEmpty()) {
        reads = new ArrayList<>();
      }
      reads.add(read);
    }
  }

  /** Call it only within {@link #noting}. */
  public static void noteSkipped(String field, Loss loss) {
    OnThread thread = ON_THREAD.get();
    if (thread.skipped.isEmpty()) {
      thread.skipped = new HashMap<>();
    }
    thread.skipped.merge(field, loss, (one, other) -> one == Loss.LEFT_OUT ? one : other);
  }
}
