package io.tidemark.store.engine.rocks.read;

import java.util.concurrent.atomic.LongAdder;

/** Counts what reads had to go through beyond the rows that they returned. */
public final class ReadWork {
  final LongAdder skippedDeletes = new LongAdder();
  final LongAdder undoBytes = new LongAdder();
  final LongAdder segmentSeeks = new LongAdder();

  /** How often scans of the record have sought in a segment. */
  public long segmentSeeks() {
    return segmentSeeks.sum();
  }

  /** The deleted keys that scans have passed over. */
  public long skippedDeletes() {
    return skippedDeletes.sum();
  }

  /** The bytes of undo blocks that reads of earlier versions have fetched. */
  public long undoBytes() {
    return undoBytes.sum();
  }
}
