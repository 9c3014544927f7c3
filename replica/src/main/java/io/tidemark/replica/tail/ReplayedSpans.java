package io.tidemark.replica.tail;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The spans that readers behind the tail have lately decoded. Readers fall behind together, as when
 * their node fails. If each then decoded the log alone, they might never catch up. Thread-safe.
 */
final class ReplayedSpans {
  private static final int MOST_SPANS = 64;
  private static final long MOST_BYTES = 8L * DecodedSpan.BYTES;

  private final Deque<DecodedSpan> spans = new ArrayDeque<>();
  private long bytes;

  /** Of those that have the next transaction, the one that ends last, so that readers converge. */
  synchronized @Nullable DecodedSpan after(long seqno, Selection wanted) {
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

  synchronized void add(DecodedSpan span) {
    spans.add(span);
    bytes += span.logBytes();
    while (spans.size() > MOST_SPANS || bytes > MOST_BYTES) {
      bytes -= spans.removeFirst().logBytes();
    }
  }

  synchronized void clear() {
    spans.clear();
    bytes = 0;
  }
}
