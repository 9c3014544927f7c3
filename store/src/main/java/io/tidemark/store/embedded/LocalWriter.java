package io.tidemark.store.embedded;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.store.Store;
import io.tidemark.store.data.Batch;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Prepared;
import io.tidemark.store.txn.Rerun;
import io.tidemark.store.txn.Sequencer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets any thread be the store's writer, one at a time, for one term. Callers also take the place
 * of executors: whoever is handed a rerun runs it, outside the lock.
 */
final class LocalWriter {
  private static final Duration LAPSE_POLL = Duration.ofMillis(50);

  /** Where one attempt's outcome arrives. */
  static final class Reply {
    private final CountDownLatch arrived = new CountDownLatch(1);
    private @Nullable Outcome outcome;
  }

  private final long term;
  private final Object lock;
  private final Sequencer<Reply> sequencer;
  private final List<Rerun<Reply>> reruns = new ArrayList<>();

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
    while (!Uninterruptibles.awaitUninterruptibly(reply.arrived, LAPSE_POLL)) {
      step(_ -> {});
    }
    return Objects.requireNonNull(reply.outcome);
  }

  /** Refuses what is in flight. The caller holds the lock. */
  void close() {
    sequencer.close();
  }

  private void step(Consumer<Sequencer<Reply>> action) {
    List<Rerun<Reply>> mine = new ArrayList<>(locked(action));
    while (!mine.isEmpty()) {
      Rerun<Reply> rerun = mine.removeFirst();
      rerun.run();
      mine.addAll(locked(sequencer -> sequencer.resume(rerun)));
    }
  }

  private List<Rerun<Reply>> locked(Consumer<Sequencer<Reply>> action) {
    synchronized (lock) {
      action.accept(sequencer);
      do {
        sequencer.flush(System.nanoTime());
      } while (sequencer.hasWork());
      List<Rerun<Reply>> sent = List.copyOf(reruns);
      reruns.clear();
      return sent;
    }
  }

  private final class Delivery implements Sequencer.Output<Reply> {
    @Override
    public void append(Batch batch) {}

    @Override
    public void outcome(Reply reply, Outcome outcome) {
      reply.outcome = outcome;
      reply.arrived.countDown();
    }

    @Override
    public void rerun(Rerun<Reply> rerun) {
      reruns.add(rerun);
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
