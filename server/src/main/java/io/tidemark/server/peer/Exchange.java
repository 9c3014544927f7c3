package io.tidemark.server.peer;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Messages to a peer, and any number of replies to them. Each arrives at most once, in any order.
 * Nothing is lost silently: if a message or a reply may have been lost, the sender gets {@link
 * Handler#lost}.
 */
public final class Exchange {
  /** Called on the lane's one thread, and must not block. */
  public interface Handler {
    /** A message that a peer sent with {@link Exchange#send}. */
    void request(Sender from, byte[] message);

    /** A message that {@code peer} sent with {@link Sender#reply}. */
    default void reply(String peer, byte[] message) {}

    /** What was sent to {@code peer} and has not been answered has an unknown outcome. */
    default void lost(String peer) {}
  }

  /** The way back to a peer that sent a message. Equal until that peer gets {@code lost}. */
  public interface Sender {
    String peer();

    /** Any thread may call it. If it returns false, the peer gets {@link Handler#lost}. */
    boolean reply(byte[] message);
  }

  /**
   * A peer has one conversation at a time, but the ends of earlier ones may still be on the way.
   */
  private static final int CONVERSATIONS_PER_PEER = 16;

  private final Peers peers;
  private final Lane lane;
  private final Map<String, Conversation> begun = new ConcurrentHashMap<>();

  /** Newest first. The lane's thread's. */
  private final Map<String, Deque<Conversation>> joined = new HashMap<>();

  Exchange(Peers peers, Lane lane) {
    this.lane = lane;
    this.peers = peers;
  }

  /**
   * Sends a message. Note it as outstanding first, since {@link Handler#lost} may be called before
   * this returns.
   *
   * @return false if the link is down or its queue is full: the message is never sent
   */
  public boolean send(String peer, byte[] message) {
    Conversation conversation =
        begun.computeIfAbsent(peer, _ -> converse(ThreadLocalRandom.current().nextLong(), peer));
    return conversation.send(peers.connections(peer, lane), message);
  }

  LaneHandler dispatchingTo(Handler handler) {
    return new LaneHandler() {
      @Override
      public void frame(Connection connection, ByteBuf frame) {
        long id = frame.readLong();
        String peer = connection.peer();
        Conversation conversation = connection.isDialled() ? begun.get(peer) : join(id, peer);
        if (conversation == null || conversation.id() != id) {
          return; // A reply to what has been reported lost.
        }
        byte[] message = conversation.receive(connection, frame);
        if (message != null && connection.isDialled()) {
          handler.reply(peer, message);
        } else if (message != null) {
          handler.request(conversation, message);
        }
      }

      @Override
      public void closed(Connection connection) {
        Conversation conversation = begun.get(connection.peer());
        if (conversation != null && conversation.endIfUsing(connection)) {
          begun.remove(connection.peer());
          handler.lost(connection.peer());
        }
      }
    };
  }

  private Conversation join(long id, String peer) {
    Deque<Conversation> known = joined.computeIfAbsent(peer, _ -> new ArrayDeque<>());
    for (Conversation conversation : known) {
      if (conversation.id() == id) {
        return conversation;
      }
    }
    if (known.size() == CONVERSATIONS_PER_PEER) {
      known.removeLast();
    }
    known.addFirst(converse(id, peer));
    return known.getFirst();
  }

  private Conversation converse(long id, String peer) {
    return new Conversation(id, peer, lane, () -> peers.roundTripNanos(peer));
  }
}
