package io.tidemark.store.watch;

import java.util.concurrent.atomic.LongAdder;

/**
 * One procedure's runs on this node.
 *
 * @param runs all of them
 * @param reruns those that followed a lost race
 * @param nanos the time that they all took
 */
public record RunCounts(LongAdder runs, LongAdder reruns, LongAdder nanos) {
  RunCounts() {
    this(new LongAdder(), new LongAdder(), new LongAdder());
  }
}
