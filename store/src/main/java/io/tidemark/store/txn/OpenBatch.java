package io.tidemark.store.txn;

import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.store.Store;
import io.tidemark.store.data.Batch;
import io.tidemark.store.data.BatchWriter;
import io.tidemark.store.data.Envelope;
import io.tidemark.store.data.RequestKeys;
import io.tidemark.store.data.RequestRow;
import io.tidemark.store.data.Stamp;
import io.tidemark.store.data.Verdict;
import io.tidemark.store.window.StoredKey;
import io.tidemark.store.window.Window;
import java.util.List;

/** The transactions since the last seal: in the window above its head, and encoded for the log. */
final class OpenBatch {
  /** Small enough to pipeline well, and large enough that a batch's overhead does not count. */
  private static final int FULL_BYTES = 256 << 10;

  private static final int FULL_COUNT = 4096;

  /** A call that only reads keeps its result if that costs about what a payment does. */
  private static final int LONGEST_READ_RESULT = 1024;

  private final Store store;
  private final Window window;
  private final long term;
  private final BatchWriter writer = new BatchWriter();
  private long firstSeqno;
  private int count;

  /** How many rows the open transaction has appended. */
  private int appended;

  OpenBatch(Store store, long term) {
    this.store = store;
    this.window = store.window();
    this.term = term;
  }

  boolean isEmpty() {
    return count == 0;
  }

  /** The sequence number of the last transaction that has an ID, sealed or not. */
  long lastSeqno() {
    return count == 0 ? store.head().seqno() : firstSeqno + count - 1;
  }

  boolean isFull() {
    return count >= FULL_COUNT || (count > 0 && writer.sizeBytes() >= FULL_BYTES);
  }

  /** Makes the next transaction of the resolved writes and the request's record. */
  TxId add(List<Access> accesses, RequestRecord record, Result result, long wallMillis) {
    if (count == 0) {
      firstSeqno = store.head().seqno() + 1;
      writer.begin(term, firstSeqno, wallMillis);
    }
    long seqno = firstSeqno + count++;
    describe(seqno, record, verdictOf(accesses, record, result), result);
    appended = 0;
    for (int i = 0; i < accesses.size(); i++) {
      Access access = accesses.get(i);
      if (access.isWrite()) {
        write(seqno, access);
      }
    }
    writer.endTransaction();
    return new TxId(term, seqno);
  }

  /** Shows the batch to readers, and returns it. */
  Batch seal() {
    Batch batch = writer.seal();
    count = 0;
    store.advance(batch);
    return batch;
  }

  /** Takes the batch out of the window. Nobody has seen it. */
  void discard() {
    if (count > 0) {
      count = 0;
      store.rollbackTo(store.head());
    }
  }

  private static Verdict verdictOf(List<Access> accesses, RequestRecord record, Result result) {
    if (result instanceof Result.Declined) {
      return record.isCancellation() ? Verdict.CANCELLED : Verdict.DECLINED;
    }
    return result.json().length() > LONGEST_READ_RESULT
            && accesses.stream().noneMatch(Access::isWrite)
        ? Verdict.READ
        : Verdict.RETURNED;
  }

  /** Gives the log the envelope, and the window the rows that other replicas make from it. */
  private void describe(long seqno, RequestRecord record, Verdict verdict, Result result) {
    boolean hasBody = verdict == Verdict.RETURNED || verdict == Verdict.DECLINED;
    Bytes body = hasBody ? result.body() : Bytes.EMPTY;
    Envelope envelope = record.envelope();
    writer.describe(envelope, verdict, body);
    StoredKey key = record.key();
    if (key != null) {
      window.write(term, seqno, key, RequestRow.of(envelope, verdict, body, seqno).value().array());
      if (body.length() > RequestRow.LONGEST_BODY) {
        window.write(term, seqno, new StoredKey(RequestKeys.result(seqno)), body.array());
      }
    }
  }

  private void write(long seqno, Access access) {
    if (Stamp.isUnsequenced(access.key.bytes())) {
      byte[] key = Stamp.restamped(access.key.bytes(), seqno, appended++);
      window.write(term, seqno, new StoredKey(key), access.resolved);
      writer.insert(key, access.resolved);
      return;
    }
    if (access.resolved == null && access.isPriorKnown && access.prior == null) {
      return; // Deleting an absent key changes nothing.
    }
    window.write(term, seqno, access.key, access.resolved);
    if (access.isPriorKnown) {
      writer.replace(access.key.bytes(), access.resolved, access.prior);
    } else {
      writer.write(access.key.bytes(), access.resolved);
    }
  }
}
