package io.tidemark.store.engine.rocks.flush;

import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.engine.rocks.buffer.RowCursor;
import io.tidemark.store.engine.rocks.buffer.RowMerge;
import io.tidemark.store.engine.rocks.buffer.WriteBuffer;
import io.tidemark.store.engine.rocks.db.AtomicWrites;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.db.StateHeader;
import io.tidemark.store.engine.rocks.read.ReadState;
import io.tidemark.store.engine.rocks.record.RecordSegment;
import io.tidemark.store.engine.rocks.record.RecordSegments;
import io.tidemark.store.engine.rocks.undo.UndoMerge;
import io.tidemark.store.engine.rocks.undo.UndoRun;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes one buffer durable. Columns with many rows are merged into {@link StagedFiles}. The rest,
 * which are large values, undo blocks and the position, go to RocksDB as one write, whose own flush
 * commits the whole. A step that fails may be run again.
 */
final class Flush {
  private final Database database;
  private final RecordSegments segments;
  private final long number;
  private final WriteBuffer buffer;
  private final ReadState sealed;
  private final StateHeader head;
  private final Pace pace;
  private final List<UndoRun> merged = new ArrayList<>();
  private @Nullable StagedFiles files;
  private boolean written;
  private volatile boolean done;

  /** Takes over a hold on {@code sealed}, which has this buffer's layers and no others. */
  Flush(
      Database database,
      RecordSegments segments,
      long number,
      WriteBuffer buffer,
      ReadState sealed,
      StateHeader head) {
    this.database = database;
    this.segments = segments;
    this.number = number;
    this.buffer = buffer;
    this.sealed = sealed;
    this.head = head;
    // In half the time that it took to fill, so that it ends well before the next one is full.
    this.pace = new Pace(buffer.bytes(), buffer.nanosSinceFirstWrite() / 2);
  }

  WriteBuffer buffer() {
    return buffer;
  }

  StateHeader head() {
    return head;
  }

  /** The runs that have taken the place of the young ones up to the head. */
  List<UndoRun> mergedRuns() {
    return merged;
  }

  void hurry() {
    pace.hurry();
  }

  void run() {
    StagedFiles staged = files != null ? files : stage();
    files = staged;
    if (!written) {
      database.write(writes -> gather(staged, writes));
      written = true;
    }
    database.flush();
    staged.deleteOthers(database.folder());
    staged.ingest(database);
    if (staged.segment() != null) {
      segments.flushed(staged.segment());
    }
  }

  boolean isDone() {
    return done;
  }

  /** Ends a flush that has been published, and lets go of the buffer's memory. */
  void end() {
    done = true;
    buffer.noteFlushed();
    sealed.release();
    buffer.references().release();
  }

  private StagedFiles stage() {
    RecordSegment segment = segments.next(number, Horizon.read(sealed::get).period());
    return StagedFiles.write(database, number, segment, sealed.layers(), pace);
  }

  private void gather(StagedFiles staged, AtomicWrites writes) {
    ByteWriter value = new ByteWriter(4096);
    for (RowMerge rows = sealed.layers().merge(Column.LARGE); rows.isValid(); rows.next()) {
      RowCursor row = rows.row();
      if (row.isDelete()) {
        writes.delete(Column.LARGE, row.copyKey());
      } else {
        value.truncate(0);
        value.put(row.array(), row.valueOffset(), row.valueLength());
        writes.put(Column.LARGE, row.copyKey(), value);
      }
    }
    merged.clear();
    merged.addAll(UndoMerge.mergeYoung(sealed, sealed.runs(), writes));
    buffer.copyMeta(writes);
    staged.put(writes);
    head.put(writes);
  }
}
