package io.tidemark.store.engine.rocks.flush;

import io.tidemark.store.data.Horizon;
import io.tidemark.store.engine.rocks.buffer.BufferedRow;
import io.tidemark.store.engine.rocks.buffer.SortedRows;
import io.tidemark.store.engine.rocks.buffer.WriteBuffer;
import io.tidemark.store.engine.rocks.cache.CacheWriter;
import io.tidemark.store.engine.rocks.db.AtomicWrites;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.ColumnFiles;
import io.tidemark.store.engine.rocks.db.DataFiles;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.db.EngineThreads;
import io.tidemark.store.engine.rocks.db.StateHeader;
import io.tidemark.store.engine.rocks.read.ReadState;
import io.tidemark.store.engine.rocks.read.Shortcut;
import io.tidemark.store.engine.rocks.record.RecordSegment;
import io.tidemark.store.engine.rocks.record.RecordSegments;
import io.tidemark.store.engine.rocks.record.SegmentTally;
import io.tidemark.store.engine.rocks.recordfile.RecordWriter;
import io.tidemark.store.engine.rocks.undo.UndoMerge;
import io.tidemark.store.engine.rocks.undo.UndoRun;
import io.tidemark.store.engine.rocks.values.NewValues;
import io.tidemark.store.engine.rocks.values.ValueFiles;
import io.tidemark.store.engine.rocks.values.ValueList;
import io.tidemark.store.engine.rocks.values.ValuePlace;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Makes one buffer durable. Its rows are sorted into {@link StagedFiles} and files of values. The
 * lists of those and of the undo runs, and the position, go to RocksDB as one write, whose own
 * flush commits the whole. A step that fails may be run again.
 *
 * <p>A helper writes the files of the write-once columns, which are about a third of the work.
 */
final class Flush {
  private final Database database;
  private final RecordSegments segments;
  private final RecordWriter record;
  private final ValueFiles valueFiles;
  private final long number;
  private final WriteBuffer buffer;
  private final ReadState sealed;
  private final StateHeader head;
  private final Pace pace;
  private @Nullable UndoRun merged;
  private @Nullable RecordSegment grownSegment;
  private @Nullable ValueList valueList;
  private @Nullable StagedFiles files;
  private boolean written;
  private boolean ingested;
  private volatile boolean done;

  /** Takes over a hold on {@code sealed}, which has this buffer's layers and no others. */
  Flush(
      Database database,
      RecordSegments segments,
      RecordWriter record,
      ValueFiles valueFiles,
      long number,
      WriteBuffer buffer,
      ReadState sealed,
      StateHeader head) {
    this.database = database;
    this.segments = segments;
    this.record = record;
    this.valueFiles = valueFiles;
    this.number = number;
    this.buffer = buffer;
    this.sealed = sealed;
    this.head = head;
    // In half the time that it took to fill, so that it ends well before the next one is full.
    this.pace =
        new Pace(buffer.flushedBytes(), buffer.nanosSinceFirstWrite() / 2, System.nanoTime());
  }

  WriteBuffer buffer() {
    return buffer;
  }

  StateHeader head() {
    return head;
  }

  /** The run that has taken the place of the young ones up to the head, if there were any. */
  @Nullable UndoRun mergedRun() {
    return merged;
  }

  void hurry() {
    pace.hurry();
  }

  void run(ExecutorService helper) {
    if (files == null) {
      DataFiles.writeUntilSound(() -> stage(helper));
    }
    StagedFiles staged = Objects.requireNonNull(files);
    if (!written) {
      database.writeGathered();
      written = true;
    }
    database.flush();
    if (!ingested) {
      staged.ingest(database);
      ingested = true;
    }
    // Until this check, a start may go back to the flush before, and needs that one's files.
    database.checkNewFiles();
    staged.deleteOthers(database.folder());
    record.flushed();
    valueFiles.adopt(Objects.requireNonNull(valueList));
    if (grownSegment != null) {
      segments.flushed(grownSegment);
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

  private void stage(ExecutorService helper) {
    String undoName = StagedFiles.nameOf(number, Column.UNDO);
    try (var undo = new UndoMerge(sealed.runs(), database, undoName);
        var values =
            new NewValues(
                valueFiles,
                sealed::cachedPlace,
                sealed.storedSeqno(),
                head.position().seqno(),
                !buffer.isSpilled())) {
      database.gather(writes -> stage(writes, undo, values, helper));
      values.keep();
    }
  }

  /** Sorts each column once, for its file and for the undo run. */
  private void stage(
      AtomicWrites writes, UndoMerge undo, NewValues values, ExecutorService helper) {
    record.stage(head.position().seqno(), writes);
    CacheWriter caches = sealed.cacheWriter();
    SegmentTally segment = segments.next(number, Horizon.read(sealed::get).period());
    StagedFiles staged =
        StagedFiles.write(
            database,
            number,
            newFile -> {
              inParallel(
                  column ->
                      stage(
                          column,
                          segment.prefix(),
                          newFile,
                          values,
                          column == Column.LARGE
                              ? row -> observeLarge(row, values, undo, caches)
                              : observerOf(column, undo, caches, segment)),
                  helper);
              valueList = values.finish(writes);
              merged = undo.finish(values.historyBytes(), writes);
            });
    if (caches != null) {
      caches.finish();
    }
    grownSegment = segment.finish(writes);
    buffer.copyMeta(writes);
    staged.put(writes);
    head.put(writes);
    files = staged;
  }

  /** Stages every column. Even if that fails, the helper has ended when this does. */
  private static void inParallel(Consumer<Column> stage, ExecutorService helper) {
    Map<Boolean, List<Column>> byWrittenOnce =
        Column.stored().stream().collect(Collectors.partitioningBy(Column::isWrittenOnce));
    Future<?> helped =
        helper.submit(() -> byWrittenOnce.getOrDefault(true, List.of()).forEach(stage));
    try {
      byWrittenOnce.getOrDefault(false, List.of()).forEach(stage);
    } finally {
      EngineThreads.await(helped);
    }
  }

  /**
   * Whether a key came and went within the buffer, as most holds and the items of a queue do. No
   * file or cache has it, so it needs no delete, which scans and compactions would have to pass
   * over.
   */
  private boolean isFleeting(BufferedRow row) {
    // The rows of a spilled buffer may lack their priors.
    return row.isDelete()
        && row.oldestSeqno() > sealed.storedSeqno()
        && !buffer.isSpilled()
        && sealed.takes(Shortcut.FLEETING_KEYS);
  }

  /** What else is made of a column's rows while they pass in key order. */
  private Consumer<BufferedRow> observerOf(
      Column column, UndoMerge undo, @Nullable CacheWriter caches, SegmentTally segment) {
    if (column.isWrittenOnce()) {
      return column == Column.RECORD ? segment::add : _ -> {};
    }
    return row -> {
      undo.add(null, row);
      if (caches != null && !isFleeting(row)) {
        caches.add(column, row);
      }
    };
  }

  private void observeLarge(
      BufferedRow row, NewValues values, UndoMerge undo, @Nullable CacheWriter caches) {
    undo.add(values.replace(row), row);
    ValuePlace place = row.isDelete() ? null : values.lastPlace();
    if (caches != null && place != null) {
      caches.add(row, place);
    } else if (caches != null && !isFleeting(row)) {
      caches.add(Column.LARGE, row);
    }
  }

  private void stage(
      Column column,
      byte[] segmentPrefix,
      Function<Column, Path> newFile,
      NewValues values,
      Consumer<BufferedRow> observer) {
    SortedRows rows = sealed.layers().sorted(buffer, column);
    if (rows == null) {
      return;
    }
    var writer = new ColumnWriter(database, column, () -> newFile.apply(column), pace);
    switch (column) {
      case RECORD -> writer.prefixEachKey(segmentPrefix);
      case DATED -> lastDatedKey().ifPresent(writer::cutAfter);
      case SMALL, APPEND -> writer.leaveOut(this::isFleeting);
      case LARGE -> {
        writer.leaveOut(this::isFleeting);
        writer.storeBy(values::store);
      }
      default -> {}
    }
    writer.write(rows, observer);
  }

  /**
   * Nearly all of a flush's dated IDs lie beyond this key. In a file of their own they overlap no
   * other, so no compaction ever rewrites them.
   */
  private Optional<byte[]> lastDatedKey() {
    return new ColumnFiles(database, Column.DATED).lastKey();
  }
}
