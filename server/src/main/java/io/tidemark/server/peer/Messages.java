package io.tidemark.server.peer;

import com.google.protobuf.MessageLite;

/** Sends one topic's messages to peers. They may be lost, repeated or reordered. */
public interface Messages<M extends MessageLite> {
  /** Any thread may call it, and it never waits. With the link down or full, nothing is sent. */
  void send(String peer, M message);
}
