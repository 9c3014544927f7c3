package io.tidemark.server.peer;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.Channel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.unix.RawUnixChannelOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BiConsumer;

/**
 * Chooses TCP's congestion control where the system's is BBR.
 *
 * <p>BBR paces a stream at the rate that it has lately carried, so the backlog after any hiccup
 * drains slowly. Reno, which any user may choose, sends a burst at once. But its window shrinks at
 * each lost packet, so a long link with small packets is left to BBR.
 */
final class Congestion {
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_CONGESTION = 13;
  private static final int NAME_BYTES = 16;
  private static final RawUnixChannelOption OPTION =
      new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, NAME_BYTES);
  private static final String SYSTEM = systemDefault();

  /** Reno's mean window if one packet in 10,000 is lost. */
  private static final long WINDOW_PACKETS = 122;

  /** What one stream should be able to carry, in MB a second. */
  private static final long NEEDED_BYTES_PER_MICRO = 25;

  private Congestion() {}

  /** Sets Reno on a socket that is not connected yet: once BBR has run, the socket stays paced. */
  static void begin(BiConsumer<RawUnixChannelOption, ByteBuffer> socket) {
    if (isBbr()) {
      socket.accept(OPTION, name("reno"));
    }
  }

  /** Goes back to the system's choice if the link, now measured, is too long for Reno. */
  static void review(Channel channel) {
    if (isBbr() && channel instanceof EpollSocketChannel socket) {
      EpollTcpInfo link = socket.tcpInfo();
      if (!suitsReno(link.advmss(), link.rtt())) {
        socket.config().setOption(OPTION, name(SYSTEM));
      }
    }
  }

  static boolean suitsReno(long packetBytes, long roundTripMicros) {
    return WINDOW_PACKETS * packetBytes >= NEEDED_BYTES_PER_MICRO * roundTripMicros;
  }

  private static boolean isBbr() {
    return Epoll.isAvailable() && SYSTEM.startsWith("bbr");
  }

  private static ByteBuffer name(String name) {
    return ByteBuffer.allocate(NAME_BYTES).put(0, name.getBytes(US_ASCII));
  }

  private static String systemDefault() {
    try {
      return Files.readString(Path.of("/proc/sys/net/ipv4/tcp_congestion_control")).strip();
    } catch (IOException _) {
      return "";
    }
  }
}
