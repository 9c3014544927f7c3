package io.tidemark.server.peer;

import io.netty.buffer.ByteBuf;
import io.tidemark.consensus.message.Message;
import io.tidemark.consensus.message.MessageCodec;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Sends the consensus core's messages. They may be dropped or reordered, which the core expects;
 * what it has in flight to a follower also bounds what waits here.
 */
public final class ConsensusLanes {
  private final Peers peers;
  private final BulkLane bulk;
  private final Executor bulkThread;

  ConsensusLanes(Peers peers, BulkLane bulk, Executor bulkThread) {
    this.peers = peers;
    this.bulk = bulk;
    this.bulkThread = bulkThread;
  }

  static LaneHandler controlHandler(Consumer<Message> receiver) {
    return (connection, frame) -> {
      Message message = MessageCodec.decode(frame.nioBuffer());
      connection.requireAuthor(message.from().member());
      receiver.accept(message);
    };
  }

  public void send(String to, Message.Control message) {
    boolean striped = message instanceof Message.Ack && peers.isConnected(to, Lane.ACK);
    Connection connection = peers.pick(to, striped ? Lane.ACK : Lane.CONTROL);
    if (connection != null) {
      byte[] body = MessageCodec.encode(message);
      ByteBuf frame = Connection.newFrame(Lane.CONTROL, body.length);
      connection.send(frame.writeBytes(body));
    }
  }

  /** Encodes the message once, off the calling thread, and gets it to all of these members. */
  public void sendBulk(List<String> to, Message.Bulk message) {
    List<String> members = List.copyOf(to);
    bulkThread.execute(() -> bulk.send(members, message));
  }
}
