package io.tidemark.server.front.operation;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.replica.tail.CommittedTail;
import io.tidemark.server.config.HeapBudgets;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that moves the node's {@link CommittedTail}. What commits between two of its rounds
 * shares a page. Sending a page costs as much as sending dozens of events, so rounds come less
 * often the more feeds they wake.
 */
public final class FeedTicker implements AutoCloseable {
  /** The time from one round to the next while few feeds are busy. */
  static final Duration PERIOD = Duration.ofMillis(20);

  private static final Duration LONGEST_PERIOD = Duration.ofMillis(40);
  private static final Duration PERIOD_FOR_EACH_FEED = Duration.ofMillis(2);
  private static final Logger LOG = LoggerFactory.getLogger(FeedTicker.class);

  private final CommittedTail tail;
  private final Supplier<ReplicaStatus> status;
  private final Thread thread = Thread.ofPlatform().daemon().name("tail").unstarted(this::run);
  private volatile boolean closed;

  public FeedTicker(Sources sources) {
    this.tail =
        new CommittedTail(
            sources.log(),
            sources.store().followCommits(),
            HeapBudgets.given().tailBytes(),
            System.nanoTime());
    this.status = sources.replica()::replicaStatus;
  }

  public void start() {
    thread.start();
  }

  CommittedTail tail() {
    return tail;
  }

  @Override
  public void close() {
    closed = true;
    Uninterruptibles.joinUninterruptibly(thread);
  }

  private void run() {
    while (!closed) {
      long startNanos = System.nanoTime();
      long periodNanos = LONGEST_PERIOD.toNanos();
      try {
        long woken = tail.advance(status.get(), startNanos);
        periodNanos =
            Math.clamp(woken * PERIOD_FOR_EACH_FEED.toNanos(), PERIOD.toNanos(), periodNanos);
      } catch (RuntimeException e) {
        LOG.warn("The committed log could not be read for the feeds", e);
      }
      LockSupport.parkNanos(startNanos + periodNanos - System.nanoTime());
    }
  }
}
