package io.tidemark.server.peer;

import io.netty.buffer.ByteBuf;
import java.io.IOException;

/** Takes what arrives on one topic, on its lane's thread. */
interface TopicHandler {
  /**
   * The frame is valid only during the call, and its reader index is just past the topic. Throwing
   * closes the connection.
   */
  void frame(Connection connection, ByteBuf frame) throws IOException;

  default void closed(Connection connection) {}
}
