package io.tidemark.server.peer;

import java.util.function.Supplier;

/**
 * What TCP would let one connection send now. Its congestion window shrinks after a loss, and BBR
 * cuts it to four packets for 200 ms every ten seconds. A message that does not fit waits for
 * acknowledgements, which on a long link costs as much as losing it.
 *
 * <p>Asking the kernel takes a system call, so small messages share a report. One thread at a time
 * may use this.
 */
final class SendWindow {
  /** The kernel itself learns of a loss only after a round trip, which is about this long. */
  private static final long REPORT_LIFE_NANOS = 32_000_000;

  /** The most that one report lets in. A stream that has slowed down must still drain it soon. */
  private static final long REPORT_LIFE_BYTES = 16 << 10;

  private final Supplier<TcpState> kernel;
  private volatile TcpState report = new TcpState(1448, 1, 0, false);
  private long askedNanos;
  private long bytesSince;

  /** What the kernel held, and all that was sent since, in whole packets. */
  private long usedBytes;

  SendWindow(Supplier<TcpState> kernel) {
    this.kernel = kernel;
  }

  /** About how many round trips it takes until so many more bytes have left. Up to 1 is at once. */
  double load(long moreBytes, long nowNanos) {
    if (report.isHeldUp()
        || usedBytes + moreBytes > report.windowBytes()
        || bytesSince + moreBytes > REPORT_LIFE_BYTES
        || nowNanos - askedNanos > REPORT_LIFE_NANOS) {
      report = kernel.get();
      askedNanos = nowNanos;
      bytesSince = 0;
      usedBytes = report.usedBytes();
    }
    return (double) (usedBytes + moreBytes) / report.windowBytes() + (report.isHeldUp() ? 1 : 0);
  }

  void spend(long bytes) {
    bytesSince += bytes;
    usedBytes += Math.ceilDiv(bytes, packetBytes()) * packetBytes();
  }

  /** Any thread may ask. */
  int packetBytes() {
    return report.packetBytes();
  }
}
