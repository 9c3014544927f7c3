package io.tidemark.store.embedded;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.store.Store;
import io.tidemark.store.data.Batch;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Prepared;
import io.tidemark.store.txn.Rerun;
import io.tidemark.store.txn.Sequencer;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets any thread be the store's writer, one at a time, for one term. Callers also take the place
 * of executors: the caller of a rerun's first call runs it, outside the lock. So no thread works
 * for others once it has its own outcome, and none holds two reruns.
 */
final class LocalWriter {
  private static final Duration LAPSE_POLL = Duration.ofMillis(50);

  /** Where one attempt's outcome arrives, and before it the reruns that the attempt leads. */
  static final class Reply {
    private final Semaphore arrived = new Semaphore(0);
    private volatile @Nullable Rerun<Reply> rerun;
    private volatile @Nullable Outcome outcome;
  }

  private final long term;
  private final Object lock;
  private final Sequencer<Reply> sequencer;

  LocalWriter(Store store, long term, Object lock) {
    this.term = term;
    this.lock = lock;
    this.sequencer = new Sequencer<>(store, term, new Delivery());
  }

  long term() {
    return term;
  }

  Outcome sequence(Prepared<Reply> prepared) {
    Reply reply = prepared.token();
    step(sequencer -> sequencer.submit(prepared));
    while (reply.outcome == null) {
      Rerun<Reply> rerun = reply.rerun;
      if (rerun != null) {
        reply.rerun = null;
        rerun.run();
        step(sequencer -> sequencer.resume(rerun));
      } else if (!Uninterruptibles.tryAcquireUninterruptibly(reply.arrived, LAPSE_POLL)) {
        step(_ -> {});
      }
    }
    return Objects.requireNonNull(reply.outcome);
  }

  /** Refuses what is in flight. The caller holds the lock. */
  void close() {
    sequencer.close();
  }

  private void step(Consumer<Sequencer<Reply>> action) {
    synchronized (lock) {
      action.accept(sequencer);
      do {
        sequencer.flush(System.nanoTime());
      } while (sequencer.hasWork());
    }
  }

  private static final class Delivery implements Sequencer.Output<Reply> {
    @Override
    public void append(Batch batch) {}

    @Override
    public void outcome(Reply reply, Outcome outcome) {
      reply.outcome = outcome;
      reply.arrived.release();
    }

    @Override
    public void rerun(Rerun<Reply> rerun) {
      Reply first = rerun.firstToken();
      first.rerun = rerun;
      first.arrived.release();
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
