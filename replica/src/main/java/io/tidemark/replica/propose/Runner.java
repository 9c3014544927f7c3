package io.tidemark.replica.propose;

import io.tidemark.api.TidemarkException;
import io.tidemark.replica.lead.Slot;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.Result;
import io.tidemark.store.txn.execute.Prepared;
import io.tidemark.store.txn.execute.Preparer;
import io.tidemark.store.txn.execute.WriteCodec;
import io.tidemark.store.txn.time.ReadTimer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One executor's spell of work for a {@link Proposer}: {@code while (runner.next()) runner.run()}.
 * It takes one write at a time, so that a slow one holds up no other.
 */
public final class Runner {
  /** How a write is made ready for its proposal. */
  enum Mode {
    /** This node leads, so the run is final, whatever it read and however it ended. */
    LEADING,
    /** Run it here as a head start, and propose the request itself if the run cannot travel. */
    EARLY,
    /** Propose the request itself. */
    UNRUN
  }

  /** Where {@link #flat} starts. It grows for larger writes, and goes with the runner. */
  private static final int FLAT_BYTES = 2048;

  private final Proposer proposer;
  private final Store store;
  private final Preparer preparer;
  private @Nullable Snapshot snapshot;

  final boolean spare;

  /** Asks the thread to give up its present run. */
  final Runnable interrupt;

  /** From when it is handed a write until it sets about handing that in. */
  volatile boolean inRun;

  /** That of the latest run. */
  volatile ReadTimer reads;

  // The proposer sets these before a run, under its lock.
  @Nullable Submission write;
  Mode mode = Mode.UNRUN;
  long term;

  /** Whether the run is past its time limit. */
  boolean overdue;

  /** Whether the write has been refused while it runs, so that its run is to be dropped. */
  boolean refused;

  // What the run came to: an error, a prepared transaction, or bytes and perhaps their result.
  @Nullable TidemarkException error;
  @Nullable Slot prepared;
  final ByteWriter flat = new ByteWriter(FLAT_BYTES);
  @Nullable Result result;

  /** An earlier attempt that this node has applied. */
  Outcome.@Nullable Applied duplicate;

  Runner(Proposer proposer, Store store, Preparer preparer, boolean spare, Runnable interrupt) {
    this.spare = spare;
    this.proposer = proposer;
    this.store = store;
    this.preparer = preparer;
    this.interrupt = interrupt;
    reads = preparer.newReadTimer();
  }

  /** Hands in the last run and takes the next write. Once it returns false, the spell is over. */
  public boolean next() {
    boolean more = proposer.next(this);
    if (!more) {
      closeSnapshot();
    }
    return more;
  }

  /** What {@link #next} took. */
  public Request request() {
    return Objects.requireNonNull(write).write.request();
  }

  /** Runs user code and may wait for the disk. It holds no lock, and never throws. */
  public void run() {
    Request request = request();
    reads = preparer.newReadTimer();
    error = null;
    prepared = null;
    result = null;
    duplicate = null;
    flat.truncate(0);
    try {
      if (mode == Mode.LEADING) {
        prepared = Slot.prepare(preparer, head(), request, reads);
        result = prepared.proposed;
        return;
      }
      if (mode == Mode.EARLY && WriteCodec.isWorthRunning(request.operation())) {
        Prepared.Ending ending = preparer.propose(head(), request, reads, flat);
        duplicate = ending.duplicate();
        result = ending.result();
      } else {
        WriteCodec.putRequest(request, flat);
      }
    } catch (TidemarkException refusal) {
      error = refusal;
    }
  }

  /** What the run will cost the leader. */
  long bytes() {
    return prepared == null ? flat.size() : Objects.requireNonNull(prepared.run).bytes();
  }

  private Snapshot head() {
    if (snapshot == null || !snapshot.version().equals(store.head())) {
      closeSnapshot();
      snapshot = store.snapshot();
    }
    return snapshot;
  }

  private void closeSnapshot() {
    if (snapshot != null) {
      snapshot.close();
      snapshot = null;
    }
  }
}
