package io.tidemark.store.txn.execute;

import io.tidemark.api.Bytes;
import io.tidemark.store.txn.flat.FlatKey;
import io.tidemark.store.txn.flat.FlatRun;
import io.tidemark.store.window.Span;
import io.tidemark.store.window.StoredKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a deferred call is expected to read and write, going by the run that lost. It holds no
 * values. A wrong expectation costs another run, and never a wrong result.
 *
 * @param line the name of the line that the call waits in: the key that it lost on, or the start of
 *     the range. It is among the writes, so that calls of one line never run side by side. Null if
 *     the run lost only because its snapshot was too old
 * @param requestRow where the call will look for an earlier attempt, if it has a request ID
 */
public record LockRequest(
    @Nullable StoredKey line,
    List<StoredKey> reads,
    List<StoredKey> writes,
    List<Span> ranges,
    @Nullable StoredKey requestRow) {
  private static final int BYTES_PER_KEY = 48;

  /** The claim of a run that found {@code contested} changed. */
  public static LockRequest of(
      Prepared<?> lost, FlatRun run, @Nullable StoredKey contested, Collection<Span> tables) {
    List<StoredKey> reads = new ArrayList<>(run.keyCount());
    List<StoredKey> writes = new ArrayList<>(run.keyCount() + 1);
    for (int i = 0; i < run.keyCount(); i++) {
      FlatKey access = run.key(i);
      StoredKey key = access.toStoredKey();
      if (access.isRead()) {
        reads.add(key);
      }
      if (access.isWrite()) {
        writes.add(key);
      }
    }
    // A call that writes what it scanned, as a queue's consumer does, will scan further next time.
    boolean movesOn = !lost.ranges.isEmpty() && writesInto(lost, writes);
    List<Span> ranges =
        new ArrayList<>(movesOn || lost.attempt.defeats > 0 ? lost.asked : lost.ranges);
    StoredKey line = contested == null ? null : lineOf(lost, contested, movesOn);
    if (line != null) {
      writes.add(line);
    }
    ranges.addAll(tables);
    StoredKey requestRow =
        run.requestKey().isAbsent() ? null : new StoredKey(run.requestKey().toArray());
    return new LockRequest(line, reads, writes, ranges, requestRow);
  }

  /** How many keys and ranges it names, which is what the time to look at it depends on. */
  public int size() {
    return reads.size() + writes.size() + ranges.size();
  }

  /** About the heap that it takes. */
  public long bytes() {
    long bytes = (long) BYTES_PER_KEY * size();
    for (StoredKey key : reads) {
      bytes += key.bytes().length;
    }
    for (StoredKey key : writes) {
      bytes += key.bytes().length;
    }
    for (Span range : ranges) {
      bytes += (long) range.from().length() + range.to().length();
    }
    return bytes;
  }

  private static boolean writesInto(Prepared<?> run, List<StoredKey> writes) {
    return writes.stream().anyMatch(key -> run.rangeUnion.contains(key.bytes()));
  }

  private static StoredKey lineOf(Prepared<?> lost, StoredKey contested, boolean movesOn) {
    // By the range that was asked for, as the part that a reverse scan read starts at another key
    // each time.
    for (int i = 0; i < lost.ranges.size(); i++) {
      if (lost.ranges.get(i).contains(Bytes.wrap(contested.bytes()))) {
        return new StoredKey(lost.asked.get(i).from().array());
      }
    }
    // It lost on a row that an index led it to, and the next call will lose on the next row.
    return movesOn && lost.ranges.size() == 1
        ? new StoredKey(lost.asked.getFirst().from().array())
        : contested;
  }
}
