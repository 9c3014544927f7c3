package io.tidemark.replica.status;

import java.util.Locale;
import java.util.function.LongConsumer;

/**
 * The parts of a write's wait that a node times, each on its own clock. One write or one batch in
 * many is sample enough. The times decide nothing, so one set of them serves the whole process, and
 * they go nowhere until the node's metrics ask for them.
 */
public enum WriteStage {
  /** On the node that took the write: from its arrival until its proposal leaves. */
  RUN,
  /** On that node: from then until it knows of the commit. The next two stages lie within. */
  PROPOSED,
  /** On the leader: from a proposal's arrival until its writes are sequenced. */
  SEQUENCE,
  /** On the leader: from then until they are Committed. */
  COMMIT,
  /** On every node: writing entries to the log, and syncing them. */
  SYNC;

  @SuppressWarnings("ImmutableEnumChecker") // Set once, when the node starts.
  private volatile LongConsumer sink = _ -> {};

  /** Any thread may call this. It takes no lock. */
  public void record(long nanos) {
    sink.accept(nanos);
  }

  public void publishTo(LongConsumer nanos) {
    sink = nanos;
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
