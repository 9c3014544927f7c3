package io.tidemark.server.peer;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decides where messages are compressed and expanded. The core thread does that itself while it has
 * time to spare, since waking another thread costs more than a small message does. The {@code
 * peer-packer} thread takes over while the core is over half busy, and takes every large message.
 */
final class Packer {
  /** Compressing this much takes about half a millisecond. */
  private static final int LARGE_BYTES = 256 << 10;

  // Handing over less than these would cost the core as much as the work itself.
  private static final int SMALL_PLAIN_BYTES = 32 << 10;
  private static final int SMALL_PACKED_BYTES = 12 << 10;

  /** With more than this waiting to be expanded, a connection that adds to it is not read. */
  private static final int MAX_BACKLOG_BYTES = 8 << 20;

  private static final long SAMPLE_NANOS = Duration.ofMillis(50).toNanos();

  /** Being relieved makes the core less busy, which must not bring the work straight back. */
  private static final long RELIEF_NANOS = Duration.ofSeconds(1).toNanos();

  /** Work on a message that has arrived. If it throws, the message's connection is closed. */
  interface Unpacking {
    void run() throws IOException;
  }

  private final PeerLoop core;
  private final Executor helper;
  private final AtomicLong backlogBytes = new AtomicLong();

  // The core thread's.
  private long sampledNanos = System.nanoTime();
  private long sampledProcessorNanos;
  private long relievedUntilNanos = sampledNanos;

  Packer(PeerLoop core, Executor helper) {
    this.core = core;
    this.helper = helper;
  }

  /** Runs work that compresses so many bytes and sends them, now or on the other thread. */
  void pack(long bytes, Runnable work) {
    if (core.eventLoop().inEventLoop() && staysOnCore(bytes, SMALL_PLAIN_BYTES)) {
      work.run();
    } else {
      helper.execute(work);
    }
  }

  /** Runs work that expands so many bytes from a connection, now or on the other thread. */
  void unpack(Connection from, int bytes, Unpacking work) throws IOException {
    // A commit waits for entries, and expanding them is a tenth of a follower's work on them.
    if (staysOnCore(bytes, from.lane() == Lane.BULK ? LARGE_BYTES : SMALL_PACKED_BYTES)) {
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

  private boolean staysOnCore(long bytes, int smallBytes) {
    return bytes < smallBytes || (bytes < LARGE_BYTES && !coreIsBusy());
  }

  private boolean coreIsBusy() {
    long nowNanos = System.nanoTime();
    if (nowNanos - sampledNanos >= SAMPLE_NANOS) {
      long processorNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      if (2 * (processorNanos - sampledProcessorNanos) > nowNanos - sampledNanos) {
        relievedUntilNanos = nowNanos + RELIEF_NANOS;
      }
      sampledNanos = nowNanos;
      sampledProcessorNanos = processorNanos;
    }
    return relievedUntilNanos - nowNanos > 0;
  }
}
