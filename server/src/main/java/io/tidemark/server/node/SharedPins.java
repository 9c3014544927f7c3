package io.tidemark.server.node;

import io.tidemark.api.TxId;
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
  private final History history;
  private final Messages<Peer.Id> messages;

  SharedPins(Peers peers, History history) {
    this.history = history;
    this.messages = peers.open(Topic.PINS, Peer.Id.parser(), this::hear);
  }

  /** Call it every few seconds. */
  void tell(List<NodeConfig.Member> peers) {
    TxId oldest = history.oldestOfCallers().orElse(TxId.ZERO);
    var id = Peer.Id.newBuilder().setTerm(oldest.term()).setSeqno(oldest.seqno()).build();
    for (NodeConfig.Member peer : peers) {
      messages.send(peer.name(), id);
    }
  }

  private void hear(String peer, Peer.Id id) {
    history.holdFor(peer, id.getSeqno() == 0 ? null : new TxId(id.getTerm(), id.getSeqno()));
  }
}
