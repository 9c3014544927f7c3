package io.tidemark.store.engine.rocks.read;

import com.google.common.collect.ImmutableList;
import io.tidemark.api.TxId;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.rocks.buffer.Layer;
import io.tidemark.store.engine.rocks.buffer.Layers;
import io.tidemark.store.engine.rocks.buffer.WriteBuffer;
import io.tidemark.store.engine.rocks.cache.HotCache;
import io.tidemark.store.engine.rocks.cache.LargeValueCache;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.record.RecordSegments;
import io.tidemark.store.engine.rocks.recordfile.RecordFiles;
import io.tidemark.store.engine.rocks.requests.Frontiers;
import io.tidemark.store.engine.rocks.undo.UndoRun;
import io.tidemark.store.engine.rocks.values.ValueFiles;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Publishes a new {@link ReadState} after each write and each flush, which may race. */
public final class ReadStates {
  private final Database database;
  private final ReadState.Shared shared;

  /** Earlier snapshots that a view may still hold, oldest first. */
  private final Queue<ReadState.Stored> superseded = new ArrayDeque<>();

  private ReadState.Stored stored;
  private volatile ReadState current;

  public ReadStates(
      Database database,
      HotCache hot,
      LargeValueCache large,
      ValueFiles values,
      Frontiers frontiers,
      RecordSegments segments,
      RecordFiles recordFiles,
      TxId position,
      ObjLongConsumer<ScanRange> crowded,
      Set<Shortcut> shortcuts) {
    this.database = database;
    this.shared =
        new ReadState.Shared(
            shortcuts,
            hot,
            large,
            values,
            frontiers,
            recordFiles,
            new ReadWork(),
            this::handOn,
            crowded);
    this.stored = ReadState.Stored.of(database, values, segments, position.seqno());
    this.current =
        new ReadState(
            shared, stored, Layers.NONE, position, UndoRun.readAll(database.live()), Gaps.NONE);
  }

  /** The newest, whose rows may only be read after {@link #retain}. */
  public ReadState current() {
    return current;
  }

  /** The newest, which the caller must release. */
  public ReadState retain() {
    ReadState state = current;
    while (!state.tryRetain()) {
      state = current;
    }
    return state;
  }

  /** The position of the oldest snapshot that is held. No view is at an earlier one's files. */
  public synchronized long oldestHeldSeqno() {
    superseded.removeIf(old -> old.references().isFreed());
    return Objects.requireNonNullElse(superseded.peek(), stored).seqno();
  }

  /** Shows the transactions that a new run covers. */
  public synchronized void drained(Layer layer, UndoRun run) {
    List<UndoRun> runs = ImmutableList.<UndoRun>builder().addAll(current.runs()).add(run).build();
    publish(current.layers().with(layer), run.last(), runs);
  }

  /** Shows a write that is no transaction, and forgets the oldest undo runs. */
  public synchronized void reclaimed(Layer layer, int expiredRuns) {
    List<UndoRun> runs = current.runs();
    publish(
        current.layers().with(layer), current.position(), runs.subList(expiredRuns, runs.size()));
  }

  /** Reads from RocksDB what a buffer held. */
  public synchronized void flushed(WriteBuffer buffer, TxId position, @Nullable UndoRun merged) {
    ReadState.Stored before = stored;
    long seqno = position.seqno();
    stored = ReadState.Stored.of(database, shared.values(), before.segments(), seqno);
    superseded.add(before);
    List<UndoRun> runs =
        Stream.concat(
                Stream.ofNullable(merged),
                current.runs().stream().filter(run -> !run.young() || run.last().seqno() > seqno))
            .sorted(Comparator.comparing(UndoRun::last))
            .toList();
    publish(current.layers().without(buffer), current.position(), runs);
    before.references().release();
  }

  /** Reads from RocksDB the same rows as before, some of whose values have moved. */
  public synchronized void moved() {
    ReadState.Stored before = stored;
    stored = ReadState.Stored.of(database, shared.values(), before.segments(), before.seqno());
    superseded.add(before);
    publish(current.layers(), current.position(), current.runs());
    before.references().release();
  }

  public ReadWork work() {
    return shared.work();
  }

  /** A gap that is lost in a race with a write is merely found again. */
  private void handOn(ReadState finder, List<Gaps.Gap> found) {
    ReadState newest = current;
    if (newest != finder) {
      newest.remember(found);
    }
  }

  private void publish(Layers layers, TxId position, List<UndoRun> runs) {
    ReadState previous = current;
    boolean flushed = layers.storedSerial() > previous.layers().storedSerial();
    Gaps gaps = flushed ? previous.gaps().since(layers.storedSerial()) : previous.gaps();
    current = new ReadState(shared, stored, layers, position, List.copyOf(runs), gaps);
    previous.release();
  }
}
