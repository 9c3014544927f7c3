package io.tidemark.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;

/**
 * Whether one node answers writes in the usual time. It is <em>overdue</em> when a message has had
 * no answer for too long and no later one has either: a single slow write says nothing of its node.
 */
final class Punctuality {
  /** How long a node still counts as late after it has caught up. */
  private static final long GRUDGE_NANOS = MILLISECONDS.toNanos(100);

  private record Sent(long firstTag, long atNanos) {}

  private final Patience patience;
  private final EventLoop loop;
  private final Runnable onOverdue;

  /** Messages with writes, each bounded by at least one of the client's calls. */
  private final ArrayDeque<Sent> unanswered = new ArrayDeque<>();

  private boolean watching;
  private boolean overdue;
  private long lateUntilNanos = System.nanoTime();

  Punctuality(Patience patience, EventLoop loop, Runnable onOverdue) {
    this.patience = patience;
    this.loop = loop;
    this.onOverdue = onOverdue;
  }

  boolean isOverdue() {
    return overdue;
  }

  /** Whether it is overdue, or was a moment ago. */
  boolean isLate(long nowNanos) {
    return overdue || lateUntilNanos - nowNanos > 0;
  }

  void sent(long firstTag, long nowNanos) {
    unanswered.addLast(new Sent(firstTag, nowNanos));
    watch(nowNanos);
  }

  /** Takes the answer to a write, and says whether it is its message's first, and in time. */
  boolean answered(long tag, boolean succeeded, long nowNanos) {
    Sent message = null;
    while (!unanswered.isEmpty() && unanswered.getFirst().firstTag() <= tag) {
      message = unanswered.removeFirst();
    }
    if (message == null) {
      return false;
    }
    long waitNanos = nowNanos - message.atNanos();
    boolean inTime = waitNanos <= patience.nanos();
    if (succeeded) {
      patience.learn(waitNanos);
    }
    if (overdue && leftNanos(nowNanos) > 0) {
      forgive(nowNanos);
    }
    return succeeded && inTime;
  }

  /** No answer to a write is awaited any more. */
  void clear(long nowNanos) {
    unanswered.clear();
    if (overdue) {
      forgive(nowNanos);
    }
  }

  private void forgive(long nowNanos) {
    overdue = false;
    lateUntilNanos = nowNanos + GRUDGE_NANOS;
    watch(nowNanos);
  }

  private long leftNanos(long nowNanos) {
    return unanswered.isEmpty()
        ? Long.MAX_VALUE
        : unanswered.getFirst().atNanos() + patience.nanos() - nowNanos;
  }

  private void watch(long nowNanos) {
    if (!watching && !overdue && !unanswered.isEmpty()) {
      watching = true;
      var _ = loop.schedule(this::check, leftNanos(nowNanos), NANOSECONDS);
    }
  }

  private void check() {
    watching = false;
    long nowNanos = System.nanoTime();
    if (leftNanos(nowNanos) > 0) {
      watch(nowNanos);
    } else {
      overdue = true;
      onOverdue.run();
    }
  }
}
