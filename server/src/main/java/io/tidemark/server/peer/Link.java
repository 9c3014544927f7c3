package io.tidemark.server.peer;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.MessageLite;
import io.tidemark.log.NodeId;
import io.tidemark.server.config.Address;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.identity.NodeTls;
import java.net.ProtocolException;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All connections with one peer. The set-up thread owns it, and any thread may {@link #pick}.
 *
 * <p>The first control stream is the <em>lead</em>, and stands for the whole link. Each side dials
 * its own. The process that answers on it is the peer, and any other with the same name is a copy.
 * The other streams are dialled by the node whose name sorts first, and carry both directions. They
 * are used only while the lead is up, and are all dropped with it: after a partition, TCP's
 * back-off could otherwise keep a healed link silent for minutes.
 *
 * <p>Time is counted in ticks that ran, so a pause of this process is not taken for the peer's
 * silence.
 */
final class Link {
  static final Duration TICK = Duration.ofMillis(50);

  private static final Logger LOG = LoggerFactory.getLogger(Link.class);
  private static final String CLOSED = "the connection was closed";
  private static final int LEAD_KEEP_ALIVE_TICKS = 4;
  private static final int LEAD_DEAD_TICKS = 30;
  private static final int KEEP_ALIVE_TICKS = 20;
  private static final int DEAD_TICKS = 100;
  private static final int TICKS_PER_CERTIFICATE_CHECK = 20;
  private static final int MAX_TICKS_BETWEEN_DIALS = 4;

  /** Compressing a message of so few packets costs both ends more than the packet that it saves. */
  private static final int MOST_PLAIN_PACKETS = 2;

  /** Between regions bandwidth counts too, however large the packets are. */
  private static final int MOST_PLAIN_FAR_BYTES = 8 << 10;

  private final String peer;
  private final Sockets sockets;
  private final NodeTls tls;
  private final PeerAuthenticator authenticator;
  private final Consumer<NodeId> onAnswer;
  private final Map<Lane, List<Stream>> streams = new EnumMap<>(Lane.class);
  private final Map<Lane, AtomicInteger> turns = new EnumMap<>(Lane.class);
  private final List<Stream> all = new ArrayList<>();
  private final Stream lead;
  private final boolean dials;
  private final boolean far;
  private final Redundancy redundancy = new Redundancy();
  private volatile boolean up;
  private @Nullable Connection theirLead;
  private Address address;
  private long ticks;
  private long drops;
  private String lastReport = "";
  private String lastRefusal = "";

  /** One of a lane's streams, and the connection that this node sends on. */
  private static final class Stream {
    final Lane lane;
    final int index;
    volatile @Nullable Connection connection;
    boolean dialling;
    int failures;
    long nextDialTick;

    Stream(Lane lane, int index) {
      this.lane = lane;
      this.index = index;
    }

    @Nullable Connection ifOpen() {
      Connection current = connection;
      return current != null && current.isOpen() ? current : null;
    }
  }

  Link(
      NodeConfig.Member self,
      NodeConfig.Member peer,
      Sockets sockets,
      NodeTls tls,
      PeerAuthenticator authenticator,
      Consumer<NodeId> onAnswer) {
    this.peer = peer.name();
    address = peer.peer();
    dials = self.name().compareTo(peer.name()) < 0;
    far = !self.region().equals(peer.region());
    this.sockets = sockets;
    this.tls = tls;
    this.authenticator = authenticator;
    this.onAnswer = onAnswer;
    for (Lane lane : Lane.values()) {
      turns.put(lane, new AtomicInteger());
      streams.put(
          lane, IntStream.range(0, lane.streams()).mapToObj(i -> new Stream(lane, i)).toList());
      all.addAll(streamsOf(lane));
    }
    lead = streamsOf(Lane.CONTROL).getFirst();
  }

  /** The lane's connection that a message of this size leaves soonest on. */
  @Nullable Connection pick(Lane lane, int bytes) {
    return pick(lane, bytes, null);
  }

  /**
   * The first connection that can send so many bytes at once, or else the one that is done soonest.
   * Between regions the streams take turns, so that a lost packet holds up few messages, and the
   * spare ones come last. Inside a region TCP mends a loss before it matters. There one stream that
   * carries both directions, which the lead does not, takes the fewest packets.
   */
  private @Nullable Connection pick(Lane lane, int bytes, @Nullable Connection except) {
    // A call's reply comes back on its stream, and may be large however small the request is.
    boolean calls = lane == Lane.CALLS;
    int regular = calls ? lane.streams() : lane.streams() - lane.spareStreams();
    int first = far || calls ? requireNonNull(turns.get(lane)).getAndIncrement() : 1;
    List<Stream> listed = streamsOf(lane);
    Connection best = null;
    double least = Double.POSITIVE_INFINITY;
    for (int i = 0; i < listed.size() && least > 1 && up; i++) {
      Connection next = listed.get(i < regular ? Math.floorMod(first + i, regular) : i).ifOpen();
      double load = next == null || next.equals(except) ? least : next.load(bytes);
      if (load < least) {
        best = next;
        least = load;
      }
    }
    return best;
  }

  /** The lane's open connections. */
  List<Connection> connections(Lane lane) {
    return up
        ? streamsOf(lane).stream().map(Stream::ifOpen).filter(Objects::nonNull).toList()
        : List.of();
  }

  /** Sends a message on the {@link Lane#FORWARD} lane, or drops it if the link is down or full. */
  void forward(Topic topic, MessageLite message) {
    Connection first = pick(Lane.FORWARD, message.getSerializedSize());
    if (first == null) {
      return;
    }
    int plainBytes = MOST_PLAIN_PACKETS * first.packetBytes();
    byte[] frame =
        redundancy.frameOf(
            topic, message, far ? Math.min(plainBytes, MOST_PLAIN_FAR_BYTES) : plainBytes);
    first.send(frame);
    Connection second =
        far && redundancy.isTwiceWanted() ? pick(Lane.FORWARD, frame.length, first) : null;
    if (second != null) {
      second.send(frame);
    }
  }

  Redundancy redundancy() {
    return redundancy;
  }

  void tick() {
    ticks++;
    for (Stream stream : all) {
      watch(stream, stream.connection);
    }
    watch(lead, theirLead);
    if (up && lead.ifOpen() == null) {
      drop(CLOSED);
    }
    if (ticks % TICKS_PER_CERTIFICATE_CHECK == 0) {
      closeIfRevoked();
    }
    for (Stream stream : all) {
      if (stream.equals(lead) || (up && dials)) {
        dialIfDue(stream);
      }
    }
  }

  /** Refuses a process with the peer's name while another one answers at the peer's address. */
  void requireOriginal(long process) throws ProtocolException {
    Connection leading = lead.ifOpen();
    if (leading != null && leading.process() != process) {
      throw new ProtocolException(
          "another process answers as %s at %s. If this lasts, the refused one runs on a copy of that node's folder and must be stopped"
              .formatted(peer, address));
    }
  }

  /** Takes a connection that the peer dialled. The one that it replaces is dead on that side. */
  void accept(Connection connection) {
    Connection leading = lead.ifOpen();
    if (leading != null && leading.process() != connection.process()) {
      connection.close();
      return;
    }
    tune(connection);
    Stream stream = streamsOf(connection.lane()).get(connection.stream());
    Connection replaced = stream.equals(lead) ? theirLead : stream.connection;
    if (stream.equals(lead)) {
      theirLead = connection;
    } else {
      stream.connection = connection;
    }
    if (replaced != null) {
      replaced.close();
    }
  }

  /** Logs that a connection in the peer's name was refused, unless the last was refused alike. */
  void refused(String host, String reason) {
    if (!lastRefusal.equals(host + reason)) {
      lastRefusal = host + reason;
      LOG.warn("Refused {}, calling from {}: {}", peer, host, reason);
    }
  }

  void moveTo(Address newAddress) {
    if (!newAddress.equals(address)) {
      address = newAddress;
      drop("its address has changed");
    }
  }

  /** Closes everything. It is not ticked again. */
  void close() {
    drop("it is no longer a member");
    open().forEach(Connection::close);
  }

  private void tune(Connection connection) {
    Lane lane = connection.lane();
    if (far && connection.stream() >= lane.streams() - lane.spareStreams()) {
      connection.useSystemsCongestionControl();
    }
  }

  private List<Stream> streamsOf(Lane lane) {
    return requireNonNull(streams.get(lane));
  }

  /** Both ends keep every connection alive, so that no firewall forgets it and a dead one shows. */
  private void watch(Stream stream, @Nullable Connection connection) {
    if (connection == null || !connection.isOpen()) {
      return;
    }
    boolean leads = stream.equals(lead);
    if (connection.countSilence() >= (leads ? LEAD_DEAD_TICKS : DEAD_TICKS)) {
      if (leads && connection.isDialled()) {
        drop("it stopped answering");
      }
      connection.close();
    } else if (ticks % (leads ? LEAD_KEEP_ALIVE_TICKS : KEEP_ALIVE_TICKS) == 0) {
      connection.keepAlive();
    }
  }

  private void closeIfRevoked() {
    Map<String, Boolean> standing = new HashMap<>();
    for (Connection connection : open()) {
      var identity = connection.identity();
      if (!standing.computeIfAbsent(
          identity.serial(), _ -> authenticator.isInGoodStanding(identity))) {
        connection.close();
      }
    }
  }

  private List<Connection> open() {
    List<@Nullable Connection> known = new ArrayList<>();
    all.forEach(stream -> known.add(stream.connection));
    known.add(theirLead);
    return known.stream().filter(Objects::nonNull).filter(Connection::isOpen).toList();
  }

  /**
   * Gives up all that this node sends on, or is dialling. None can be picked by the time that the
   * first is closed, so a sender that hears of the loss does not run into the next one.
   */
  private void drop(String problem) {
    report(problem);
    up = false;
    drops++;
    all.forEach(Link::discard);
  }

  private static void discard(Stream stream) {
    Connection connection = stream.connection;
    stream.connection = null;
    if (connection != null) {
      connection.close();
    }
  }

  private void dialIfDue(Stream stream) {
    if (stream.dialling
        || stream.ifOpen() != null
        || (up && stream.equals(lead))
        || ticks < stream.nextDialTick) {
      return;
    }
    stream.dialling = true;
    long dropsBefore = drops;
    var request = authenticator.greeting(stream.lane.name(), stream.index);
    var _ =
        sockets
            .connect(address)
            .thenCompose(
                channel ->
                    Handshake.begin(
                        channel, tls.toPeers(), authenticator, request, this::requirePeer))
            .whenCompleteAsync(
                (connection, failure) -> {
                  stream.dialling = false;
                  if (failure != null) {
                    failed(stream, failure.getCause() == null ? failure : failure.getCause());
                  } else if (drops == dropsBefore) {
                    connected(stream, connection);
                  } else {
                    connection.close();
                  }
                },
                sockets.setUpLoop());
  }

  private void requirePeer(NodeId answering, long process) throws ProtocolException {
    onAnswer.accept(answering);
    if (!answering.name().equals(peer)) {
      throw new ProtocolException("node " + answering.name() + " answers there");
    }
    requireOriginal(process);
  }

  private void connected(Stream stream, Connection connection) {
    tune(connection);
    stream.connection = connection;
    stream.failures = 0;
    if (stream.equals(lead)) {
      LOG.info("Connected to {} at {}, with protocol {}", peer, address, connection.version());
      lastReport = "";
      lastRefusal = "";
      all.stream()
          .filter(s -> s.connection != null && s.connection.process() != connection.process())
          .forEach(Link::discard);
      if (theirLead != null && theirLead.process() != connection.process()) {
        theirLead.close();
      }
      up = true;
    }
  }

  private void failed(Stream stream, Throwable cause) {
    stream.failures = Math.min(stream.failures + 1, MAX_TICKS_BETWEEN_DIALS);
    stream.nextDialTick = ticks + stream.failures;
    if (stream.equals(lead)) {
      report(
          cause instanceof ClosedChannelException
              ? CLOSED
              : requireNonNullElse(cause.getMessage(), cause.toString()));
    }
  }

  private void report(String problem) {
    if (!problem.equals(lastReport)) {
      lastReport = problem;
      LOG.warn("No link to {} at {}: {}", peer, address, problem);
    }
  }
}
