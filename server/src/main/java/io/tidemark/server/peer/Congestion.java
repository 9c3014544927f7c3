package io.tidemark.server.peer;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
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
 * drains slowly. Reno, which any user may choose by default, sends a burst at once. But its window
 * shrinks at each lost packet, until a long link carries little. So each lane between regions has
 * some <em>spare</em> streams that are left to BBR, and take what does not fit into the others'
 * windows.
 */
final class Congestion {
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_CONGESTION = 13;
  private static final int NAME_BYTES = 16;
  private static final RawUnixChannelOption OPTION =
      new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, TCP_CONGESTION, NAME_BYTES);
  private static final String SYSTEM = setting("tcp_congestion_control");
  private static final boolean PREFERS_RENO =
      prefersReno(SYSTEM, setting("tcp_allowed_congestion_control"));

  private Congestion() {}

  /** Sets Reno on a socket that is not connected yet: once BBR has run, the socket stays paced. */
  static void begin(BiConsumer<RawUnixChannelOption, ByteBuffer> socket) {
    if (PREFERS_RENO) {
      socket.accept(OPTION, name("reno"));
    }
  }

  /** Goes back to the system's choice. */
  static void leaveToSystem(Channel channel) {
    if (PREFERS_RENO) {
      try {
        channel.config().setOption(OPTION, name(SYSTEM));
      } catch (ChannelException _) {
        // It has just been closed.
      }
    }
  }

  /**
   * Netty closes a socket whose option is refused, so Reno is asked for only where it is allowed.
   *
   * @param allowed empty where the kernel does not show the list, as in some containers
   */
  static boolean prefersReno(String system, String allowed) {
    return system.startsWith("bbr") && (allowed.isEmpty() || allowed.contains("reno"));
  }

  private static ByteBuffer name(String name) {
    return ByteBuffer.allocate(NAME_BYTES).put(0, name.getBytes(US_ASCII));
  }

  private static String setting(String name) {
    try {
      return Files.readString(Path.of("/proc/sys/net/ipv4", name)).strip();
    } catch (IOException _) {
      return "";
    }
  }
}
