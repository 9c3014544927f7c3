package io.tidemark.server.vitals;

import io.tidemark.api.TxId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Which voters a leader's slow commits waited for. It is shown their positions ten times a second
 * while commits are slow, so the commit path does nothing for it. Thread-safe.
 */
final class SlowCommits {
  /** Ten minutes of slowness. */
  private static final int MOST_SPANS = 6000;

  /**
   * A leader's log at one moment.
   *
   * @param durable each voter's last seqno on disk
   */
  record Look(TxId last, long committed, Map<String, Long> durable) {
    private boolean isPending(TxId id) {
      return id.term() == last.term() && id.seqno() > committed && id.seqno() <= last.seqno();
    }

    private List<String> lacking(TxId id) {
      return durable.keySet().stream().filter(voter -> lacks(voter, id)).sorted().toList();
    }

    private boolean lacks(String voter, TxId id) {
      return durable.getOrDefault(voter, 0L) < id.seqno();
    }
  }

  private record Span(Look from, Look to) {}

  private final Deque<Span> spans = new ArrayDeque<>();
  private @Nullable Look open;

  /** Whether the next look is wanted even if commits are no longer slow. */
  synchronized boolean isOpen() {
    return open != null;
  }

  synchronized void add(Look look, boolean isSlow) {
    if (open != null) {
      spans.addLast(new Span(open, look));
      if (spans.size() > MOST_SPANS) {
        spans.removeFirst();
      }
    }
    open = isSlow ? look : null;
  }

  /**
   * The voters that stored the write in the moment in which it was Committed. If it was not seen to
   * be, all that lacked it at the last look. Empty if it was not seen waiting.
   */
  synchronized List<String> waitedFor(TxId id) {
    if (open != null && open.isPending(id)) {
      return open.lacking(id);
    }
    for (Span span : spans.reversed()) {
      if (span.from.isPending(id)) {
        boolean isCommitted = span.to.last.term() == id.term() && span.to.committed >= id.seqno();
        return span.from.lacking(id).stream()
            .filter(voter -> !isCommitted || !span.to.lacks(voter, id))
            .toList();
      }
    }
    return List.of();
  }
}
