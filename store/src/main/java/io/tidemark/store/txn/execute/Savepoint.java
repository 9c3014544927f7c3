package io.tidemark.store.txn.execute;

import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Decline;
import io.tidemark.store.txn.flat.KeyAccess;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A point in a run to which its writes can be rolled back. Reads are never rolled back, since what
 * the run does next depends on them. Savepoints nest, and only the innermost is told of writes.
 */
final class Savepoint {
  final @Nullable Savepoint outer;
  final int accessCount;
  final int keysWritten;
  final long bytesWritten;

  /** The keys written since, in the order of their first such write. */
  private final Map<KeyAccess, Change> changes = new LinkedHashMap<>();

  /** A key's writes at the savepoint, and the bounds that it has been given since. */
  private record Change(KeyAccess before, Set<Bound> newBounds) {}

  Savepoint(@Nullable Savepoint outer, int accessCount, int keysWritten, long bytesWritten) {
    this.outer = outer;
    this.accessCount = accessCount;
    this.keysWritten = keysWritten;
    this.bytesWritten = bytesWritten;
  }

  /** Call it before each write. The bound is null unless the write is an add. */
  void noteWrite(KeyAccess access, @Nullable Bound bound) {
    Change change =
        changes.computeIfAbsent(access, _ -> new Change(access.copyOfWrites(), new HashSet<>()));
    if (bound != null) {
      change.newBounds().add(bound);
    }
  }

  /** The counters that have been added to since, but for those that may take any value. */
  List<KeyAccess> boundedCounters() {
    return changes.keySet().stream().filter(Savepoint::isBounded).toList();
  }

  private static boolean isBounded(KeyAccess access) {
    return access.hasAdd() && !access.bounds().equals(List.of(Bound.NONE));
  }

  /**
   * Throws the decline that the sequencer would give for the {@link #boundedCounters}, which must
   * have been read. An earlier bound that was already broken at the savepoint is passed over, since
   * the run may yet mend it.
   */
  void requireWithinBounds() {
    boolean overflows = false;
    var inOrderOfUse = new ArrayList<>(changes.entrySet());
    inOrderOfUse.sort(Comparator.comparingInt(each -> each.getKey().place));
    for (Map.Entry<KeyAccess, Change> each : inOrderOfUse) {
      KeyAccess now = each.getKey();
      Change change = each.getValue();
      overflows |= now.overflows() && !change.before().overflows();
      for (Bound bound : isBounded(now) ? now.bounds() : List.<Bound>of()) {
        boolean counts =
            change.newBounds().contains(bound) || change.before().breachOf(bound, now.seen) == null;
        Decline breach = counts ? now.breachOf(bound, now.seen) : null;
        if (breach != null && !breach.equals(Bound.OVERFLOW)) {
          throw breach;
        }
        overflows |= breach != null;
      }
    }
    if (overflows) {
      throw Bound.OVERFLOW;
    }
  }

  void undoWrites() {
    changes.forEach((access, change) -> access.restoreWrites(change.before()));
  }

  /** Leaves the writes to the outer savepoint, which may still undo them. */
  void keepWrites() {
    if (outer == null) {
      return;
    }
    for (Map.Entry<KeyAccess, Change> each : changes.entrySet()) {
      Change known = outer.changes.putIfAbsent(each.getKey(), each.getValue());
      if (known != null) {
        known.newBounds().addAll(each.getValue().newBounds());
      }
    }
  }
}
