package io.tidemark.store.txn.oracle;

import io.tidemark.api.Bytes;
import io.tidemark.api.Check;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.store.Store;
import io.tidemark.store.data.Envelope;
import io.tidemark.store.data.RequestKeys;
import io.tidemark.store.data.RequestRow;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.Stamp;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.Verdict;
import io.tidemark.store.txn.Result;
import io.tidemark.store.window.StoredKey;
import io.tidemark.store.window.Window;
import java.util.List;

/** The transactions since the last seal: in the window above its head, and encoded for the log. */
final class OldOpenBatch {
  /** Small enough to pipeline well, and large enough that a batch's overhead does not count. */
  private static final int FULL_BYTES = 256 << 10;

  private static final int FULL_COUNT = 4096;

  /** A call that only reads keeps its result if that costs about what a payment does. */
  private static final int LONGEST_READ_RESULT = 1024;

  private static final StoredKey LATEST_DATE = timeKey(LedgerTime.LATEST);
  private static final StoredKey FIRST_DATE = timeKey(LedgerTime.START);

  private final Store store;
  private final Window window;
  private final long term;
  private final OldBatchWriter writer = new OldBatchWriter();
  private long firstSeqno;
  private int count;
  private long dateMillis;
  private boolean isInOrder;

  /** The date that this term last wrote to the state. */
  private long storedMillis;

  /** How many rows the open transaction has appended. */
  private int appended;

  OldOpenBatch(Store store, long term) {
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

  /**
   * Sets the date of the next batch's transactions.
   *
   * @param inOrder whether this and all later dates are promised never to fall
   */
  void setDate(long millis, boolean inOrder) {
    Check.that(count == 0, "a batch has one date");
    dateMillis = millis;
    isInOrder = inOrder;
  }

  long dateMillis() {
    return dateMillis;
  }

  /** Makes the next transaction of the resolved writes and the request's record. */
  TxId add(List<OldKeyAccess> accesses, OldRequestRecord record, Result result) {
    if (count == 0) {
      firstSeqno = store.head().seqno() + 1;
      if (isInOrder) {
        writer.beginDated(term, firstSeqno, dateMillis, dateMillis != storedMillis);
      } else {
        writer.begin(term, firstSeqno, dateMillis);
      }
    }
    long seqno = firstSeqno + count++;
    describe(seqno, record, verdictOf(accesses, record, result), result);
    appended = 0;
    for (int i = 0; i < accesses.size(); i++) {
      OldKeyAccess access = accesses.get(i);
      if (access.isWrite()) {
        write(seqno, access);
      }
    }
    if (isInOrder && dateMillis != storedMillis) {
      storeDate(seqno);
    }
    writer.endTransaction();
    return new TxId(term, seqno);
  }

  /** Shows the batch to readers, and returns it. */
  TxBatch seal() {
    TxBatch batch = writer.seal();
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

  private static Verdict verdictOf(
      List<OldKeyAccess> accesses, OldRequestRecord record, Result result) {
    if (result instanceof Result.Declined) {
      return record.isCancellation() ? Verdict.CANCELLED : Verdict.DECLINED;
    }
    return result.json().length() > LONGEST_READ_RESULT
            && accesses.stream().noneMatch(OldKeyAccess::isWrite)
        ? Verdict.READ
        : Verdict.RETURNED;
  }

  /** Gives the log the envelope, and the window the rows that other replicas make from it. */
  private void describe(long seqno, OldRequestRecord record, Verdict verdict, Result result) {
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

  /** The date is a row, so that it is in every version, checkpoint and backup. */
  private void storeDate(long seqno) {
    if (store.latestDateMillis() == 0) {
      byte[] start = new LedgerTime.Start(seqno, dateMillis).encode().array();
      window.write(term, seqno, FIRST_DATE, start);
      writer.insert(FIRST_DATE.bytes(), start);
    }
    // Other replicas make this row from the batch's header.
    window.write(term, seqno, LATEST_DATE, Bytes.ofLong(dateMillis).array());
    window.noteDate(seqno, dateMillis);
    storedMillis = dateMillis;
  }

  private static StoredKey timeKey(Bytes key) {
    return new StoredKey(Space.of(LedgerTime.TABLE).key(key));
  }

  private void write(long seqno, OldKeyAccess access) {
    if (Stamp.isUnsequenced(access.key.bytes())) {
      if (access.dateOffset != OldKeyAccess.UNDATED && access.resolved != null) {
        LedgerTime.writeDate(access.resolved, access.dateOffset, dateMillis);
      }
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
