package io.tidemark.server.peer;

import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;

/**
 * What TCP would let one connection send now. Its congestion window shrinks after a loss, and BBR
 * cuts it to four packets for 200 ms every ten seconds. A message that does not fit waits for
 * acknowledgements, which on a long link costs as much as losing it.
 *
 * <p>Asking the kernel takes a system call. So the room that it reports is used up before it is
 * asked again, unless the report has grown old. One thread at a time may use this.
 */
final class SendWindow {
  /** Linux's {@code TCP_CA_Recovery}. The only later state follows a timeout. */
  private static final int RECOVERY = 3;

  /** The kernel itself learns of a loss only after a round trip, which is about this long. */
  private static final long REPORT_LIFE_NANOS = 32_000_000;

  private final EpollSocketChannel channel;
  private volatile int packetBytes = 1448;
  private long windowBytes = 1;

  /** What the kernel called unacknowledged, and all that was sent since, in whole packets. */
  private long usedBytes;

  /** Whether a lost packet holds up all that follows it. */
  private boolean mending;

  private long askedNanos;

  SendWindow(EpollSocketChannel channel) {
    this.channel = channel;
  }

  /** About how many round trips it takes until so many more bytes have left. Up to 1 is at once. */
  double load(long moreBytes) {
    long nowNanos = System.nanoTime();
    if (mending
        || usedBytes + moreBytes > windowBytes
        || nowNanos - askedNanos > REPORT_LIFE_NANOS) {
      askedNanos = nowNanos;
      askKernel();
    }
    return (double) (usedBytes + moreBytes) / windowBytes + (mending ? 1 : 0);
  }

  void spend(long bytes) {
    usedBytes += Math.ceilDiv(bytes, packetBytes) * packetBytes;
  }

  /** Any thread may ask. */
  int packetBytes() {
    return packetBytes;
  }

  private void askKernel() {
    try {
      EpollTcpInfo tcp = channel.tcpInfo();
      packetBytes = (int) Math.max(1, tcp.sndMss());
      windowBytes = Math.max(1, tcp.sndCwnd() * tcp.sndMss());
      usedBytes = tcp.unacked() * tcp.sndMss();
      mending = tcp.caState() >= RECOVERY || tcp.sacked() > 0;
    } catch (ChannelException _) {
      // Some sandboxes do not tell, and then only the queues decide.
      windowBytes = 256 << 10;
      usedBytes = 0;
    }
  }
}
