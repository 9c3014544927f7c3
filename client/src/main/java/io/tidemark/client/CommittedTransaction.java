package io.tidemark.client;

import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.FeedTransaction;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A transaction as a {@link Feed} shows it to one reader. Its caller, request ID and outcome are
 * null unless the reader is that caller, an auditor or an administrator. A transaction of release
 * 0.1.0 has only its ID and its changes.
 *
 * @param procedure null for plain writes
 * @param changes those that the reader may see; a decline has none
 */
public record CommittedTransaction(
    TxId id,
    @Nullable Instant time,
    @Nullable String procedure,
    @Nullable String caller,
    @Nullable Bytes requestId,
    @Nullable Outcome outcome,
    List<Change> changes) {

  static CommittedTransaction of(FeedTransaction sent) {
    TxId id = Wire.txId(sent.getTxid());
    List<Change> changes = new ArrayList<>();
    for (var change : sent.getChangesList()) {
      Bytes value = change.getDeleted() ? null : Wire.bytes(change.getValue());
      changes.add(new Change(id, change.getTable(), Wire.bytes(change.getKey()), value));
    }
    return new CommittedTransaction(
        id,
        sent.hasTimeMs() ? Instant.ofEpochMilli(sent.getTimeMs()) : null,
        sent.hasProcedure() ? sent.getProcedure() : null,
        sent.hasCaller() ? sent.getCaller() : null,
        sent.hasRequestId() ? Wire.bytes(sent.getRequestId()) : null,
        sent.hasOutcome()
            ? Outcome.of(sent.getOutcome().toBuilder().setTxid(sent.getTxid()).build())
            : null,
        changes);
  }
}
