package io.tidemark.server.front.operation;

import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/**
 * Times the last part of a rollback: telling the clients who wait for its writes that those are
 * Invalid. It covers the latest term that had such writes. Thread-safe.
 */
final class InvalidReplies {
  private record LostTerm(long term, long startNanos, LongAdder told, LongAccumulator nanos) {
    LostTerm(long term, long startNanos) {
      this(term, startNanos, new LongAdder(), new LongAccumulator(Math::max, 0));
    }
  }

  private final LongSupplier clock;
  private final AtomicReference<LostTerm> latest = new AtomicReference<>(new LostTerm(0, 0));

  InvalidReplies(LongSupplier clock) {
    this.clock = clock;
  }

  /** A write of this term has been found Invalid, and its client is yet to be told. */
  void found(long term) {
    LostTerm known = latest.get();
    if (term > known.term()) {
      var _ = latest.compareAndSet(known, new LostTerm(term, clock.getAsLong()));
    }
  }

  /** The reply to such a write has been given to its connection. */
  void told(long term) {
    LostTerm known = latest.get();
    if (term == known.term()) {
      known.told().increment();
      known.nanos().accumulate(clock.getAsLong() - known.startNanos());
    }
  }

  long count() {
    return latest.get().told().sum();
  }

  /** From finding the first of them until telling the last. */
  long nanos() {
    return latest.get().nanos().get();
  }
}
