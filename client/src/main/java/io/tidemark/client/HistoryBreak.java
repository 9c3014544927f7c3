package io.tidemark.client;

import io.tidemark.api.TxId;
import io.tidemark.api.history.Epoch;
import java.util.Optional;

/**
 * The client has followed the cluster across a {@code tidemark recover} or a restore, or has come
 * back from a rehearsal to the cluster that was rehearsed.
 *
 * @param lost the newest ID that the client knew to be Committed, if the cluster has given it up.
 *     Look up the requests of that time, and send those again that are gone
 */
public record HistoryBreak(Epoch from, Epoch to, Optional<TxId> lost) {
  @Override
  public String toString() {
    String what =
        from.history().equals(to.history())
            ? "the cluster was recovered"
            : "the cluster has another history than before, as after a restore";
    return "%s (epoch %s, was %s)".formatted(what, to, from)
        + lost.map(id -> "; " + id + ", which this client knew to be Committed, is LOST")
            .orElse("");
  }
}
