package io.tidemark.store.engine.rocks;

import io.tidemark.store.data.ByteWriter;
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
  private final long number;
  private final WriteBuffer buffer;
  private final Generation sealed;
  private final Head head;
  private final Pace pace;
  private final List<UndoRun> merged = new ArrayList<>();
  private @Nullable StagedFiles files;
  private boolean written;
  private volatile boolean done;

  /** Takes over a hold on {@code sealed}, which has this buffer's layers and no others. */
  Flush(Database database, long number, WriteBuffer buffer, Generation sealed, Head head) {
    this.database = database;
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

  Head head() {
    return head;
  }

  /** The run, if any, that has taken the place of the young ones up to the head. */
  List<UndoRun> mergedRuns() {
    return merged;
  }

  void hurry() {
    pace.hurry();
  }

  void run() {
    StagedFiles staged =
        files != null ? files : StagedFiles.write(database, number, sealed.layers(), pace);
    files = staged;
    if (!written) {
      database.write(writes -> gather(staged, writes));
      written = true;
    }
    database.flush();
    staged.deleteOthers(database.folder());
    staged.ingest(database);
  }

  boolean isDone() {
    return done;
  }

  /** Ends a flush that has been published, and lets go of the buffer's memory. */
  void end() {
    done = true;
    sealed.release();
    buffer.holders().release();
  }

  private void gather(StagedFiles staged, Writes writes) {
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
    List<UndoRun> young = sealed.runs().stream().filter(UndoRun::young).toList();
    merged.clear();
    if (!young.isEmpty()) {
      merged.add(UndoMerge.merge(sealed, young, writes));
      merged.getFirst().put(writes);
    }
    buffer.copyMeta(writes);
    staged.put(writes);
    head.put(writes);
  }
}
