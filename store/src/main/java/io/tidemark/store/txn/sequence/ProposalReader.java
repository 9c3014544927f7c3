package io.tidemark.store.txn.sequence;

import io.tidemark.store.data.ByteReader;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.execute.Prepared;
import io.tidemark.store.txn.execute.Preparer;
import io.tidemark.store.txn.execute.WriteCodec;
import io.tidemark.store.txn.flat.FlatRun;
import io.tidemark.store.txn.sequence.ProposedWrites.Sender;
import io.tidemark.store.txn.sequence.ProposedWrites.Setback;
import io.tidemark.store.txn.time.SequencerTime;
import io.tidemark.store.window.WindowView;
import org.jspecify.annotations.Nullable;

/**
 * Walks another node's writes. It opens the runs that can be validated, and hands back the rest.
 */
final class ProposalReader<T> {
  /** Decoding so many bytes of a request takes about as long as sequencing one key. */
  private static final int REQUEST_BYTES_PER_KEY = 256;

  private final ProposedWrites<T> writes;
  private final Preparer preparer;
  private final WindowView head;
  private final ByteReader in;
  private int next;
  private int keys;

  ProposalReader(ProposedWrites<T> writes, Preparer preparer, WindowView head) {
    this.writes = writes;
    this.preparer = preparer;
    this.head = head;
    this.in =
        new ByteReader()
            .reset(writes.flat().array(), writes.flat().offset(), writes.flat().length());
  }

  Sender<T> sender() {
    return writes.sender();
  }

  boolean hasNext() {
    return next < writes.count();
  }

  /** The work that the writes so far make, in keys. */
  int keys() {
    return keys;
  }

  /** Reads the next write, and returns whether it is a run that {@code into} now holds. */
  boolean next(Contender<T> into) {
    int index = next++;
    int runLength;
    Request request;
    try {
      runLength = WriteCodec.skipRun(in);
      request = runLength == WriteCodec.NOT_A_RUN ? readRequest() : null;
    } catch (RuntimeException malformed) {
      in.reset(in.array(), 0, 0); // Nothing tells where the later writes begin.
      sender().returned(index, Setback.FOREIGN);
      return false;
    }
    if (request != null) {
      sender().unrun(index, request);
      return false;
    }
    Setback setback = open(into.run, in.position() - runLength, runLength);
    if (setback != null) {
      sender().returned(index, setback);
      return false;
    }
    into.openedAt(this, index);
    keys += into.run.keyCount();
    return true;
  }

  Prepared<T> adopt(FlatRun run, int index) {
    return preparer.adopt(
        run, head.lineage(), (caller, result) -> sender().token(index, caller, result));
  }

  private Request readRequest() {
    int start = in.position();
    Request request = WriteCodec.get(in);
    keys += (in.position() - start) / REQUEST_BYTES_PER_KEY;
    return request;
  }

  private @Nullable Setback open(FlatRun run, int offset, int length) {
    if (!run.tryOpen(in.array(), offset, length, preparer.code())
        || Math.abs(run.envelope().millis - writes.arrivedMillis())
            > SequencerTime.TOLERANCE_MILLIS) {
      return Setback.FOREIGN;
    }
    // One term has one log, so an earlier version of the head's term is in the head's history.
    boolean isInHistory = run.term() == head.head().term() && run.seqno() <= head.head().seqno();
    return isInHistory ? null : Setback.STALE;
  }
}
