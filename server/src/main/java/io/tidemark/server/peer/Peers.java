package io.tidemark.server.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.tidemark.consensus.message.Message;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.identity.Identity;
import io.tidemark.server.identity.NodeTls;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's links to the other members. Each lane is opened once, by the part of the node that
 * serves it. Links come up once {@link #openConsensus} has been called.
 */
public final class Peers implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Peers.class);
  private static final int MAX_HANDSHAKES = 512;

  private static final long REFUSAL_LOG_GAP_NANOS = Duration.ofSeconds(10).toNanos();

  private final Sockets sockets = new Sockets();
  private final Map<String, Link> links = new TreeMap<>();
  private final Map<Lane, Traffic> traffic = new EnumMap<>(Lane.class);
  private final NodeConfig config;
  private final NodeTls tls;
  private final Doorman doorman;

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
    this.config = config;
    this.tls = tls;
    this.doorman = new Doorman(tls, config, revoked);
    for (NodeConfig.Member peer : config.peers()) {
      links.put(peer.name(), new Link(peer.name(), peer.peer(), sockets, tls, doorman));
    }
    for (Lane lane : Lane.values()) {
      traffic.put(lane, new Traffic());
    }
    try {
      sockets.listen(config.listen().peer(), this::accept);
    } catch (IOException e) {
      sockets.close();
      throw e;
    }
    long tickMillis = Link.TICK.toMillis();
    var _ = sockets.setUpLoop().scheduleWithFixedDelay(this::tick, 0, tickMillis, MILLISECONDS);
  }

  /** Opens the lanes of consensus. The receiver is called on several threads. */
  public ConsensusLanes openConsensus(Consumer<Message> receiver) {
    EventLoop bulkLoop = newLoop(Lane.BULK);
    var bulk = new BulkLane(this, config, receiver);
    open(Lane.BULK, bulk, bulkLoop);
    EventLoop controlLoop = newLoop(Lane.CONTROL);
    open(Lane.ACK, ConsensusLanes.controlHandler(receiver.andThen(bulk::overhear)), controlLoop);
    open(Lane.CONTROL, ConsensusLanes.controlHandler(receiver), controlLoop);
    return new ConsensusLanes(this, bulk, bulkLoop);
  }

  /** Opens {@link Lane#FORWARD} or {@link Lane#QUESTION} for messages in both directions. */
  public Exchange openExchange(Lane lane, Exchange.Handler handler) {
    var exchange = new Exchange(this, lane);
    open(lane, exchange.dispatchingTo(handler), newLoop(lane));
    return exchange;
  }

  /** Opens a lane, such as {@link Lane#TRANSFER}, for calls in both directions. */
  public Calls openCalls(Lane lane, Calls.Server server) {
    EventLoop loop = newLoop(lane);
    var calls = new Calls(this, lane, loop, server);
    open(lane, calls.handler(), loop);
    return calls;
  }

  /** Takes up changed peer addresses. The names of the members cannot change. */
  public void reconfigure(NodeConfig changed) {
    for (NodeConfig.Member peer : changed.peers()) {
      Link link = links.get(peer.name());
      if (link != null) {
        sockets.setUpLoop().execute(() -> link.moveTo(peer.peer()));
      }
    }
  }

  /** Whether a message to {@code peer} on this lane would be sent now. */
  public boolean isConnected(String peer, Lane lane) {
    return !connections(peer, lane).isEmpty();
  }

  public Traffic traffic(Lane lane) {
    return Objects.requireNonNull(traffic.get(lane));
  }

  /** All bytes sent to peers, on all lanes. */
  public long sentBytes() {
    return traffic.values().stream().mapToLong(Traffic::sentBytes).sum();
  }

  long roundTripNanos(String peer) {
    Connection control = pick(peer, Lane.CONTROL);
    return control == null ? Long.MAX_VALUE : control.roundTripNanos();
  }

  @Nullable Connection pick(String peer, Lane lane) {
    Link link = links.get(peer);
    return link == null ? null : link.pick(lane);
  }

  List<Connection> connections(String peer, Lane lane) {
    Link link = links.get(peer);
    return link == null ? List.of() : link.connections(lane);
  }

  private void open(Lane lane, LaneHandler handler, EventLoop loop) {
    doorman.open(new OpenLane(lane, handler, loop, traffic(lane)));
  }

  private EventLoop newLoop(Lane lane) {
    return sockets.newLoop(lane.name().toLowerCase(Locale.ROOT));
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
    var from = channel.remoteAddress();
    var _ =
        Handshake.begin(channel, tls.forPeers(), doorman, null)
            .whenCompleteAsync(
                (established, failure) -> {
                  handshakes--;
                  if (failure == null) {
                    Objects.requireNonNull(links.get(established.connection().peer()))
                        .accept(established);
                  } else if (System.nanoTime() - refusalLoggedNanos >= REFUSAL_LOG_GAP_NANOS) {
                    refusalLoggedNanos = System.nanoTime();
                    LOG.warn("Refused a peer connection from {}: {}", from, failure.toString());
                  }
                },
                sockets.setUpLoop());
  }

  @Override
  public void close() {
    sockets.close();
  }
}
