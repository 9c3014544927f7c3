package io.tidemark.store.engine.rocks.read;

import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.rocks.buffer.Layers;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.RecordSource;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** One scan of a read state, which jumps over the {@link Gaps} that are known and finds others. */
final class GapScan {
  /** Fewer deletes than this are quicker to pass over than to remember. */
  private static final int LEAST_DELETES = 256;

  /** This many in RocksDB's files cost a scan about a millisecond, which compaction would save. */
  private static final int DELETES_WORTH_COMPACTING = 4096;

  private static final int MOST_FOUND = 256;

  private final Layers layers;
  private final RecordSource stored;
  private final ObjLongConsumer<ScanRange> crowded;
  private final List<Gaps.Gap> found = new ArrayList<>();
  private long skipped;

  /** Tells {@code crowded} of ranges in which RocksDB holds many deletes, and how many. */
  GapScan(Layers layers, RecordSource stored, ObjLongConsumer<ScanRange> crowded) {
    this.layers = layers;
    this.stored = stored;
    this.crowded = crowded;
  }

  void run(
      Gaps known, Column column, ScanRange range, boolean cache, RecordSource.Visitor visitor) {
    Finder finder = new Finder(range, layers.serial(), visitor);
    byte[] reached = range.start();
    for (Gaps.Gap gap : known.in(range)) {
      layers.scan(
          this::scanStored, column, range.between(reached, gap.range().start()), cache, finder);
      if (finder.wanted) {
        finder.renews |= gap.serial() < layers.serial();
        layers.scanSince(gap.serial(), gap.range(), finder);
      }
      if (!finder.wanted) {
        break;
      }
      reached = gap.range().end();
    }
    if (finder.wanted) {
      layers.scan(this::scanStored, column, range.between(reached, range.end()), cache, finder);
    }
    finder.finish();
    skipped = finder.allDeletes;
  }

  List<Gaps.Gap> found() {
    return found;
  }

  /** How many deleted keys the scan had to pass over. */
  long skipped() {
    return skipped;
  }

  /**
   * RocksDB runs on to its own next row, however early the layers end the scan. So its gaps are
   * recorded too, as facts about the stored state.
   */
  private void scanStored(
      Column column, ScanRange range, boolean cache, RecordSource.Visitor visitor) {
    Finder finder = new Finder(range, layers.storedSerial(), visitor);
    stored.scan(column, range, cache, finder);
    finder.finish();
    ScanRange span = finder.deletesSpan;
    if (span != null && finder.allDeletes >= Math.max(DELETES_WORTH_COMPACTING, finder.rows)) {
      crowded.accept(span, finder.allDeletes);
    }
  }

  /** Watches the stretches between one row and the next. */
  private final class Finder implements RecordSource.Visitor {
    private final ScanRange range;
    private final long serial;
    private final RecordSource.Visitor visitor;
    private byte @Nullable [] lastRow;
    private long deletes;
    long allDeletes;
    long rows;

    /** From the start of the first stretch with any deletes to the end of the last. */
    @Nullable ScanRange deletesSpan;

    /** Whether this stretch holds the start of an older gap. Each is renewed in one piece only. */
    boolean renews;

    boolean wanted = true;

    Finder(ScanRange range, long serial, RecordSource.Visitor visitor) {
      this.range = range;
      this.serial = serial;
      this.visitor = visitor;
    }

    @Override
    public boolean visit(byte[] key, byte[] value) {
      if (deletes > 0 || renews) {
        endStretch(range.edgeBefore(key));
      }
      lastRow = key;
      rows++;
      wanted = visitor.visit(key, value);
      return wanted;
    }

    @Override
    public void skipped(long count) {
      deletes += count;
      allDeletes += count;
      visitor.skipped(count);
    }

    void finish() {
      if (wanted && (deletes > 0 || renews)) {
        endStretch(range.end());
      }
    }

    private void endStretch(byte[] end) {
      ScanRange stretch =
          range.between(lastRow == null ? range.start() : range.edgeAfter(lastRow), end);
      if ((deletes >= LEAST_DELETES || renews) && !stretch.isEmpty() && found.size() < MOST_FOUND) {
        found.add(new Gaps.Gap(stretch, serial));
      }
      deletesSpan = deletesSpan == null ? stretch : range.between(deletesSpan.start(), end);
      deletes = 0;
      renews = false;
    }
  }
}
