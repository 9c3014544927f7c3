package io.tidemark.server.peer;

import io.tidemark.consensus.message.Message;
import io.tidemark.consensus.message.Route;
import io.tidemark.log.LogEntry;
import io.tidemark.wire.v1.Peer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.function.Consumer;

/**
 * Carries the consensus core's messages, and relays entries along the route that the leader chose.
 * Any may be dropped or reordered, which the core expects; what it has in flight to a follower also
 * bounds what waits here.
 */
public final class ConsensusLanes {
  private final Peers peers;
  private final String self;
  private final Consumer<Message> receiver;
  private final Messages<Peer.Consensus> control;

  ConsensusLanes(Peers peers, String self, Consumer<Message> receiver) {
    this.peers = peers;
    this.self = self;
    this.receiver = receiver;
    peers.lane(Lane.BULK).serve(Topic.ENTRIES, this::receiveBulk);
    control = peers.open(Topic.CONSENSUS, Peer.Consensus.parser(), this::receive);
  }

  public void send(String to, Message.Control message) {
    control.send(to, MessageCodec.encode(message));
  }

  /** Packs and encodes the message once, and starts it on its route. */
  public void sendBulk(Route route, Message.Bulk message) {
    long bytes = 0;
    long transactions = 0;
    for (LogEntry entry : message.entries()) {
      bytes += entry.payload().length;
      transactions += entry.count();
    }
    peers.packer().pack(bytes, transactions, () -> passOn(route, frameOf(route, message)));
  }

  private static byte[] frameOf(Route route, Message.Bulk message) {
    var routed = Peer.Routed.newBuilder().setMessage(MessageCodec.encode(message));
    for (Route.Hop hop : route.hops()) {
      routed.addHops(Peer.Routed.Hop.newBuilder().setFrom(hop.from()).setTo(hop.to()));
    }
    return PeerFrames.of(Topic.ENTRIES, routed.build());
  }

  private void receive(String peer, Peer.Consensus message) {
    if (!message.getFrom().getName().equals(peer)) {
      throw new IllegalArgumentException(peer + " spoke in another member's name");
    }
    receiver.accept(MessageCodec.decode(message));
  }

  /** Passes the frame on before unpacking it. */
  private void receiveBulk(Connection connection, ByteBuffer frame) throws IOException {
    Peer.Routed routed = PeerFrames.parse(Peer.Routed.parser(), frame);
    var hops = new ArrayList<Route.Hop>(routed.getHopsCount());
    for (Peer.Routed.Hop hop : routed.getHopsList()) {
      hops.add(new Route.Hop(hop.getFrom(), hop.getTo()));
    }
    var route = new Route(hops);
    Peer.Consensus message = routed.getMessage();
    boolean onRoute =
        message.hasAppend() && route.hops().contains(new Route.Hop(connection.peer(), self));
    if (onRoute) {
      passOn(route, PeerFrames.bytesOf(frame));
    }
    String author = onRoute ? route.author() : connection.peer();
    peers.packer().unpack(connection, frame.remaining(), () -> receive(author, message));
  }

  private void passOn(Route route, byte[] frame) {
    for (String member : route.next(self)) {
      peers.send(member, Lane.BULK, frame);
    }
  }
}
