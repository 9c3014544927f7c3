package io.tidemark.store.data;

import io.tidemark.api.Check;
import io.tidemark.api.TxId;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The write sets of {@code count} consecutive transactions of one term, as {@link
 * io.tidemark.store.data.batch.BatchWriter} sealed them. An empty payload stands for transactions
 * that wrote nothing.
 *
 * @param loggedBytes the length of its payload, even where that has been left out
 * @param appended its record rows, once they are listed. Ask {@link
 *     io.tidemark.store.data.batch.AppendFinder}
 */
@SuppressWarnings("ArrayRecordComponent") // Shared with the log uncopied, and never compared.
public record TxBatch(
    long term,
    long firstSeqno,
    int count,
    byte[] payload,
    int loggedBytes,
    AtomicReference<@Nullable Appends> appended) {
  private static final byte[] NO_WRITES = new byte[0];

  public TxBatch {
    Check.that(firstSeqno > 0 && count > 0, "a batch holds a transaction", firstSeqno, count);
  }

  public TxBatch(long term, long firstSeqno, int count, byte[] payload) {
    this(term, firstSeqno, count, payload, payload.length, new AtomicReference<>());
  }

  public static TxBatch empty(TxId id) {
    return new TxBatch(id.term(), id.seqno(), 1, NO_WRITES);
  }

  /** For a reader who asks only for its appended rows, which must have been listed. */
  public TxBatch withoutPayload() {
    Check.that(appended.getAcquire() != null, "a batch's rows are listed", firstSeqno, count);
    return new TxBatch(term, firstSeqno, count, NO_WRITES, loggedBytes, appended);
  }

  public long lastSeqno() {
    return firstSeqno + count - 1;
  }

  public TxId last() {
    return new TxId(term, lastSeqno());
  }
}
