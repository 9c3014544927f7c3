package io.tidemark.server.front.grpc;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.unix.IntegerUnixChannelOption;

/**
 * Has the kernel spread an auditor's pages over time, while the cluster is busy with writes. A page
 * of 2 MiB that leaves at the full speed of the interface fills the queues that the log's entries
 * pass through too. The limit is twice what the auditor has lately taken, so it follows a fast one
 * up within a second (journal/cold-audits.md). Belongs to the connection's loop.
 */
final class AuditPacing {
  static final int UNLIMITED = -1;

  private static final ChannelOption<Integer> SO_MAX_PACING_RATE =
      new IntegerUnixChannelOption("SO_MAX_PACING_RATE", 1, 47);

  private static final int PAGE_BYTES = 64 << 10;
  private static final int LEAST_BYTES_PER_SECOND = 32_000_000;
  private static final double MEMORY_SECONDS = 0.25;
  private static final double BUSY_COMMITS_PER_SECOND = 2000;

  private double bytesPerSecond;
  private double commitsPerSecond;
  private long lastNanos;
  private long lastSeqno;

  AuditPacing(long committedSeqno, long nowNanos) {
    lastSeqno = committedSeqno;
    lastNanos = nowNanos;
  }

  /** Call it before a message is sent. Without Linux's own transport it has no effect. */
  void beforeSending(Channel connection, long bytes, long committedSeqno) {
    if (bytes >= PAGE_BYTES && connection.isActive()) {
      int limit = limitFor(bytes, committedSeqno, System.nanoTime());
      var _ = connection.config().setOption(SO_MAX_PACING_RATE, limit);
    }
  }

  /** Counts a page, and returns the bytes a second at which it may leave, or {@link #UNLIMITED}. */
  int limitFor(long bytes, long committedSeqno, long nowNanos) {
    double seconds = Math.max(1, nowNanos - lastNanos) / 1e9;
    double kept = Math.exp(-seconds / MEMORY_SECONDS);
    bytesPerSecond = kept * bytesPerSecond + bytes / MEMORY_SECONDS;
    commitsPerSecond =
        kept * commitsPerSecond + (1 - kept) * (committedSeqno - lastSeqno) / seconds;
    lastNanos = nowNanos;
    lastSeqno = committedSeqno;
    return commitsPerSecond < BUSY_COMMITS_PER_SECOND
        ? UNLIMITED
        : Math.clamp(Math.round(2 * bytesPerSecond), LEAST_BYTES_PER_SECOND, Integer.MAX_VALUE);
  }
}
