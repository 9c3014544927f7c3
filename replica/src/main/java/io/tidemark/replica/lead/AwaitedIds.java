package io.tidemark.replica.lead;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The IDs that one proposer was given, until it has been told a watermark that settles them. Any
 * other watermark is not worth a message. There are no more of them than the window has Pending.
 */
final class AwaitedIds {
  /** Consecutive sequence numbers. */
  private static final class Span {
    final long first;
    long last;

    Span(long first) {
      this.first = first;
      last = first;
    }
  }

  /** A duplicate has an older ID, so they do not come in order. */
  private final Queue<Span> spans = new PriorityQueue<>(Comparator.comparingLong(s -> s.first));

  private @Nullable Span growing;
  private long toldSeqno;

  void add(long seqno) {
    if (growing != null && seqno == growing.last + 1) {
      growing.last = seqno;
    } else if (seqno > toldSeqno) {
      growing = new Span(seqno);
      spans.add(growing);
    }
  }

  /** Whether this watermark settles any that the last one told did not. */
  boolean isNews(long committedSeqno) {
    return committedSeqno > toldSeqno
        && !spans.isEmpty()
        && spans.element().first <= committedSeqno;
  }

  void onTold(long committedSeqno) {
    toldSeqno = committedSeqno;
    growing = null;
    while (!spans.isEmpty() && spans.element().last <= committedSeqno) {
      spans.remove();
    }
  }
}
