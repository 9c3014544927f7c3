package io.tidemark.server.peer;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * What Linux says of a connection's sending side. Netty's own view of it lacks the bytes that are
 * not sent yet, and the pace at which they will be.
 *
 * @param usedBytes those that are not acknowledged, whether or not they were sent
 * @param isHeldUp whether more bytes would wait, for a lost packet or for their turn in BBR's pace
 */
record TcpState(int packetBytes, long windowBytes, long usedBytes, boolean isHeldUp) {
  static final int INFO_BYTES = 148;

  // Offsets in struct tcp_info. A kernel that lacks the last fields leaves them zero.
  static final int CA_STATE = 1;
  static final int SND_MSS = 16;
  static final int UNACKED = 24;
  static final int SACKED = 28;
  static final int SND_CWND = 80;
  static final int PACING_RATE = 104;
  static final int NOTSENT_BYTES = 144;

  private static final int IPPROTO_TCP = 6;
  private static final int TCP_INFO = 11;
  private static final RawUnixChannelOption INFO =
      new RawUnixChannelOption("TCP_INFO", IPPROTO_TCP, TCP_INFO, INFO_BYTES);

  /** Linux's {@code TCP_CA_Recovery}. The only later state follows a timeout. */
  private static final int RECOVERY = 3;

  /** Pacing spreads any large message over about half of this. */
  private static final long LONGEST_PACING_MILLIS = 2;

  /** Some sandboxes do not tell, and then only the queues decide. */
  private static final TcpState UNTOLD = new TcpState(1448, 256 << 10, 0, false);

  static TcpState of(Channel channel) {
    try {
      return of(channel.config().getOption(INFO).order(ByteOrder.nativeOrder()));
    } catch (ChannelException _) {
      return UNTOLD;
    }
  }

  static TcpState of(ByteBuffer info) {
    int packetBytes = Math.max(1, info.getInt(SND_MSS));
    long unsentBytes = info.getInt(NOTSENT_BYTES);
    long bytesPerSecond = info.getLong(PACING_RATE);
    boolean isMending = info.get(CA_STATE) >= RECOVERY || info.getInt(SACKED) > 0;
    boolean isQueued =
        bytesPerSecond > 0 && 1000 * unsentBytes / bytesPerSecond >= LONGEST_PACING_MILLIS;
    return new TcpState(
        packetBytes,
        Math.max(1, (long) info.getInt(SND_CWND) * packetBytes),
        (long) info.getInt(UNACKED) * packetBytes + unsentBytes,
        isMending || isQueued);
  }
}
