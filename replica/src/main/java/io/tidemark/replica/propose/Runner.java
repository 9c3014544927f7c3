package io.tidemark.replica.propose;

import io.tidemark.api.TidemarkException;
import io.tidemark.replica.lead.Slot;
import io.tidemark.replica.propose.Execution.Mode;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.execute.Prepared;
import io.tidemark.store.txn.execute.Preparer;
import io.tidemark.store.txn.execute.WriteCodec;
import io.tidemark.store.txn.time.ReadTimer;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One executor's work for a {@link Proposer}. Its thread calls {@link #next} and does as it is
 * told, until that is to stop.
 *
 * <p>A runner is given a batch of writes under the proposer's lock, and runs them without it. It
 * claims each write just before running it. So when one run blocks, the proposer can {@linkplain
 * #recall recall} the batch: the runs before that one are finished and can be proposed, and the
 * writes after it go to another executor.
 */
public final class Runner {
  /** What the executor's thread is to do before it calls {@link #next} again. */
  public enum Step {
    /** Call {@link #run}. */
    RUN,
    /** Sleep for {@link #restNanos}, so that arriving writes share a proposal. */
    REST,
    /** Nothing, until the host is asked to start an executor. */
    STOP
  }

  /** A batch is handed in early once its runs come to this much, as credit has yet to see them. */
  private static final int MOST_BYTES = 128 << 10;

  /** It is also handed in early once it has taken twice as long as it was meant to. */
  private static final long LONGEST_NANOS = 2 * Proposer.SPACING_NANOS;

  private static final int FIRST_BUFFER_BYTES = 4096;
  private static final int RECALLED = -1;

  private final Proposer proposer;
  private final Store store;
  private final Preparer preparer;
  private final LongSupplier clock;
  final boolean spare;

  /** Asks the thread to give up its present run. */
  final Runnable interrupt;

  /** The index in the batch of the latest run to begin, or {@link #RECALLED}. */
  private final AtomicInteger claimed = new AtomicInteger(RECALLED);

  /** From when it is given a batch until it sets about handing that in. */
  volatile boolean inRun;

  /** That of the latest run. */
  volatile ReadTimer reads;

  // Only the executor's thread changes these.
  private List<Execution> batch = List.of();
  private int position;
  private long batchBytes;
  private long batchStartNanos;
  private long runStartNanos;
  private ByteWriter flat = new ByteWriter(FIRST_BUFFER_BYTES);
  private @Nullable Snapshot snapshot;

  // The proposer's lock guards the rest.

  /** The runs that have not been handed in. After a recall, that is only the one that goes on. */
  List<Execution> owed = List.of();

  /** The first write of those, which stands for them all in the sharing of executors. */
  @Nullable Submission write;

  long term;

  /** When the latest rest was to end. */
  long restEndNanos = Long.MIN_VALUE;

  /** Whether the run is past its time limit. */
  boolean overdue;

  /** Whether the write has been refused while it runs, so that its run is to be dropped. */
  boolean refused;

  Runner(
      Proposer proposer,
      Store store,
      Preparer preparer,
      LongSupplier clock,
      boolean spare,
      Runnable interrupt) {
    this.spare = spare;
    this.proposer = proposer;
    this.store = store;
    this.preparer = preparer;
    this.clock = clock;
    this.interrupt = interrupt;
    reads = preparer.newReadTimer();
  }

  /** Moves on to the batch's next write, or else hands the batch in and asks for another. */
  public Step next() {
    if (!batch.isEmpty() && claimNext()) {
      return Step.RUN;
    }
    inRun = false; // Waiting for the lock must not start more executors to wait for it.
    batch = List.of();
    Step step = proposer.exchange(this);
    if (flat.array().length > 2 * MOST_BYTES) {
      flat = new ByteWriter(FIRST_BUFFER_BYTES);
    }
    flat.truncate(0);
    if (step == Step.RUN) {
      runStartNanos = clock.getAsLong();
    } else {
      closeSnapshot();
    }
    return step;
  }

  /** How much is left of the rest that {@link #next} has asked for. */
  public long restNanos() {
    return Math.max(0, restEndNanos - clock.getAsLong());
  }

  /** What {@link #run} will run. */
  public Request request() {
    return batch.get(position).write.request;
  }

  /** Runs user code and may wait for the disk. It holds no lock, and never throws. */
  public void run() {
    Execution run = batch.get(position);
    reads = preparer.newReadTimer();
    run.offset = flat.size();
    try {
      execute(request(), run);
    } catch (TidemarkException refusal) {
      run.error = refusal;
    }
    run.array = flat.array();
    run.length = flat.size() - run.offset;
    batchBytes += run.bytes();
  }

  /** Takes a batch and claims its first write. Call it on the executor's thread, under the lock. */
  void begin(List<Execution> runs, long inTerm, long nowNanos) {
    batch = runs;
    owed = runs;
    write = runs.getFirst().write;
    term = inTerm;
    overdue = false;
    refused = false;
    position = 0;
    batchBytes = 0;
    batchStartNanos = nowNanos;
    claimed.set(0);
    inRun = true;
  }

  /**
   * Lets no further write of the batch begin. Any thread may call this, under the lock.
   *
   * @return the index in {@link #owed} of the last run to have begun; all before it are finished
   */
  int recall() {
    int last = claimed.getAndSet(RECALLED);
    return last == RECALLED ? 0 : last;
  }

  private boolean claimNext() {
    long nowNanos = clock.getAsLong();
    batch.get(position).nanos = nowNanos - runStartNanos;
    runStartNanos = nowNanos;
    return ++position < batch.size()
        && batchBytes < MOST_BYTES
        && nowNanos - batchStartNanos < LONGEST_NANOS
        && claimed.compareAndSet(position - 1, position);
  }

  private void execute(Request request, Execution run) {
    if (run.mode == Mode.LEADING) {
      run.prepared = Slot.prepare(preparer, head(), request, reads);
      run.result = run.prepared.proposed;
    } else if (run.mode == Mode.LEADING_FLAT) {
      Slot slot = Slot.propose(preparer, head(), request, reads, flat);
      run.prepared = slot.run == null ? null : slot;
      run.result = slot.proposed;
    } else if (run.mode == Mode.EARLY) {
      Prepared.Ending ending = preparer.propose(head(), request, reads, flat);
      run.duplicate = ending.duplicate();
      run.result = ending.result();
    } else {
      WriteCodec.putRequest(request, flat);
    }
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
