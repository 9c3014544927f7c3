package io.tidemark.store.txn.sequence;

import io.tidemark.store.txn.flat.FlatKey;
import io.tidemark.store.txn.flat.FlatRun;
import io.tidemark.store.window.Window;
import io.tidemark.store.window.counter.CounterPlace;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The next few runs, opened together so that the window's memory for all their keys is fetched at
 * once. The window is larger than any cache, so sequencing is mostly waiting for memory. In short
 * loops that do nothing else, the processor has many of those waits under way at once.
 */
final class Contenders<T> {
  /** Few enough that the first is still cached when the last has been fetched. */
  private static final int MOST_RUNS = 16;

  private static final int MOST_KEYS = 256;

  private final Window window;
  private final List<Contender<T>> all = new ArrayList<>();
  private final int[] hashes = new int[MOST_KEYS];
  private final long[] places = new long[MOST_KEYS];
  private int count;
  private int keys;
  private int placed;
  private long oldestSeqno = Long.MAX_VALUE;

  /** How many have been handed out since the last {@link #clear}. */
  private int used;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
  private int sink;

  Contenders(Window window) {
    this.window = window;
  }

  boolean isFull() {
    return count == MOST_RUNS || keys + placed >= MOST_KEYS;
  }

  /** A free one to open a run in. It joins the group only by {@link #keep}. */
  Contender<T> next() {
    if (count == all.size()) {
      all.add(new Contender<>());
    }
    used = Math.max(used, count + 1);
    return all.get(count);
  }

  void keep() {
    FlatRun run = all.get(count++).run;
    oldestSeqno = Math.min(oldestSeqno, run.seqno());
    if (!run.requestKey().isAbsent()) {
      hashes[keys++] = run.requestKey().hash();
    }
    for (int i = 0; i < run.keyCount() && keys + placed < MOST_KEYS; i++) {
      FlatKey key = run.key(i);
      if (key.isAppended()) {
        continue;
      }
      if (!key.isUnfetchedCounter()) {
        hashes[keys++] = key.hash();
      }
      if (key.place() != CounterPlace.NONE && key.isWrite()) {
        places[placed++] = key.place();
      }
    }
  }

  /** Prefetches for the group, gives each of its runs its turn, and starts an empty group. */
  void drain(Consumer<Contender<T>> turn) {
    sink += window.prefetchCounters(places, placed);
    sink += window.prefetch(hashes, keys, oldestSeqno);
    oldestSeqno = Long.MAX_VALUE;
    int opened = count;
    count = 0;
    keys = 0;
    placed = 0;
    for (int i = 0; i < opened; i++) {
      turn.accept(all.get(i));
    }
  }

  /** Lets go of the runs, which may be megabytes each. */
  void clear() {
    for (int i = 0; i < used; i++) {
      all.get(i).clear();
    }
    used = 0;
  }
}
