package io.tidemark.api.json;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The documents that one thread's procedure has bound to types, with the fields that those types
 * skipped. The store asks for them when the procedure ends, so that no rewrite erases such a field.
 */
public final class StoredReads implements AutoCloseable {
  /**
   * One binding of a document.
   *
   * @param skipped the fields, at any depth, that the type neither takes nor declares as dropped
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Read(byte[] json, Class<?> type, Set<String> skipped) {}

  private static final ThreadLocal<Notes> NOTES = ThreadLocal.withInitial(Notes::new);

  /** A read that skips nothing only excuses another, so no more than this is held for those. */
  private static final long MOST_WHOLE_BYTES = 32 << 20;

  private static final int NOTE_BYTES = 64;

  private static final class Notes {
    long wholeBytes;
    List<Read> reads = List.of();
    Set<String> skipped = Set.of();
    boolean areWanted;
  }

  private final Notes notes = NOTES.get();
  private final List<Read> outerReads = notes.reads;
  private final boolean wereWanted = notes.areWanted;

  private final long outerWholeBytes = notes.wholeBytes;

  /** Until it is closed, the calling thread's reads are noted here if wanted, and nowhere else. */
  public StoredReads(boolean areWanted) {
    notes.reads = List.of();
    notes.areWanted = areWanted;
    notes.wholeBytes = 0;
  }

  public List<Read> soFar() {
    return List.copyOf(notes.reads);
  }

  @Override
  public void close() {
    notes.reads = outerReads;
    notes.areWanted = wereWanted;
    notes.wholeBytes = outerWholeBytes;
  }

  /** Binds a document with {@code binding}, which reports to {@link #noteSkipped}. */
  public static <T> T noting(byte[] json, Class<T> type, Supplier<T> binding) {
    Notes notes = NOTES.get();
    Set<String> outerSkipped = notes.skipped;
    notes.skipped = Set.of();
    try {
      T value = binding.get();
      notes.wholeBytes += notes.skipped.isEmpty() ? NOTE_BYTES + json.length : 0;
      if (notes.areWanted && (!notes.skipped.isEmpty() || notes.wholeBytes <= MOST_WHOLE_BYTES)) {
        if (notes.reads.isEmpty()) {
          notes.reads = new ArrayList<>();
        }
        notes.reads.add(new Read(json, type, notes.skipped));
      }
      return value;
    } finally {
      notes.skipped = outerSkipped;
    }
  }

  /** Call it only within {@link #noting}. */
  public static void noteSkipped(String field) {
    Notes notes = NOTES.get();
    if (notes.skipped.isEmpty()) {
      notes.skipped = new HashSet<>();
    }
    notes.skipped.add(field);
  }
}
