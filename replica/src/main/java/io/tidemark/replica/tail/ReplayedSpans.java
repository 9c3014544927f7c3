package io.tidemark.replica.tail;

import com.google.common.util.concurrent.Striped;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The spans that readers behind the tail have lately decoded. Readers fall behind together, as when
 * their node fails. If each then decoded the log alone, they might never catch up. Thread-safe.
 */
final class ReplayedSpans {
  private static final int MOST_SPANS = 64;

  /** By the place that is being read, so that a second reader of it waits for the first. */
  private final Striped<Lock> reading = Striped.lock(256);

  private final Deque<DecodedSpan> spans = new ArrayDeque<>();
  private final long mostBytes;
  private long bytes;
  private boolean isUsed;

  ReplayedSpans(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  /**
   * All that are here and follow a sequence number without a gap, or else up to so many new ones.
   * Each may start before the last one's end.
   *
   * @param log reads the span after a sequence number, if there is one
   */
  List<DecodedSpan> after(
      long seqno, Selection wanted, int mostSpans, LongFunction<@Nullable DecodedSpan> log) {
    List<DecodedSpan> chain = known(seqno, wanted);
    long roomBytes = chain.isEmpty() ? (long) mostSpans * DecodedSpan.BYTES : 0;
    try {
      for (long reached = seqno; roomBytes > 0; reached = chain.getLast().through().seqno()) {
        DecodedSpan span = readOnce(reached, wanted, log);
        if (span == null) {
          break;
        }
        chain.add(span);
        roomBytes -= Math.max(span.logBytes(), DecodedSpan.BYTES);
      }
    } catch (RuntimeException unreadable) {
      if (chain.isEmpty()) { // A reader gets all that precedes a hole or damage before it is told.
        throw unreadable;
      }
    }
    return chain;
  }

  boolean has(long seqno, Selection wanted) {
    return next(seqno, wanted) != null;
  }

  /** Lets go of the spans, unless somebody has asked for any since the last call. */
  synchronized void clearIfUnused() {
    if (!isUsed) {
      clear();
    }
    isUsed = false;
  }

  synchronized void clear() {
    spans.clear();
    bytes = 0;
  }

  private synchronized List<DecodedSpan> known(long seqno, Selection wanted) {
    isUsed = true;
    List<DecodedSpan> chain = new ArrayList<>();
    for (DecodedSpan span = next(seqno, wanted);
        span != null;
        span = next(span.through().seqno(), wanted)) {
      chain.add(span);
    }
    return chain;
  }

  private @Nullable DecodedSpan readOnce(
      long seqno, Selection wanted, LongFunction<@Nullable DecodedSpan> log) {
    Lock lock = reading.get(seqno);
    lock.lock();
    try {
      DecodedSpan span = next(seqno, wanted);
      if (span == null && (span = log.apply(seqno)) != null) {
        add(span);
      }
      return span;
    } finally {
      lock.unlock();
    }
  }

  /** Of those that have the next transaction, the one that ends last, so that readers converge. */
  private synchronized @Nullable DecodedSpan next(long seqno, Selection wanted) {
    DecodedSpan best = null;
    for (DecodedSpan span : spans) {
      if (span.afterSeqno() <= seqno
          && span.through().seqno() > (best == null ? seqno : best.through().seqno())
          && span.selection().covers(wanted)) {
        best = span;
      }
    }
    return best;
  }

  private synchronized void add(DecodedSpan span) {
    spans.add(span);
    bytes += span.logBytes();
    while (spans.size() > MOST_SPANS || bytes > mostBytes) {
      bytes -= spans.removeFirst().logBytes();
    }
  }
}
