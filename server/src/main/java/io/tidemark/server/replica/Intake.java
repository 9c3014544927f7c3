package io.tidemark.server.replica;

import io.tidemark.store.txn.Prepared;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Prepared transactions on their way from the executors to the sequencer. It is short, so that a
 * backlog forms in the fair queue before it rather than here.
 *
 * <p>Executors stop at a gate when it is full, and all go on together when it is half empty.
 * Handing out room to one waiter at a time would cost a wake-up for every batch, just when the node
 * is behind.
 */
final class Intake {
  static final int CAPACITY = 4096;

  private final Queue<List<Prepared<Write>>> batches = new ConcurrentLinkedQueue<>();
  private final AtomicInteger size = new AtomicInteger();
  private final AtomicReference<CompletableFuture<Boolean>> gate =
      new AtomicReference<>(new CompletableFuture<>());
  private final Queue<List<Prepared<Write>>> collected = new ArrayDeque<>();
  private Iterator<Prepared<Write>> taking = Collections.emptyIterator();

  /** Adds the batch, and then waits if there is no room for another. Any thread but the core's. */
  void put(List<Prepared<Write>> batch) {
    add(batch);
    if (size.get() > CAPACITY) {
      gate.get().join();
    }
  }

  /** Adds the batch without waiting, for a thread that has asked {@link #hasRoom}. */
  void add(List<Prepared<Write>> batch) {
    size.addAndGet(batch.size());
    batches.add(batch);
  }

  boolean hasRoom() {
    return size.get() < CAPACITY / 4;
  }

  /** Lets {@link #poll} see what has arrived by now. The core thread. */
  void collect() {
    if (size.get() <= CAPACITY / 2 && gate.get().getNumberOfDependents() > 0) {
      gate.getAndSet(new CompletableFuture<>()).complete(true);
    }
    for (var batch = batches.poll(); batch != null; batch = batches.poll()) {
      collected.add(batch);
    }
  }

  /** The next transaction collected, if any. The core thread. */
  @Nullable Prepared<Write> poll() {
    while (!taking.hasNext()) {
      List<Prepared<Write>> batch = collected.poll();
      if (batch == null) {
        return null;
      }
      size.addAndGet(-batch.size());
      taking = batch.iterator();
    }
    return taking.next();
  }

  boolean isEmpty() {
    return !taking.hasNext() && collected.isEmpty() && batches.isEmpty();
  }
}
