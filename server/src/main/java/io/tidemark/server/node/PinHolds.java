package io.tidemark.server.node;

import com.google.common.collect.EvictingQueue;
import io.tidemark.api.TxId;
import io.tidemark.store.history.History;
import io.tidemark.wire.v1.Peer;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.Queue;

/**
 * What a node tells its peers to keep for its pins, and what it keeps for theirs. No message may
 * end a hold that an audit still needs.
 */
final class PinHolds {
  /**
   * A pin that has ended is named so many more times, since it may have moved to a node that has
   * yet to tell of it.
   */
  private static final int MESSAGES_AFTER_THE_END = 5;

  private final History history;

  /** A later start may have lost its pins with its disk, so it must not speak for this one. */
  private final long start = new SecureRandom().nextLong();

  private final Queue<Optional<TxId>> lately = EvictingQueue.create(1 + MESSAGES_AFTER_THE_END);

  PinHolds(History history) {
    this.history = history;
  }

  /** One thread calls this, every few seconds. */
  Peer.Pinned nextMessage() {
    lately.add(history.oldestOfCallers());
    TxId oldest = lately.stream().flatMap(Optional::stream).min(TxId::compareTo).orElse(TxId.ZERO);
    var message = Peer.Pinned.newBuilder().setTerm(oldest.term()).setSeqno(oldest.seqno());
    hear("(self)", message.build());
    return message.setStart(start).build();
  }

  void hear(String peer, Peer.Pinned said) {
    history.holdFor(
        peer + "#" + Long.toHexString(said.getStart()),
        said.getSeqno() == 0 ? null : new TxId(said.getTerm(), said.getSeqno()));
  }
}
