package io.tidemark.replica.tail;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The spans that readers behind the tail have lately decoded. Readers fall behind together, as when
 * their node fails. If each then decoded the log alone, they might never catch up. Thread-safe.
 */
final class ReplayedSpans {
  private static final int MOST_SPANS = 64;
  private static final long MOST_BYTES = 24L * DecodedSpan.BYTES;

  private final Deque<DecodedSpan> spans = new ArrayDeque<>();
  private long bytes;

  /** All that follow a sequence number without a gap. Each may start before the last one's end. */
  synchronized List<DecodedSpan> after(long seqno, Selection wanted) {
    List<DecodedSpan> chain = new ArrayList<>();
    for (DecodedSpan span = next(seqno, wanted);
        span != null;
        span = next(span.through().seqno(), wanted)) {
      chain.add(span);
    }
    return chain;
  }

  /** Of those that have the next transaction, the one that ends last, so that readers converge. */
  private @Nullable DecodedSpan next(long seqno, Selection wanted) {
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
