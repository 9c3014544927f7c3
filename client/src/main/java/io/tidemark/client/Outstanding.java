package io.tidemark.client;

import io.tidemark.api.TxId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What one session owes: a reply to each request, and the final status of each Pending write. A
 * request's tag is its slot here, which is used again once the one reply to it has come.
 */
final class Outstanding {
  /** The tag of a watch, which has no request. */
  static final int PUSHED = -1;

  private @Nullable Operation<?>[] operations = new Operation<?>[0];
  private long[] sentAtNanos = new long[0];
  private int[] freeTags = new int[0];
  private int free;
  private int writes;

  /** Duplicates of one request share an ID, and each has its own watch. */
  private final Map<TxId, List<Watch>> watches = new LinkedHashMap<>();

  /** Returns the request's tag. */
  int add(Operation<?> operation, long nowNanos) {
    if (free == 0) {
      grow();
    }
    int tag = freeTags[--free];
    operations[tag] = operation;
    sentAtNanos[tag] = nowNanos;
    writes += operation.isWrite() ? 1 : 0;
    return tag;
  }

  void addWatch(Watch watch) {
    watches.computeIfAbsent(watch.id, absent -> new ArrayList<>(1)).add(watch);
  }

  /** The operation that a reply answers; null if no request has this tag. */
  @Nullable Operation<?> remove(long tag) {
    Operation<?> operation = tag >= 0 && tag < operations.length ? operations[(int) tag] : null;
    if (operation != null) {
      operations[(int) tag] = null;
      freeTags[free++] = (int) tag;
      writes -= operation.isWrite() ? 1 : 0;
    }
    return operation;
  }

  /** When the request that last had this tag was sent. */
  long sentAtNanos(int tag) {
    return sentAtNanos[tag];
  }

  List<Watch> removeWatches(TxId id) {
    return Objects.requireNonNullElse(watches.remove(id), List.of());
  }

  int writes() {
    return writes;
  }

  boolean isEmpty() {
    return free == operations.length && watches.isEmpty();
  }

  /** Visits each open attempt's operation, which may have ended or gone elsewhere since. */
  void forEach(Consumer<Operation<?>> action) {
    watches.values().forEach(sameId -> sameId.forEach(action));
    for (Operation<?> operation : operations) {
      if (operation != null) {
        action.accept(operation);
      }
    }
  }

  private void grow() {
    int oldSize = operations.length;
    int size = Math.max(8, 2 * oldSize);
    operations = Arrays.copyOf(operations, size);
    sentAtNanos = Arrays.copyOf(sentAtNanos, size);
    freeTags = new int[size];
    for (int tag = size - 1; tag >= oldSize; tag--) {
      freeTags[free++] = tag;
    }
  }
}
