package io.tidemark.server.peer;

import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decides where messages are compressed and expanded. Waking another thread costs more than a small
 * message does, so the core thread does those itself. The {@code peer-packer} thread takes large
 * ones, and those in between while the core is nearly full or entries hold many transactions.
 */
final class Packer {
  /** Compressing this much takes about half a millisecond. */
  private static final int LARGE_BYTES = 256 << 10;

  /**
   * Sequencing so many has already kept acknowledgements and proposals waiting, so the core does
   * not pack them too. See journal/commit-path.md.
   */
  private static final int MANY_TRANSACTIONS = 48;

  // Handing over less than these would cost the core as much as the work itself.
  private static final int SMALL_PLAIN_BYTES = 8 << 10;
  private static final int SMALL_PACKED_BYTES = 12 << 10;

  /** With more than this waiting to be expanded, a connection that adds to it is not read. */
  private static final int MAX_BACKLOG_BYTES = 8 << 20;

  /** Work on a message that has arrived. If it throws, the message's connection is closed. */
  interface Unpacking {
    void run() throws IOException;
  }

  private final PeerLoop core;
  private final Executor helper;

  private final AtomicLong backlogBytes = new AtomicLong();

  Packer(PeerLoop core, Executor helper) {
    this.core = core;
    this.helper = helper;
  }

  /** Runs work that compresses so many bytes and sends them, now or on the other thread. */
  void pack(long bytes, long transactions, Runnable work) {
    boolean isSpared = transactions >= MANY_TRANSACTIONS || core.needsPacker();
    if (bytes < (isSpared ? SMALL_PLAIN_BYTES : LARGE_BYTES)) {
      work.run();
    } else {
      helper.execute(work);
    }
  }

  /** Runs work that expands so many bytes from a connection, now or on the other thread. */
  void unpack(Connection from, int bytes, Unpacking work) throws IOException {
    // A commit waits for entries, and expanding them is a tenth of a follower's work on them.
    boolean isSpared = from.lane() != Lane.BULK && core.needsPacker();
    if (bytes < (isSpared ? SMALL_PACKED_BYTES : LARGE_BYTES)) {
      work.run();
      return;
    }
    boolean full = backlogBytes.addAndGet(bytes) > MAX_BACKLOG_BYTES;
    if (full) {
      from.setReading(false);
    }
    helper.execute(
        () -> {
          try {
            work.run();
          } catch (IOException | RuntimeException e) {
            from.fail(e);
          } finally {
            backlogBytes.addAndGet(-bytes);
            if (full) {
              core.eventLoop().execute(() -> from.setReading(true));
            }
          }
        });
  }
}
