package io.tidemark.server.peer;

import io.netty.channel.IoEventLoop;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * One lane of this node, to all peers. Its connections share a thread, so one wake-up serves them.
 *
 * @param handlers by the code of their topic
 */
record OpenLane(Lane lane, IoEventLoop loop, Traffic traffic, Map<Integer, TopicHandler> handlers) {
  OpenLane(Lane lane, IoEventLoop loop) {
    this(lane, loop, new Traffic(), new ConcurrentHashMap<>());
  }

  void serve(Topic topic, TopicHandler handler) {
    handlers.put(topic.code(), handler);
  }
}
