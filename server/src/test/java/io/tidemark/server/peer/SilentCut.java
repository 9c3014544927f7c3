package io.tidemark.server.peer;

import io.tidemark.server.config.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** A proxy whose present connections can be made to go silent for good, without being closed. */
final class SilentCut implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final Set<Socket> heardFrom = ConcurrentHashMap.newKeySet();
  private final Set<Socket> ended = ConcurrentHashMap.newKeySet();
  private volatile int cuts;

  SilentCut(Address target) throws IOException {
    Thread.startVirtualThread(() -> acceptAll(target));
  }

  Address address() {
    return Address.loopback(listener.getLocalPort());
  }

  synchronized void cut() {
    cuts++;
  }

  /** Starts a new count of {@link #idleEnds}. */
  void beginWatch() {
    heardFrom.clear();
  }

  /** How many ends of connections have sent nothing since the watch began. */
  int idleEnds() {
    return (int)
        sockets.stream().filter(end -> !ended.contains(end) && !heardFrom.contains(end)).count();
  }

  private void acceptAll(Address target) {
    try {
      while (true) {
        Socket near = listener.accept();
        Socket far = new Socket(target.host(), target.port());
        sockets.addAll(List.of(near, far));
        int born = cuts;
        Thread.startVirtualThread(() -> copy(near, far, born));
        Thread.startVirtualThread(() -> copy(far, near, born));
      }
    } catch (IOException e) {
      if (!listener.isClosed()) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private void copy(Socket from, Socket to, int born) {
    byte[] buffer = new byte[1 << 16];
    try {
      for (int read = 0; read >= 0 && cuts == born; read = from.getInputStream().read(buffer)) {
        heardFrom.add(from);
        to.getOutputStream().write(buffer, 0, read);
      }
    } catch (IOException closedByEitherEnd) {
      // Nothing more to copy.
    }
    ended.addAll(List.of(from, to));
  }

  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
