package io.tidemark.store;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.View;
import io.tidemark.store.os.StackRoom;
import io.tidemark.store.window.Window;
import io.tidemark.store.window.WindowLimits;
import io.tidemark.store.window.WindowView;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A window over an engine. Three positions describe it: {@link #drained} is at most {@link
 * #committed}, which is at most {@link #head}. Each lies at the end of a batch.
 *
 * <ul>
 *   <li>One <em>writer</em> thread applies, commits and rolls back. It never waits.
 *   <li>One <em>drain</em> thread moves committed batches to the engine, and waits for the disk.
 *   <li>Any thread takes snapshots and reads the positions.
 * </ul>
 *
 * The caller owns the engine, and closes it.
 */
public final class Store {
  /** A snapshot tries again if a drain passed it by, which takes far longer than one try. */
  private static final int SNAPSHOT_TRIES = 8;

  /** About a second of the drain's work, and far more than it leaves between its turns. */
  private static final long BACKLOG_VERSIONS = 200_000;

  private final Engine engine;
  private final WindowLimits limits;
  private final Window window;
  private final ScanPrefixes heads = new ScanPrefixes();
  private volatile UndrainedBatches backlog;
  private volatile StoredDate storedDate;
  private volatile long windowBytes;
  private volatile long catchUpSeqno;
  private long releasedSeqno;
  private final List<CommitQueue> followers = new CopyOnWriteArrayList<>();

  /** How much of the window is in use, for status, metrics and admission. */
  public record Usage(long pendingVersions, long versions, long bytes, WindowLimits limits) {
    /** One or more when the window is full. */
    public double fraction() {
      return Math.max((double) versions / limits.versions(), (double) bytes / limits.bytes());
    }
  }

  public Store(Engine engine, WindowLimits limits) {
    this.engine = engine;
    this.limits = limits;
    this.window = new Window(engine.position(), limits);
    this.backlog = new UndrainedBatches();
    this.storedDate = new StoredDate(engine);
    storedDate.tryToRead();
    engine.deferWarmingWhile(this::isCatchingUp);
  }

  /** A queue of the batches that are committed from now on, for as long as the store is used. */
  public CommitQueue followCommits() {
    return follow(new CommitQueue(committed().seqno(), _ -> List.of(), false));
  }

  /**
   * The same for a reader of appended rows alone, which it must ask {@code AppendFinder} for. It
   * gives a way to read some of the log's batches after a sequence number, or none.
   */
  public CommitQueue followAppends(LongFunction<List<TxBatch>> log) {
    return follow(new CommitQueue(committed().seqno(), log, true));
  }

  private CommitQueue follow(CommitQueue queue) {
    followers.add(queue);
    return queue;
  }

  /** Writer: applies a batch from the log. An empty payload has no writes. Never refuses. */
  public void apply(long term, long firstSeqno, int count, byte[] payload) {
    apply(new TxBatch(term, firstSeqno, count, payload));
  }

  /** Writer: applies a batch from the log. Never refuses, even if the window is full. */
  public void apply(TxBatch batch) {
    window.write(batch);
    advance(batch);
  }

  /** Writer: the window, to which a sequencer appends the writes of its open batch. */
  public Window window() {
    return window;
  }

  /** Writer: shows a batch whose writes are already in the {@link #window}. */
  public void advance(TxBatch batch) {
    window.advance(batch);
    backlog.add(batch);
    releaseDrained();
  }

  /** Writer: moves the watermark up to an applied position. A lower one is ignored. */
  public void commit(TxId position) {
    if (position.seqno() > committed().seqno()) {
      window.commit(position);
      backlog.commit(position.seqno(), followers);
    }
  }

  /** Writer: undoes every transaction above a position, which is no lower than the watermark. */
  public void rollbackTo(TxId position) {
    window.rollbackTo(position);
    backlog.rollbackTo(position.seqno());
    releaseDrained();
  }

  /** Writer: whether new writes must wait for commits and drains to make room. */
  public boolean isFull() {
    if (drained().seqno() != releasedSeqno) {
      releaseDrained();
    }
    return usage().fraction() >= 1;
  }

  /** Drain thread: call before replacing the engine's state. Nothing drains until the reset. */
  public void beginReset() {
    backlog.abandon();
  }

  /** Writer: drops the window and continues from the checkpoint that the engine has become. */
  public void reset() {
    window.reset(engine.position());
    backlog = new UndrainedBatches();
    storedDate = new StoredDate(engine);
    windowBytes = 0;
    followers.forEach(queue -> queue.stateReplaced(committed().seqno()));
  }

  /**
   * Writer: no transaction up to the head has a later date. Zero if none is dated in order. It
   * reads the disk unless {@link #knowsLatestDate}.
   */
  public long latestDateMillis() {
    return window.dateMillis() > 0 ? window.dateMillis() : storedDate.millis();
  }

  /** Writer: false from a reset until the next drain, and while the state cannot be read. */
  public boolean knowsLatestDate() {
    return window.dateMillis() > 0 || storedDate.isKnown();
  }

  /**
   * Drain thread: hands a slice of the committed batches to the engine, and says whether more are
   * waiting. Large slices cost less per transaction, so pause between calls when it says no. If the
   * engine throws, nothing is lost and the next call offers the same batches.
   */
  public boolean drain() {
    storedDate.tryToRead();
    return backlog.drainTo(engine);
  }

  /** Drain thread: the committed batches that {@link #drain} has yet to hand to the engine. */
  public List<TxBatch> undrained() {
    return backlog.committed();
  }

  /** The last transaction applied. */
  public TxId head() {
    return window.view().head();
  }

  /** The watermark. */
  public TxId committed() {
    return window.view().committed();
  }

  /** The last transaction that the engine has, which it may not have flushed yet. */
  public TxId drained() {
    return engine.position();
  }

  /** See {@link Engine#isWarmingUp}. */
  public boolean isWarmingUp() {
    return engine.isWarmingUp();
  }

  /**
   * Whether applying a backlog comes before all else. What only a serving node needs waits
   * meanwhile: the filling of the hot cache, and the receipts' tree (journal/back-at-full-size.md).
   */
  public boolean isCatchingUp() {
    return versionsToCatchUp() > BACKLOG_VERSIONS;
  }

  /** How far the engine is from the position that it should {@linkplain #catchUpTo hurry to}. */
  public long versionsToCatchUp() {
    return Math.max(0, catchUpSeqno - drained().seqno());
  }

  /** Writer: names a committed position that the engine should hurry to, or zero for none. */
  public void catchUpTo(long seqno) {
    catchUpSeqno = seqno;
  }

  public Usage usage() {
    WindowView view = window.view();
    long head = view.head().seqno();
    long versions = Math.max(0, head - drained().seqno());
    long bytes = versions == 0 ? 0 : windowBytes + backlog.bytes();
    return new Usage(head - view.committed().seqno(), versions, bytes, limits);
  }

  /** The state at the head, which a rollback may undo. */
  public Snapshot snapshot() {
    return open(WindowView::head);
  }

  /** The state at the watermark. */
  public Snapshot committedSnapshot() {
    return open(WindowView::committed);
  }

  /**
   * The state at any applied version. One below {@link #drained} comes from the engine's history,
   * and the caller must know that it is Committed, because the store forgets old terms.
   *
   * @throws TidemarkException {@code ROLLED_BACK} if another transaction took its place, {@code
   *     UNAVAILABLE} if it is not applied here, {@code TOO_OLD} if its history is gone
   */
  public Snapshot snapshotAt(TxId version) {
    StackRoom.READ.require(); // A read rule's first look-up opens one.
    return open(view -> requireApplied(view, version));
  }

  private Snapshot open(Function<WindowView, TxId> choice) {
    for (int tries = 0; tries < SNAPSHOT_TRIES; tries++) {
      // The engine first: a window seen later has committed at least what the engine then held.
      View base = engine.view();
      Snapshot snapshot = null;
      try {
        WindowView view = window.view();
        long baseSeqno = base.position().seqno();
        if (view.floor() <= baseSeqno && baseSeqno <= view.committed().seqno()) {
          TxId version = choice.apply(view);
          if (version.seqno() < baseSeqno) {
            return Snapshot.of(engine.viewAt(version));
          }
          snapshot = new Snapshot(base, view, version, window::view, heads);
          return snapshot;
        }
      } finally {
        closeUnless(snapshot, base);
      }
    }
    throw TidemarkException.unavailable("this node is replacing its state with a checkpoint");
  }

  private static void closeUnless(@Nullable Snapshot owner, View base) {
    if (owner == null) {
      base.close();
    }
  }

  private static TxId requireApplied(WindowView view, TxId version) {
    if (version.seqno() > view.head().seqno()) {
      throw TidemarkException.unavailable(
          "version %s is not applied here; this node is at %s".formatted(version, view.head()));
    }
    if (view.contradicts(version)) {
      throw TidemarkException.about(
          ErrorCode.ROLLED_BACK, version, "version " + version + " is not in this node's history");
    }
    return version;
  }

  private void releaseDrained() {
    long drained = drained().seqno();
    windowBytes = window.bytesAbove(drained);
    window.release(drained, limits.sparedBytes() - windowBytes);
    releasedSeqno = drained;
  }
}
