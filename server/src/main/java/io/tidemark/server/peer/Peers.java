package io.tidemark.server.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.toUnmodifiableSet;

import com.google.common.collect.Sets;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.netty.channel.Channel;
import io.netty.channel.IoEventLoop;
import io.tidemark.consensus.message.Message;
import io.tidemark.log.Compression;
import io.tidemark.log.Membership;
import io.tidemark.log.NodeId;
import io.tidemark.server.config.Address;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.identity.Identity;
import io.tidemark.server.identity.NodeTls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's links to the other members. Each topic is opened once, by the part of the node that
 * serves it. Receivers are called on their lane's thread or the {@link Packer}'s, and must not
 * block.
 */
public final class Peers implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Peers.class);
  private static final int MAX_HANDSHAKES = 512;

  private static final long REFUSAL_LOG_GAP_NANOS = Duration.ofSeconds(10).toNanos();

  private final Sockets sockets = new Sockets();
  private final Packer packer = new Packer(sockets.core(), sockets.newLoop("packer"));
  private final Map<String, Link> links = new ConcurrentHashMap<>();
  private final Map<Lane, OpenLane> lanes = new EnumMap<>(Lane.class);
  private final Set<NodeId> unlistedCallers = ConcurrentHashMap.newKeySet();
  private final NodeConfig config;
  private final NodeTls tls;
  private final PeerAuthenticator authenticator;
  private volatile Set<NodeId> configured = Set.of();

  // The set-up thread's.
  private int handshakes;
  private long refusalLoggedNanos = System.nanoTime() - REFUSAL_LOG_GAP_NANOS;

  /**
   * Listens on the configured peer address.
   *
   * @param revoked asked at each handshake, and each second about every connected peer. It is
   *     called on the set-up thread, so it must be quick
   */
  public Peers(NodeConfig config, NodeTls tls, Predicate<Identity> revoked) throws IOException {
    this(config, tls, revoked, ProtocolVersions.SPOKEN);
  }

  Peers(NodeConfig config, NodeTls tls, Predicate<Identity> revoked, ProtocolVersions versions)
      throws IOException {
    this.config = config;
    this.tls = tls;
    for (Lane lane : Lane.values()) {
      IoEventLoop loop = lane == Lane.CALLS ? sockets.newLoop("calls") : loop().eventLoop();
      lanes.put(lane, new OpenLane(lane, loop));
    }
    for (Topic topic : Topic.values()) {
      if (topic.lane() == Lane.CALLS) {
        lane(Lane.CALLS).serve(topic, (from, frame) -> Calls.refuse(from, topic, frame));
      }
    }
    this.authenticator =
        new PeerAuthenticator(tls, revoked, versions, config.incarnation(), lanes.values());
    takeUp(config);
    try {
      sockets.listen(config.listen().peer(), this::accept);
    } catch (IOException e) {
      sockets.close();
      throw e;
    }
    long tickMillis = Link.TICK.toMillis();
    var _ = sockets.setUpLoop().scheduleWithFixedDelay(this::tick, 0, tickMillis, MILLISECONDS);
  }

  /** The thread that owns every lane but {@link Lane#CALLS}. */
  public PeerLoop loop() {
    return sockets.core();
  }

  /** Opens the topics of consensus. */
  public ConsensusLanes openConsensus(Consumer<Message> receiver) {
    return new ConsensusLanes(this, config.name(), receiver);
  }

  /** Opens a topic for messages that have no reply. The receiver is told which peer sent each. */
  public <M extends MessageLite> Messages<M> open(
      Topic topic, Parser<M> parser, BiConsumer<String, M> receiver) {
    if (topic.lane() == Lane.FORWARD) {
      return openForward(topic, parser, receiver);
    }
    lane(topic.lane())
        .serve(
            topic,
            (connection, frame) ->
                receiver.accept(connection.peer(), PeerFrames.parse(parser, frame)));
    return (peer, message) -> send(peer, topic.lane(), PeerFrames.of(topic, message));
  }

  private <M extends MessageLite> Messages<M> openForward(
      Topic topic, Parser<M> parser, BiConsumer<String, M> receiver) {
    lane(Lane.FORWARD)
        .serve(
            topic,
            (connection, frame) -> {
              Link link = links.get(connection.peer());
              if (link != null && link.redundancy().receive(connection, frame)) {
                packer.unpack(
                    connection,
                    Compression.isPlain(frame) ? 0 : frame.remaining(),
                    () -> {
                      ByteBuffer message =
                          Compression.unpack(frame, Lane.FORWARD.maxMessageBytes());
                      receiver.accept(connection.peer(), PeerFrames.parse(parser, message));
                    });
              }
            });
    return (peer, message) -> {
      Link link = links.get(peer);
      if (link != null) {
        link.forward(topic, message);
      }
    };
  }

  /** Opens a topic for requests with one reply each, in both directions. */
  public Calls openCalls(Topic topic, Calls.Server server) {
    var calls = new Calls(this, topic, server);
    lane(topic.lane()).serve(topic, calls.handler());
    return calls;
  }

  public Introductions introductions() {
    return authenticator.introductions();
  }

  /** Takes up changed addresses, links to new members, and drops those that have left. */
  public void reconfigure(NodeConfig changed) {
    sockets.setUpLoop().execute(() -> takeUp(changed));
  }

  public Dismissals dismissals() {
    return authenticator.dismissals();
  }

  /** Tells whichever node is at an address that this cluster has replaced the earlier ones. */
  public void dismiss(Address address) {
    var request =
        authenticator.greeting(Lane.CONTROL.name(), 0).toBuilder()
            .setRefusal("it has only come to greet")
            .setTookOver(true)
            .build();
    var _ =
        sockets
            .connect(address)
            .thenCompose(
                channel ->
                    Handshake.begin(channel, tls.toPeers(), authenticator, request, (_, _) -> {}))
            .thenAccept(Connection::close);
  }

  /** Whether a message to {@code peer} on this lane would be sent now. */
  public boolean isConnected(String peer, Lane lane) {
    return !connections(peer, lane).isEmpty();
  }

  /**
   * The machines in good standing that called or answered, though the configuration lacked them.
   * The set is live and thread-safe, and the caller may change it.
   */
  public Set<NodeId> unlistedCallers() {
    return unlistedCallers;
  }

  /** Those, and the machines that the configuration lists now. */
  public Set<NodeId> knownMachines() {
    return Sets.union(configured, unlistedCallers());
  }

  public Traffic traffic(Lane lane) {
    return lane(lane).traffic();
  }

  /** All bytes sent to peers, on all lanes. */
  public long sentBytes() {
    return lanes.values().stream().map(OpenLane::traffic).mapToLong(Traffic::sentBytes).sum();
  }

  Packer packer() {
    return packer;
  }

  OpenLane lane(Lane lane) {
    return Objects.requireNonNull(lanes.get(lane));
  }

  /** Sends the frame, or drops it if the link is down or full. */
  void send(String peer, Lane lane, byte[] frame) {
    Connection connection = pick(peer, lane, frame.length);
    if (connection != null) {
      connection.send(frame);
    }
  }

  @Nullable Connection pick(String peer, Lane lane, int bytes) {
    Link link = links.get(peer);
    return link == null ? null : link.pick(lane, bytes);
  }

  List<Connection> connections(String peer, Lane lane) {
    Link link = links.get(peer);
    return link == null ? List.of() : link.connections(lane);
  }

  private void takeUp(NodeConfig changed) {
    configured =
        changed.members().stream().map(NodeConfig.Member::machine).collect(toUnmodifiableSet());
    Set<String> left = new HashSet<>(links.keySet());
    for (NodeConfig.Member peer : changed.peers()) {
      left.remove(peer.name());
      links
          .computeIfAbsent(
              peer.name(),
              name -> new Link(config.self(), peer, sockets, tls, authenticator, this::meet))
          .moveTo(peer.peer());
    }
    left.forEach(name -> Objects.requireNonNull(links.remove(name)).close());
  }

  private void tick() {
    for (Link link : links.values()) {
      try {
        link.tick();
      } catch (RuntimeException e) {
        // An exception would end the schedule, and with it all reconnecting.
        LOG.error("Failed to look after a link", e);
      }
    }
  }

  private void accept(Channel channel) {
    if (handshakes >= MAX_HANDSHAKES) {
      var _ = channel.close();
      return;
    }
    handshakes++;
    String from = ((InetSocketAddress) channel.remoteAddress()).getHostString();
    var _ =
        Handshake.begin(channel, tls.forPeers(), authenticator, null, this::requireMember)
            .whenCompleteAsync(
                (connection, failure) -> {
                  handshakes--;
                  if (failure != null) {
                    refused(from, failure);
                  } else if (links.containsKey(connection.peer())) {
                    Objects.requireNonNull(links.get(connection.peer())).accept(connection);
                  } else {
                    connection.close();
                  }
                },
                sockets.setUpLoop());
  }

  /**
   * Remembers a machine that has proved its name, unless it or a later one of that name is listed.
   */
  private void meet(NodeId peer) {
    boolean listed =
        configured.stream()
            .anyMatch(
                node -> node.name().equals(peer.name()) && node.generation() >= peer.generation());
    if (!listed && unlistedCallers.size() < Membership.MAX_MEMBERS) {
      unlistedCallers.add(peer);
    }
  }

  private void requireMember(NodeId peer, long process) throws ProtocolException {
    meet(peer);
    Link link = links.get(peer.name());
    if (link == null) {
      throw new ProtocolException(
          "the configuration of %s does not list %s".formatted(config.name(), peer.name()));
    }
    link.requireOriginal(process);
  }

  private void refused(String from, Throwable failure) {
    Link link =
        failure instanceof Handshake.RefusedException refusal
            ? links.get(refusal.peer.principal().name())
            : null;
    if (link != null) {
      link.refused(from, String.valueOf(failure.getMessage()));
    } else if (System.nanoTime() - refusalLoggedNanos >= REFUSAL_LOG_GAP_NANOS) {
      refusalLoggedNanos = System.nanoTime();
      LOG.warn("Refused a peer connection from {}: {}", from, failure.toString());
    }
  }

  @Override
  public void close() {
    sockets.close();
  }
}
