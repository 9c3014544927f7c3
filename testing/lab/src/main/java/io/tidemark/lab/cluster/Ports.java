package io.tidemark.lab.cluster;

import io.tidemark.server.config.Address;
import java.io.IOException;
import java.net.BindException;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Free loopback ports for processes that are yet to start. */
public final class Ports {
  /**
   * Below the ports of outgoing connections, so none takes a dead node's port before it returns.
   */
  private static final int FIRST = 20_000;

  private static final int LAST = 32_000;

  private static final int BLOCK = 100;

  /** A block's first port stays bound while this JVM lives, which keeps other JVMs out of it. */
  private static final List<ServerSocket> CLAIMS = new ArrayList<>();

  private static int next;
  private static int end;

  private Ports() {}

  /** The first of {@code count} free ports in a row, which no other caller is given. */
  public static synchronized int find(int count) throws IOException {
    for (int attempt = 0; attempt < 1000; attempt++) {
      if (next + count > end) {
        claimBlock();
      } else {
        next += count;
        if (areFree(next - count, count)) {
          return next - count;
        }
      }
    }
    throw new IOException("found no " + count + " free ports in a row");
  }

  static boolean areFree(int first, int count) {
    return IntStream.range(first, first + count).allMatch(Ports::isFree);
  }

  private static void claimBlock() throws IOException {
    int first = BLOCK * ThreadLocalRandom.current().nextInt(FIRST / BLOCK, LAST / BLOCK);
    var claim = new ServerSocket();
    try {
      claim.bind(Address.loopback(first).resolve());
      CLAIMS.add(claim);
      next = first + 1;
      end = first + BLOCK;
    } catch (BindException taken) {
      claim.close();
    }
  }

  private static boolean isFree(int port) {
    try (var socket = new ServerSocket()) {
      socket.bind(Address.loopback(port).resolve());
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
