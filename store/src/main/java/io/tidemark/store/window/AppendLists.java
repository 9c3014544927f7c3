package io.tidemark.store.window;

import io.tidemark.store.data.Appends;
import java.util.Arrays;

/**
 * The record rows of the batches that ended while one generation grew, which stay in their batches.
 * One thread adds, and any thread reads without a lock.
 */
final class AppendLists {
  private volatile Appends[] lists = new Appends[16];
  private volatile int count;
  private long heldBytes;

  /** Takes the next batch's rows, of which there is at least one. */
  void add(Appends rows) {
    int next = count;
    if (next == lists.length) {
      lists = Arrays.copyOf(lists, 2 * next);
    }
    lists[next] = rows;
    count = next + 1;
    heldBytes += rows.heldBytes();
  }

  /** For the writer only. */
  long heldBytes() {
    return heldBytes;
  }

  int count() {
    return count;
  }

  Appends get(int index) {
    return lists[index];
  }

  /** How many of the batches have a row at or below the sequence number. */
  int countThrough(long seqno) {
    int low = 0;
    int high = count;
    Appends[] all = lists;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (all[middle].seqno(0) <= seqno) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
