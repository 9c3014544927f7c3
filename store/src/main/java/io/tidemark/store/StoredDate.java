package io.tidemark.store;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.EngineException;

/**
 * The latest date in the state that a window began over. It is read once and ahead of time, so that
 * the writer's thread need not wait for the disk. Thread-safe.
 */
final class StoredDate {
  private static final long UNKNOWN = -1;

  private final Engine engine;
  private volatile long millis;

  StoredDate(Engine engine) {
    this.engine = engine;
    this.millis = engine.position().seqno() == 0 ? 0 : UNKNOWN;
  }

  boolean isKnown() {
    return millis != UNKNOWN;
  }

  /** Reads the engine, unless that has been done. */
  long millis() {
    if (!isKnown()) {
      try (Snapshot state = Snapshot.of(engine.view())) {
        millis = LedgerTime.latestMillis(state);
      }
    }
    return millis;
  }

  void tryToRead() {
    try {
      var _ = millis();
    } catch (EngineException | TidemarkException _) {
      // A damaged state must still follow the log. It dates nothing until a later try succeeds.
    }
  }
}
