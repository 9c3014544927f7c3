package io.tidemark.server.peer;

import static java.util.stream.Collectors.toUnmodifiableSet;

import io.netty.buffer.ByteBuf;
import io.tidemark.consensus.message.Message;
import io.tidemark.server.config.NodeConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Sends, relays and receives entries.
 *
 * <p>The consensus core repeats what a follower lacks, as this lane does for {@link Stragglers},
 * and a follower that needed a repeat is sent its own copies for a while. So a dead relay or a cut
 * inside a region costs a few repairs, ever further apart, and otherwise no more than sending
 * directly does.
 */
final class BulkLane implements LaneHandler {
  /** Short at first: the cause is often a hiccup, and more copies then only add to the load. */
  private static final long SHORTEST_NANOS = Duration.ofMillis(250).toNanos();

  private static final long LONGEST_NANOS = Duration.ofSeconds(16).toNanos();
  private static final long RELAPSE_NANOS = Duration.ofMillis(500).toNanos();

  /** What has been sent to one member. The sending thread's. */
  private static final class Sent {
    long term;
    long lastSeqno;
    long suspectForNanos = SHORTEST_NANOS;
    long suspectUntilNanos = System.nanoTime() - RELAPSE_NANOS;

    void noteRepeat(long now) {
      long relayedForNanos = now - suspectUntilNanos;
      if (relayedForNanos >= 0) {
        suspectForNanos =
            relayedForNanos < RELAPSE_NANOS
                ? Math.min(4 * suspectForNanos, LONGEST_NANOS)
                : SHORTEST_NANOS;
        suspectUntilNanos = now + suspectForNanos;
      }
    }
  }

  private final Peers peers;
  private final String self;
  private final List<String> members;
  private final FanOut fanOut;
  private final Stragglers stragglers;
  private final Consumer<Message> receiver;
  private final Map<String, Sent> sent = new HashMap<>();

  BulkLane(Peers peers, NodeConfig config, Consumer<Message> receiver) {
    this.peers = peers;
    this.self = config.name();
    this.members = config.memberNames();
    this.fanOut = new FanOut(config);
    this.stragglers =
        new Stragglers(
            config.peers().stream()
                .filter(peer -> peer.region().equals(config.self().region()))
                .map(NodeConfig.Member::name)
                .collect(toUnmodifiableSet()));
    this.receiver = receiver;
  }

  /** The control lane's thread shows it what followers hold. */
  void overhear(Message message) {
    if (message instanceof Message.Ack ack) {
      stragglers.heard(ack);
    }
  }

  /** One thread only. */
  void send(List<String> to, Message.Bulk message) {
    List<String> recipients = new ArrayList<>();
    List<String> suspects = new ArrayList<>();
    long now = System.nanoTime();
    for (String member : to) {
      boolean suspect = noteSent(member, message, now);
      if (peers.isConnected(member, Lane.BULK)) {
        recipients.add(member);
        if (suspect) {
          suspects.add(member);
        }
      }
    }
    FanOut.Route route = fanOut.route(recipients, suspects, peers::roundTripNanos);
    if (message instanceof Message.Append append && !append.entries().isEmpty()) {
      route.hops().forEach(hop -> stragglers.noteRelayed(hop.target(), append));
    }
    send(route, message);
  }

  private void send(FanOut.Route route, Message.Bulk message) {
    ByteBuf frame = new BulkFrame(route.hops(), message).encode(members);
    route.direct().forEach(member -> sendCopy(member, frame));
    frame.release();
  }

  /** Whether the member has needed a repeat lately, this message included. */
  private boolean noteSent(String member, Message.Bulk message, long now) {
    Sent before = sent.computeIfAbsent(member, _ -> new Sent());
    if (message instanceof Message.Append append && !append.entries().isEmpty()) {
      if (append.term() == before.term
          && append.entries().getFirst().firstSeqno() <= before.lastSeqno) {
        before.noteRepeat(now);
      }
      for (Message.Append overdue : stragglers.takeOverdue(member)) {
        if (overdue.term() == append.term()) {
          before.noteRepeat(now);
          send(new FanOut.Route(List.of(member), List.of()), overdue);
        }
      }
      before.term = append.term();
      before.lastSeqno = append.entries().getLast().lastSeqno();
    }
    return before.suspectUntilNanos - now > 0;
  }

  @Override
  public void frame(Connection connection, ByteBuf frame) {
    List<FanOut.Hop> hops = BulkFrame.readHops(frame, members);
    boolean relayed = hops.contains(new FanOut.Hop(connection.peer(), self));
    for (FanOut.Hop hop : hops) {
      if (!relayed && hop.relay().equals(self)) {
        sendCopy(hop.target(), frame);
      }
    }
    Message message = BulkFrame.readMessage(frame);
    if (!(relayed && message instanceof Message.Append)) {
      connection.requireAuthor(message.from().member());
    }
    receiver.accept(message);
  }

  private void sendCopy(String member, ByteBuf frame) {
    Connection connection = peers.pick(member, Lane.BULK);
    if (connection != null) {
      connection.send(frame.retainedSlice(0, frame.writerIndex()));
    }
  }
}
