package io.tidemark.server.node;

import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.peer.Messages;
import io.tidemark.server.peer.Peers;
import io.tidemark.server.peer.Topic;
import io.tidemark.store.history.History;
import io.tidemark.wire.v1.Peer;
import java.util.List;

/**
 * Has every node keep the history and the log for each one's pins. A peer's state then has them
 * when it replaces a damaged one, and a node that falls behind finds the log that it needs.
 */
final class SharedPins {
  private final PinHolds holds;
  private final Messages<Peer.Pinned> messages;

  SharedPins(Peers peers, History history) {
    holds = new PinHolds(history);
    messages = peers.open(Topic.PINS, Peer.Pinned.parser(), holds::hear);
  }

  /** Call it every few seconds. */
  void tell(List<NodeConfig.Member> peers) {
    if (!peers.isEmpty()) {
      Peer.Pinned message = holds.nextMessage();
      peers.forEach(peer -> messages.send(peer.name(), message));
    }
  }
}
