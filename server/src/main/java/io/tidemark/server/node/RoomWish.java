package io.tidemark.server.node;

import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Remembers that a peer's state has matched its checksums, and fits only if this node deletes its
 * own. The wish ends with the need for that copy. Thread-safe.
 */
final class RoomWish {
  /**
   * What makes a node need a copy.
   *
   * @param position the sequence number of its state
   * @param peersLogBase the log that it was last offered begins after this sequence number
   */
  record Need(boolean isDamaged, long position, long peersLogBase) {}

  private final AtomicReference<@Nullable Need> madeAt = new AtomicReference<>();

  void make(Need now) {
    madeAt.set(now);
  }

  void withdraw() {
    madeAt.set(null);
  }

  /**
   * A state that has advanced since has found a log, and a later need takes a newly checked copy.
   */
  boolean holds(Need now) {
    Need then = madeAt.get();
    if (then == null) {
      return false;
    }
    boolean holds =
        now.isDamaged || (now.position == then.position && now.position < now.peersLogBase);
    if (!holds) {
      madeAt.compareAndSet(then, null);
    }
    return holds;
  }
}
