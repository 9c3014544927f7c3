package io.tidemark.cli.gateway;

import io.tidemark.api.TidemarkException;
import java.time.Duration;

/**
 * The memory that the gateway's open requests may hold. Nothing waits for it or overdraws it, and
 * neither reads nor writes can take all of it from the other kind. Thread-safe.
 */
final class Room {
  private final long capacity;
  private long heldByReads;
  private long heldByWrites;

  Room(long capacity) {
    this.capacity = capacity;
  }

  /** What memory is wanted for, and the sixteenths of the room that it may fill. */
  enum Use {
    /** A request, with a small reply. It leaves room for the other kind, and for results. */
    REQUEST(14, 15),
    /** A read's large reply, or a stream of events. It also leaves room for small reads. */
    ROWS(12, 15),
    /** A write's large result, which comes first because the write has taken effect. */
    RESULT(16, 16);

    private final int withItsKind;
    private final int withAll;

    Use(int withItsKind, int withAll) {
      this.withItsKind = withItsKind;
      this.withAll = withAll;
    }
  }

  TidemarkException refusal(String effect) {
    return TidemarkException.overloaded(
        "the gateway's %d MiB are taken by open requests and untaken replies; %s"
            .formatted(capacity >> 20, effect),
        Duration.ofMillis(100));
  }

  /** What one request holds, until it is closed. */
  final class Lease implements AutoCloseable {
    private final boolean isForARead;
    private long held;
    private boolean isClosed;

    Lease(boolean isForARead) {
      this.isForARead = isForARead;
    }

    /** Throws if there is no room, so call it only before anything is sent. */
    void take(Use use, long bytes) {
      if (!tryTake(use, bytes)) {
        throw refusal("nothing was sent");
      }
    }

    boolean tryTake(Use use, long bytes) {
      synchronized (Room.this) {
        boolean fits =
            !isClosed
                && (isForARead ? heldByReads : heldByWrites) + bytes
                    <= capacity / 16 * use.withItsKind
                && heldByReads + heldByWrites + bytes <= capacity / 16 * use.withAll;
        if (fits) {
          add(bytes);
        }
        return fits;
      }
    }

    @Override
    public void close() {
      synchronized (Room.this) {
        add(-held);
        isClosed = true;
      }
    }

    private void add(long bytes) {
      held += bytes;
      if (isForARead) {
        heldByReads += bytes;
      } else {
        heldByWrites += bytes;
      }
    }
  }
}
