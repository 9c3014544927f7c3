package io.tidemark.server.peer;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;

/**
 * What TCP would let one connection send now. Its congestion window shrinks after a loss, and BBR
 * cuts it to four packets for 200 ms every ten seconds. A message that does not fit waits for
 * acknowledgements, which on a long link costs as much as losing it.
 *
 * @param bytes the congestion window
 * @param usedBytes what is sent and not acknowledged
 * @param mending whether a lost packet holds up all that follows it
 */
record SendWindow(long bytes, long usedBytes, boolean mending) {
  /** Stands in where the kernel cannot be asked, so that only the queues decide. */
  private static final SendWindow UNKNOWN = new SendWindow(256 << 10, 0, false);

  /** Linux's {@code TCP_CA_Recovery}. The only later state follows a timeout. */
  private static final int RECOVERY = 3;

  /** Any thread may ask. It takes one system call. */
  static SendWindow of(Channel channel) {
    if (!(channel instanceof EpollSocketChannel socket)) {
      return UNKNOWN;
    }
    try {
      EpollTcpInfo tcp = socket.tcpInfo();
      return new SendWindow(
          Math.max(1, tcp.sndCwnd() * tcp.sndMss()),
          tcp.unacked() * tcp.sndMss(),
          tcp.caState() >= RECOVERY || tcp.sacked() > 0);
    } catch (ChannelException _) {
      return UNKNOWN; // It has just been closed.
    }
  }

  /** About how many round trips it takes until so many more bytes have left. Up to 1 is at once. */
  double load(long moreBytes) {
    return (double) (usedBytes + moreBytes) / bytes + (mending ? 1 : 0);
  }
}
