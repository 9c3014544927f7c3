package io.tidemark.store.txn.sequence;

import io.tidemark.api.Bytes;
import io.tidemark.api.Check;
import io.tidemark.api.procedure.LedgerTime;
import io.tidemark.store.Store;
import io.tidemark.store.data.ByteSlice;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.RequestKeys;
import io.tidemark.store.data.RequestRow;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.Verdict;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.data.batch.EnvelopeSlices;
import io.tidemark.store.txn.Result;
import io.tidemark.store.txn.flat.FlatKey;
import io.tidemark.store.txn.flat.FlatRun;
import io.tidemark.store.txn.request.OldSpellings;
import io.tidemark.store.window.StoredKey;
import io.tidemark.store.window.Window;

/** The transactions since the last seal: in the window above its head, and encoded for the log. */
final class OpenBatch {
  /** Small enough to pipeline well, and large enough that a batch's overhead does not count. */
  private static final int FULL_BYTES = 256 << 10;

  private static final int FULL_COUNT = 4096;

  private static final StoredKey LATEST_DATE = timeKey(LedgerTime.LATEST);
  private static final StoredKey FIRST_DATE = timeKey(LedgerTime.START);

  private final Store store;
  private final Window window;
  private final long term;
  private final BatchWriter writer = new BatchWriter();

  // Room for the few values that are not in a run's bytes as they stand.
  private final ByteWriter valueBytes = new ByteWriter(128);
  private final ByteSlice madeValue = new ByteSlice();
  private final ByteSlice counter = ByteSlice.of(new byte[Long.BYTES]);
  private final ByteSlice noBody = new ByteSlice();

  private long firstSeqno;
  private int count;
  private long dateMillis;
  private boolean isInOrder;

  /** The date that this term last wrote to the state. */
  private long storedMillis;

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

  /** Makes the next transaction of a run whose adds are resolved, and returns its number. */
  long add(FlatRun run) {
    Verdict verdict = run.verdict();
    boolean hasBody = verdict == Verdict.RETURNED || verdict == Verdict.DECLINED;
    long seqno = begin(run, verdict, hasBody ? run.body() : noBody);
    for (int i = 0; i < run.keyCount(); i++) {
      FlatKey key = run.key(i);
      if (key.addsToCounter()) {
        window.writeCounter(term, seqno, key, key.total());
        writer.replaceCounter(key, key.shape(), key.total(), key.priorCounter());
      } else if (key.isWrite() && key.isAppended()) {
        writer.append(key, key.shape(), key.written(counter), key.dateOffset());
      } else if (key.isWrite()) {
        write(seqno, key);
      }
    }
    end(run, seqno);
    return seqno;
  }

  /** The same for a run whose adds broke a bound. It writes only its request's record. */
  long addDeclined(FlatRun run, Result.Declined result) {
    long seqno = begin(run, Verdict.DECLINED, ByteSlice.of(result.body().array()));
    end(run, seqno);
    return seqno;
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

  /** Gives the log the envelope, and the window the rows that other replicas make from it. */
  private long begin(FlatRun run, Verdict verdict, ByteSlice body) {
    if (count == 0) {
      firstSeqno = store.head().seqno() + 1;
      window.open(writer::appends);
      if (isInOrder) {
        writer.beginDated(term, firstSeqno, dateMillis, dateMillis != storedMillis);
      } else {
        writer.begin(term, firstSeqno, dateMillis);
      }
    }
    long seqno = firstSeqno + count++;
    EnvelopeSlices envelope = run.envelope();
    writer.describe(envelope, verdict, body);
    if (!run.requestKey().isAbsent()) {
      valueBytes.truncate(0);
      RequestRow.encode(envelope.role, envelope.fingerprint, verdict, body, seqno, valueBytes);
      window.write(term, seqno, run.requestKey(), madeValue.set(valueBytes));
      if (body.length() > RequestRow.LONGEST_BODY) {
        window.write(term, seqno, new StoredKey(RequestKeys.result(seqno)), body.toArray());
      }
    }
    return seqno;
  }

  private void end(FlatRun run, long seqno) {
    if (isInOrder && dateMillis != storedMillis) {
      storeDate(run, seqno);
    }
    writer.endTransaction();
  }

  /** The date is a row, so that it is in every version, checkpoint and backup. */
  private void storeDate(FlatRun run, long seqno) {
    if (store.latestDateMillis() == 0) {
      insert(seqno, FIRST_DATE, new LedgerTime.Start(seqno, dateMillis).encode());
      if (OldSpellings.areAbsentFrom(window, run.requestKey())) {
        insert(seqno, OldSpellings.PROOF_OF_NONE, Bytes.EMPTY);
      }
    }
    // Other replicas make this row from the batch's header.
    window.write(term, seqno, LATEST_DATE, Bytes.ofLong(dateMillis).array());
    window.noteDate(seqno, dateMillis);
    storedMillis = dateMillis;
  }

  private void insert(long seqno, StoredKey key, Bytes value) {
    window.write(term, seqno, key, value.array());
    writer.insert(key.bytes(), value.array());
  }

  private static StoredKey timeKey(Bytes key) {
    return new StoredKey(Space.of(LedgerTime.TABLE).key(key));
  }

  private void write(long seqno, FlatKey write) {
    ByteSlice value = write.written(counter);
    if (value.isAbsent() && write.isPriorKnown() && write.prior().isAbsent()) {
      return; // Deleting an absent key changes nothing.
    }
    window.write(term, seqno, write, value);
    if (write.isPriorKnown()) {
      writer.replace(write, write.shape(), value, write.prior());
    } else {
      writer.write(write, write.shape(), value);
    }
  }
}
