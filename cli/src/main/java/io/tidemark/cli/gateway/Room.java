package io.tidemark.cli.gateway;

import io.tidemark.api.TidemarkException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** The memory that the gateway's open requests may hold. Thread-safe. */
final class Room {
  private final long capacity;
  private final AtomicLong used = new AtomicLong();

  Room(long capacity) {
    this.capacity = capacity;
  }

  /** What one request holds, until it is closed. */
  final class Lease implements AutoCloseable {
    private long held;
    private boolean isClosed;

    /** Throws if there is no room, so call it only before anything is sent. */
    void take(long bytes) {
      if (used.get() + bytes > capacity) {
        throw TidemarkException.overloaded(
            "the gateway's open requests already hold %d MiB; nothing was sent"
                .formatted(capacity >> 20),
            Duration.ofMillis(100));
      }
      count(bytes);
    }

    /** For what is in memory already, and keeps further requests out. */
    synchronized void count(long bytes) {
      if (!isClosed) {
        held += bytes;
        used.addAndGet(bytes);
      }
    }

    @Override
    public synchronized void close() {
      count(-held);
      isClosed = true;
    }
  }
}
