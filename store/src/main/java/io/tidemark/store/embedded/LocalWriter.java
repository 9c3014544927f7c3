package io.tidemark.store.embedded;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.store.Store;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.contention.Rerun;
import io.tidemark.store.txn.execute.Prepared;
import io.tidemark.store.txn.sequence.Sequencer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets any thread be the store's writer, one at a time, for one term. Callers also take the place
 * of executors: the caller of one of a rerun's calls runs it, outside the lock. So no thread works
 * for others once it has its own outcome, and none holds two reruns.
 *
 * <p>Other work can keep virtual threads from their carriers. So a platform thread leaves neither
 * its rerun nor the watch for lapses to a virtual one.
 */
final class LocalWriter {
  private static final Duration LAPSE_POLL = Duration.ofMillis(50);

  /** The poll of those for whom a {@link Lookout} keeps watch. */
  private static final Duration SLEEP = Duration.ofMinutes(1);

  /** Where one attempt's outcome arrives, and before it the reruns that its caller is to run. */
  static final class Reply {
    private final boolean isVirtual = Thread.currentThread().isVirtual();
    private volatile @Nullable Rerun<Reply> rerun;
    private volatile @Nullable Outcome outcome;
    private volatile boolean isWatched;

    /** Made under the lock, by a caller that has to wait. Most have their outcome at once. */
    private @Nullable Semaphore arrived;

    private void wake() {
      if (arrived != null) {
        isWatched = false;
        arrived.release();
      }
    }

    /** Says whether it was woken, and did not only reach the end of its poll. */
    private boolean await() {
      return Uninterruptibles.tryAcquireUninterruptibly(
          Objects.requireNonNull(arrived), isWatched ? SLEEP : LAPSE_POLL);
    }
  }

  private final long term;
  private final Object lock;
  private final Integrity integrity;
  private final Sequencer<Reply> sequencer;

  // These are guarded by the lock.
  private long nowNanos = System.nanoTime();
  private final Lookout<Reply> platformLookout = new Lookout<>(Reply::wake);
  private final Lookout<Reply> virtualLookout = new Lookout<>(Reply::wake);

  LocalWriter(Store store, long term, Object lock, Integrity integrity) {
    this.integrity = integrity;
    this.term = term;
    this.lock = lock;
    this.sequencer = new Sequencer<>(store, term, new Delivery());
  }

  long term() {
    return term;
  }

  Outcome sequence(Prepared<Reply> prepared) {
    Reply reply = prepared.token();
    synchronized (lock) {
      step(sequencer -> sequencer.submit(prepared));
      reply.arrived = reply.outcome == null ? new Semaphore(0) : null;
    }
    while (reply.outcome == null) {
      Rerun<Reply> rerun = reply.rerun;
      if (rerun != null) {
        reply.rerun = null;
        rerun.run();
        step(sequencer -> sequencer.resume(rerun));
      } else if (!reply.await()) {
        step(_ -> sleepIfWatched(reply));
      }
    }
    return Objects.requireNonNull(reply.outcome);
  }

  /** Refuses what is in flight. The caller holds the lock. */
  void close() {
    integrity.change(sequencer::close);
  }

  private void sleepIfWatched(Reply reply) {
    if (reply.outcome == null && reply.rerun == null && lookoutOf(reply).maySleep(reply)) {
      reply.isWatched = true;
    }
  }

  private void endWait(Reply reply) {
    reply.wake();
    lookoutOf(reply).remove(reply);
  }

  private Lookout<Reply> lookoutOf(Reply reply) {
    return reply.isVirtual ? virtualLookout : platformLookout;
  }

  private void step(Consumer<Sequencer<Reply>> action) {
    synchronized (lock) {
      integrity.change(
          () -> {
            action.accept(sequencer);
            flush();
          });
    }
  }

  /** Reading the clock is a fortieth of a small transaction, and only lost races need the time. */
  private void flush() {
    do {
      nowNanos = sequencer.hasReservations() ? System.nanoTime() : nowNanos;
      sequencer.flush(nowNanos);
    } while (sequencer.hasWork());
  }

  private final class Delivery implements Sequencer.Output<Reply> {
    @Override
    public void append(TxBatch batch) {}

    @Override
    public void outcome(Reply reply, Outcome outcome) {
      reply.outcome = outcome;
      endWait(reply);
    }

    @Override
    public void rerun(Rerun<Reply> rerun) {
      List<Reply> row = rerun.tokens();
      Reply runner =
          row.stream().filter(each -> !each.isVirtual).findFirst().orElse(row.getFirst());
      runner.rerun = rerun;
      endWait(runner);
    }

    @Override
    public boolean commitsByItself() {
      return false;
    }

    @Override
    public boolean isShared() {
      return false;
    }
  }
}
