package io.tidemark.server.front.forward;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tidemark.server.front.admission.Admission;
import io.tidemark.server.front.request.Caller;
import io.tidemark.server.front.request.Mailbox;
import io.tidemark.server.front.request.Origin;
import io.tidemark.server.peer.Exchange;
import io.tidemark.wire.v1.Forwarded;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.ShippedCall;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sorts what arrives on the peers' forwarding lane: requests to a desk, replies to the forwarder.
 */
public final class ForwardLane implements Exchange.Handler {
  private static final Logger LOG = LoggerFactory.getLogger(ForwardLane.class);

  /** Gives the origin exactly one reply, now or later. It is called on the origin's loop. */
  public interface Handler {
    void handle(Origin origin, Request request);

    void handle(Origin origin, ShippedCall call);
  }

  private final Forwarder forwarder;
  private final Function<Exchange.Sender, Desk> newDesk;
  private final Map<String, Desk> desks = new ConcurrentHashMap<>();

  /**
   * Makes the lane's handler.
   *
   * @param loops gives each follower's connection its loop
   * @param check throws for a caller that is not welcome
   */
  public ForwardLane(
      Forwarder forwarder,
      Supplier<Mailbox> loops,
      Admission admission,
      Consumer<Caller> check,
      Handler handler) {
    this.forwarder = forwarder;
    this.newDesk = follower -> new Desk(follower, loops.get(), admission, check, handler);
  }

  @Override
  public void request(Exchange.Sender from, byte[] message) {
    desks
        .compute(
            from.peer(),
            (_, desk) -> desk != null && desk.follower().equals(from) ? desk : newDesk.apply(from))
        .receive(message);
  }

  @Override
  public void reply(String peer, byte[] message) {
    forwarder.receive(parse(peer, message));
  }

  @Override
  public void lost(String peer) {
    forwarder.abandon(peer);
  }

  /** What is dropped here runs into the forwarder's deadline, and so becomes unknown. */
  static Forwarded parse(String peer, byte[] message) {
    try {
      return Forwarded.parseFrom(message);
    } catch (InvalidProtocolBufferException e) {
      LOG.warn("Dropped a malformed forwarded message from {}", peer, e);
      return Forwarded.getDefaultInstance();
    }
  }
}
