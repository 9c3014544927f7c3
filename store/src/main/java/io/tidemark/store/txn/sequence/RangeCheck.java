package io.tidemark.store.txn.sequence;

import io.tidemark.store.txn.execute.Prepared;
import io.tidemark.store.txn.flat.FlatKey;
import io.tidemark.store.txn.flat.FlatRun;
import io.tidemark.store.window.Span;
import io.tidemark.store.window.Spans;
import io.tidemark.store.window.Window;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds writes to the ranges that a group of runs has read. The window keeps no key order, so that
 * takes a pass over every write since the run. One pass serves the whole group; with one for each
 * run, validation would get slower the longer runs had waited for it, and never catch up.
 */
final class RangeCheck {
  /** A pass stops at this many keys, and the runs older than that are checked one by one. */
  private static final int MAX_HITS = 4096;

  private final Window window;
  private final Spans union;

  /** The keys of the union that were written, each with the sequence number of its last write. */
  private final NavigableMap<byte[], Long> hits = new TreeMap<>(Arrays::compareUnsigned);

  /** The hits are complete above the first of these sequence numbers, and up to the second. */
  private long afterSeqno = Long.MAX_VALUE;

  private long throughSeqno;
  private int noted;

  RangeCheck(Window window, List<? extends Prepared<?>> group) {
    List<Span> ranges = new ArrayList<>();
    for (int i = 0; i < group.size(); i++) {
      Prepared<?> run = group.get(i);
      if (!run.ranges.isEmpty()) {
        ranges.addAll(run.ranges);
        afterSeqno = Math.min(afterSeqno, run.rangesSeqno);
      }
    }
    this.window = window;
    this.union = Spans.of(ranges);
    this.throughSeqno = afterSeqno;
  }

  boolean isNeeded() {
    return !union.isEmpty();
  }

  /** Takes in the writes since the last call. The newest is that of {@code lastSeqno}. */
  void catchUp(long lastSeqno) {
    if (isNeeded() && throughSeqno < lastSeqno) {
      window.forEachWritten(union, throughSeqno, this::note);
      throughSeqno = lastSeqno;
    }
  }

  /** Makes stale every run that scanned a key which this one was to write. */
  void spoilWritesOf(FlatRun run) {
    run.keys()
        .filter(FlatKey::isWrite)
        .map(FlatKey::toArray)
        .filter(union::contains)
        .forEach(key -> hits.put(key, Long.MAX_VALUE));
  }

  /** Some key in the run's ranges that was written after it, as far as this has caught up. */
  byte @Nullable [] written(Prepared<?> run) {
    for (Span range : run.ranges) {
      for (Map.Entry<byte[], Long> hit :
          hits.subMap(range.from().array(), range.to().array()).entrySet()) {
        if (hit.getValue() > run.rangesSeqno) {
          return hit.getKey();
        }
      }
    }
    return run.rangesSeqno < afterSeqno ? window.anyWritten(run.rangeUnion, run.rangesSeqno) : null;
  }

  private boolean note(byte[] key, long seqno) {
    hits.merge(key, seqno, Math::max);
    if (++noted % MAX_HITS == 0) {
      afterSeqno = Math.max(afterSeqno, seqno);
      return false;
    }
    return true;
  }
}
