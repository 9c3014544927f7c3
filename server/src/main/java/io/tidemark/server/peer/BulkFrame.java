package io.tidemark.server.peer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tidemark.consensus.message.Message;
import io.tidemark.consensus.message.MessageCodec;
import java.util.ArrayList;
import java.util.List;

/**
 * What the bulk lane carries: the hops, each as two indexes into the sorted member names, and then
 * the message. Every recipient gets the same bytes, so a relay passes them on untouched.
 */
record BulkFrame(List<FanOut.Hop> hops, Message.Bulk message) {
  static final int MAX_HEADER_BYTES = 1 + 2 * Byte.MAX_VALUE;

  private static final ByteBufAllocator ALLOCATOR = ByteBufAllocator.DEFAULT;

  /** Works in pooled buffers, as this runs for every entry. */
  ByteBuf encode(List<String> members) {
    int bytes = MessageCodec.encodedBytes(message);
    ByteBuf frame = ALLOCATOR.directBuffer(Connection.LENGTH_BYTES + MAX_HEADER_BYTES + bytes);
    frame.writerIndex(Connection.LENGTH_BYTES).writeByte(hops.size());
    for (FanOut.Hop hop : hops) {
      frame.writeByte(members.indexOf(hop.relay())).writeByte(members.indexOf(hop.target()));
    }
    MessageCodec.encode(message, frame.nioBuffer(frame.writerIndex(), bytes));
    frame.writerIndex(frame.writerIndex() + bytes);
    return frame.setInt(0, frame.writerIndex() - Connection.LENGTH_BYTES);
  }

  static List<FanOut.Hop> readHops(ByteBuf frame, List<String> members) {
    List<FanOut.Hop> hops = new ArrayList<>();
    for (int left = frame.readByte(); left > 0; left--) {
      hops.add(new FanOut.Hop(members.get(frame.readByte()), members.get(frame.readByte())));
    }
    return hops;
  }

  static Message readMessage(ByteBuf frame) {
    return MessageCodec.decode(frame.nioBuffer());
  }
}
