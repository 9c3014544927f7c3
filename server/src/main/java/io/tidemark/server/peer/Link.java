package io.tidemark.server.peer;

import static java.util.Objects.requireNonNull;

import io.tidemark.server.config.Address;
import io.tidemark.server.identity.NodeTls;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All connections with one peer. The set-up thread ticks it, and any thread may {@link #pick}.
 *
 * <p>Time is counted in ticks that ran, so a pause of this process is not taken for the peer's
 * silence. When the control connection stops answering, everything is closed and dialled afresh:
 * after a partition, TCP's back-off could otherwise keep a healed link silent for minutes.
 */
final class Link {
  static final Duration TICK = Duration.ofMillis(50);

  private static final Logger LOG = LoggerFactory.getLogger(Link.class);
  private static final int TICKS_PER_PING = 4;
  private static final int TICKS_UNTIL_DEAD = 30;
  private static final int TICKS_PER_CERTIFICATE_CHECK = 20;
  private static final int MAX_TICKS_BETWEEN_DIALS = 4;

  private final String peer;
  private final Sockets sockets;
  private final NodeTls tls;
  private final Doorman doorman;
  private final Map<Lane, List<Stream>> streams = new EnumMap<>(Lane.class);
  private final Map<Greeting, Connection> accepted = new HashMap<>();

  private Address address;
  private long ticks;
  private int silentTicks;
  private String lastReport = "";

  private final Map<Lane, AtomicInteger> turns = new EnumMap<>(Lane.class);

  /** One connection that this node keeps dialled. */
  private static final class Stream {
    final Greeting greeting;
    volatile @Nullable Connection connection;
    boolean dialling;
    int failures;
    long nextDialTick;

    Stream(Lane lane, int index) {
      greeting = new Greeting(lane, index);
    }

    @Nullable Connection ifOpen() {
      Connection current = connection;
      return current != null && current.isOpen() ? current : null;
    }
  }

  Link(String peer, Address address, Sockets sockets, NodeTls tls, Doorman doorman) {
    this.peer = peer;
    this.address = address;
    this.sockets = sockets;
    this.tls = tls;
    this.doorman = doorman;
    for (Lane lane : Lane.values()) {
      turns.put(lane, new AtomicInteger());
      streams.put(
          lane, IntStream.range(0, lane.streams()).mapToObj(i -> new Stream(lane, i)).toList());
    }
  }

  /** The lane's open connection with the shortest queue, taking equal ones in turn. */
  @Nullable Connection pick(Lane lane) {
    return Connection.leastQueued(
        connections(lane), requireNonNull(turns.get(lane)).getAndIncrement());
  }

  /** The lane's open connections. */
  List<Connection> connections(Lane lane) {
    List<Connection> open = new ArrayList<>(lane.streams());
    for (Stream stream : streams.getOrDefault(lane, List.of())) {
      Connection connection = stream.ifOpen();
      if (connection != null) {
        open.add(connection);
      }
    }
    return open;
  }

  void tick() {
    ticks++;
    Connection control = pick(Lane.CONTROL);
    if (control != null) {
      watch(control);
    }
    if (ticks % TICKS_PER_CERTIFICATE_CHECK == 0) {
      closeIfRevoked();
    }
    streams.forEach(
        (lane, ofLane) -> {
          // While the peer is away, one dial at a time is enough to notice its return.
          if (doorman.isOpen(lane) && (control != null || lane == Lane.CONTROL)) {
            ofLane.forEach(this::dialIfDue);
          }
        });
  }

  private void watch(Connection control) {
    silentTicks = control.takeHeard() ? 0 : silentTicks + 1;
    if (silentTicks >= TICKS_UNTIL_DEAD) {
      report("it stopped answering");
      dialled().forEach(Connection::close);
    } else if (ticks % TICKS_PER_PING == 0) {
      control.ping();
    }
  }

  private void closeIfRevoked() {
    Map<String, Boolean> standing = new HashMap<>();
    for (var connections : List.of(dialled(), accepted.values())) {
      for (Connection connection : connections) {
        var identity = connection.identity();
        if (!standing.computeIfAbsent(identity.serial(), _ -> doorman.isInGoodStanding(identity))) {
          connection.close();
        }
      }
    }
  }

  private List<Connection> dialled() {
    return streams.keySet().stream().flatMap(lane -> connections(lane).stream()).toList();
  }

  /** Takes a connection that the peer dialled. The one that it replaces is dead on that side. */
  void accept(Handshake.Established established) {
    Connection replaced = accepted.put(established.greeting(), established.connection());
    if (replaced != null) {
      replaced.close();
    }
  }

  void moveTo(Address newAddress) {
    if (!newAddress.equals(address)) {
      address = newAddress;
      report("its address has changed");
      dialled().forEach(Connection::close);
    }
  }

  private void dialIfDue(Stream stream) {
    if (stream.dialling || stream.ifOpen() != null || ticks < stream.nextDialTick) {
      return;
    }
    stream.dialling = true;
    Address target = address;
    var _ =
        sockets
            .connect(target)
            .thenCompose(
                channel -> Handshake.begin(channel, tls.toPeers(), doorman, stream.greeting))
            .thenApply(established -> requirePeer(established.connection()))
            .whenCompleteAsync(
                (connection, failure) -> {
                  stream.dialling = false;
                  if (failure != null) {
                    failed(stream, failure.getCause() == null ? failure : failure.getCause());
                  } else if (target.equals(address)) {
                    connected(stream, connection);
                  } else {
                    connection.close();
                  }
                },
                sockets.setUpLoop());
  }

  private Connection requirePeer(Connection connection) {
    if (!connection.peer().equals(peer)) {
      connection.close();
      throw new CompletionException(
          new IOException("node " + connection.peer() + " answers there"));
    }
    return connection;
  }

  private void connected(Stream stream, Connection connection) {
    stream.connection = connection;
    stream.failures = 0;
    if (stream.greeting.lane() == Lane.CONTROL) {
      LOG.info("Connected to {} at {}", peer, address);
      lastReport = "";
      // The peer may have restarted unseen, so connections from before cannot be trusted to work.
      dialled().stream().filter(other -> !other.equals(connection)).forEach(Connection::close);
    }
  }

  private void failed(Stream stream, Throwable cause) {
    stream.failures = Math.min(stream.failures + 1, MAX_TICKS_BETWEEN_DIALS);
    stream.nextDialTick = ticks + stream.failures;
    if (stream.greeting.lane() == Lane.CONTROL) {
      report(cause.getMessage() == null ? cause.getClass().getSimpleName() : cause.getMessage());
    }
  }

  private void report(String problem) {
    if (!problem.equals(lastReport)) {
      lastReport = problem;
      LOG.warn("No link to {} at {}: {}", peer, address, problem);
    }
  }
}
