package io.tidemark.server.front.request;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Optional;
import java.util.stream.Stream;

/** Asks Linux which user of this machine has opened a connection to the node. */
final class LocalSockets {
  private static final Path SELF = Path.of("/proc/self");
  private static final int ROOT = 0;

  // The columns of the kernel's tables.
  private static final int OWN_END = 1;
  private static final int OTHER_END = 2;
  private static final int USER = 7;
  private static final int INODE = 9;

  private LocalSockets() {}

  /** Whether root or the node's own user has opened it. Both can read the data folder anyway. */
  static boolean isOwners(InetSocketAddress from, InetSocketAddress to) {
    return Caller.staysOnOneMachine(from.getAddress(), to.getAddress())
        && Stream.of("net/tcp6", "net/tcp")
            .map(SELF::resolve)
            .filter(Files::exists)
            .anyMatch(table -> isOwners(table, from, to));
  }

  private static boolean isOwners(Path table, InetSocketAddress from, InetSocketAddress to) {
    try (Stream<String> lines = Files.lines(table)) {
      Object own = Files.getAttribute(SELF, "unix:uid");
      return userOf(lines, from, to).filter(user -> user == ROOT || user.equals(own)).isPresent();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A socket that its process has closed has no inode, and is listed as root's. */
  static Optional<Integer> userOf(
      Stream<String> table, InetSocketAddress from, InetSocketAddress to) {
    return table
        .skip(1)
        .map(Splitter.on(' ').omitEmptyStrings()::splitToList)
        .filter(row -> endOf(row.get(OWN_END)).equals(from) && endOf(row.get(OTHER_END)).equals(to))
        .filter(row -> !row.get(INODE).equals("0"))
        .map(row -> Integer.parseUnsignedInt(row.get(USER)))
        .findFirst();
  }

  /** The address is printed as words of 32 bits, each in the machine's byte order. */
  private static InetSocketAddress endOf(String text) {
    int colon = text.indexOf(':');
    var address = ByteBuffer.allocate(colon / 2).order(ByteOrder.nativeOrder());
    for (int at = 0; at < colon; at += 8) {
      address.putInt(HexFormat.fromHexDigits(text, at, at + 8));
    }
    try {
      return new InetSocketAddress(
          InetAddress.getByAddress(address.array()),
          HexFormat.fromHexDigits(text, colon + 1, text.length()));
    } catch (UnknownHostException e) {
      throw new UncheckedIOException(e);
    }
  }
}
