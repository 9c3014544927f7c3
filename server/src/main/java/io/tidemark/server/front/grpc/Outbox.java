package io.tidemark.server.front.grpc;

import com.google.protobuf.Message;
import io.tidemark.server.front.admission.Footprint;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.ServerMessage;
import io.tidemark.wire.v1.TxReply;
import java.util.ArrayDeque;

/** The replies and final statuses that one session has yet to send, in order. */
final class Outbox {
  /** Even with one whole page beyond this, a message stays below gRPC's default limit of 4 MiB. */
  private static final int MESSAGE_BYTES = 512 << 10;

  private final ArrayDeque<Message> items = new ArrayDeque<>();
  private long bytes;

  void add(Reply reply) {
    items.addLast(reply);
    bytes += Footprint.ofAnswer(reply);
  }

  void add(TxReply finalStatus) {
    items.addLast(finalStatus);
    bytes += Footprint.ofAnswer(finalStatus);
  }

  boolean isEmpty() {
    return items.isEmpty();
  }

  /** What they take in memory, which is at least their size on the wire. */
  long bytes() {
    return bytes;
  }

  /** Moves the oldest items, as many as make one message. */
  void moveTo(ServerMessage.Builder message) {
    long bytesLeft = Math.max(0, bytes - MESSAGE_BYTES);
    while (bytes > bytesLeft) {
      Message item = items.removeFirst();
      bytes -= Footprint.ofAnswer(item);
      if (item instanceof Reply reply) {
        message.addReplies(reply);
      } else {
        message.addFinals((TxReply) item);
      }
    }
  }

  void clear() {
    items.clear();
    bytes = 0;
  }
}
