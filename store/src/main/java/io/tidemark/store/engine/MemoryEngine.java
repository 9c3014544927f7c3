package io.tidemark.store.engine;

import io.tidemark.api.Check;
import io.tidemark.api.TxId;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.batch.BatchReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * An engine without disk, threads or clock, for tests and the simulator. It keeps every version for
 * ever, and is flushed only when told.
 */
public final class MemoryEngine implements Engine {
  private static final String CHECKPOINT_FILE = "batches";

  private final List<TxBatch> applied = new ArrayList<>();
  private volatile MemoryView latest = MemoryView.empty();
  private volatile TxId flushed = TxId.ZERO;
  private volatile boolean full;
  private volatile boolean warmingUp;

  /** An engine that is at this position, and has no rows. */
  public static MemoryEngine emptyAt(TxId position) {
    var engine = new MemoryEngine();
    engine.latest = engine.latest.at(position);
    return engine;
  }

  /** What a restart would find after a power loss now. This engine is unchanged. */
  public synchronized MemoryEngine afterCrash() {
    MemoryEngine restarted = new MemoryEngine();
    restarted.replaceWith(durableBatches());
    return restarted;
  }

  /** The flushed state, as a checkpoint that needs no folder. */
  public synchronized List<TxBatch> durableBatches() {
    return applied.stream().filter(batch -> batch.lastSeqno() <= flushed.seqno()).toList();
  }

  public void setWarmingUp(boolean isWarmingUp) {
    warmingUp = isWarmingUp;
  }

  @Override
  public boolean isWarmingUp() {
    return warmingUp;
  }

  /** While set, writes fail as they do on a full disk. */
  public void setDiskFull(boolean diskFull) {
    full = diskFull;
  }

  @Override
  public synchronized void apply(List<TxBatch> batches) {
    if (full) {
      throw new EngineException(EngineException.Kind.DISK_FULL, "the disk is full", null);
    }
    MemoryView view = latest;
    BatchReader reader = new BatchReader();
    for (TxBatch batch : batches) {
      long expected = view.position().seqno() + 1;
      Check.that(batch.firstSeqno() == expected, "batches follow", batch.firstSeqno(), expected);
      for (reader.open(batch); reader.next(); ) {
        view.record(reader.copyKey(), new TxId(batch.term(), reader.seqno()), reader.copyValue());
      }
      view = view.at(batch.last());
      applied.add(batch);
    }
    latest = view;
  }

  @Override
  public void maintain() {}

  @Override
  public void raiseRequestFloor(long millis) {
    Check.that(millis == 0, "a memory engine lacks no request ID");
  }

  @Override
  public TxId position() {
    return latest.position();
  }

  @Override
  public TxId flushed() {
    return flushed;
  }

  @Override
  public synchronized TxId flush() {
    flushed = position();
    return flushed;
  }

  @Override
  public View view() {
    return latest;
  }

  @Override
  public View viewAt(TxId version) {
    MemoryView view = latest;
    Refusals.requireStored(version, view.position());
    return view.at(version);
  }

  @Override
  public TxId oldest() {
    return TxId.ZERO;
  }

  @Override
  public void holdHistory(LongSupplier oldestPinned) {}

  @Override
  public synchronized TxId checkpoint(Path folder) {
    ByteWriter out = new ByteWriter(1024);
    for (TxBatch batch : applied) {
      out.putNumber(batch.term()).putNumber(batch.firstSeqno()).putNumber(batch.count());
      out.putSized(batch.payload(), 0, batch.payload().length);
    }
    try {
      Files.write(Files.createDirectory(folder).resolve(CHECKPOINT_FILE), out.toArray());
    } catch (IOException e) {
      throw new EngineException(EngineException.Kind.FAILED, "cannot write " + folder, e);
    }
    return flush();
  }

  @Override
  public TxId replaceWith(Path folder) {
    ByteReader in;
    try {
      in = new ByteReader(Files.readAllBytes(folder.resolve(CHECKPOINT_FILE)));
      Files.delete(folder.resolve(CHECKPOINT_FILE));
      Files.delete(folder);
    } catch (IOException e) {
      throw new EngineException(EngineException.Kind.FAILED, "cannot read " + folder, e);
    }
    List<TxBatch> batches = new ArrayList<>();
    while (in.remaining() > 0) {
      batches.add(
          new TxBatch(
              in.getNumber(), in.getNumber(), (int) in.getNumber(), in.getBytes(in.getLength())));
    }
    return replaceWith(batches);
  }

  /** Becomes the state that another engine's {@link #durableBatches} describe. */
  public synchronized TxId replaceWith(List<TxBatch> batches) {
    latest.retire();
    latest = MemoryView.empty();
    applied.clear();
    apply(batches);
    return flush();
  }

  @Override
  public EngineStats stats() {
    return new EngineStats(0, 0, 0, 0, false, 0, 0, 0, 0, 0);
  }

  @Override
  public DiskUsage diskUsage() {
    return DiskUsage.NONE;
  }

  @Override
  public void close() {
    flush();
  }
}
