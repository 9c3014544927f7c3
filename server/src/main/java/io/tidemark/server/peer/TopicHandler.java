package io.tidemark.server.peer;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Takes what arrives on one topic, on its lane's thread. */
interface TopicHandler {
  /**
   * The frame may be kept, and its position is just past the topic. Throwing closes the connection.
   */
  void frame(Connection connection, ByteBuffer frame) throws IOException;

  default void closed(Connection connection) {}
}
