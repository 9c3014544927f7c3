package io.tidemark.server.heads;

import io.tidemark.api.TxId;
import io.tidemark.api.history.Head;

/**
 * The leader's watermark and the log's hash there. A follower may tell a client Committed on the
 * leader's word, before its own log has the entry, and this lets it name the hash all the same.
 */
public final class LeadersHash {
  private record Heard(TxId id, long hash) {}

  private volatile Heard heard = new Heard(TxId.ZERO, 0);

  /** Call it before anything is answered on this watermark. A hash of 0 is none. */
  public synchronized void hear(TxId id, long hash) {
    if (hash != 0 && id.compareTo(heard.id()) > 0) {
      heard = new Heard(id, hash);
    }
  }

  /** This node's committed head, or the leader's if that is further on in the same term. */
  public Head extend(Head own) {
    Heard later = heard;
    return later.id().term() == own.id().term() && later.id().seqno() > own.id().seqno()
        ? new Head(own.epoch(), later.id(), later.hash(), own.termStart(), own.termHash())
        : own;
  }
}
