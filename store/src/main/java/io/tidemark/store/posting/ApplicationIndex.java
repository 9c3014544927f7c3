package io.tidemark.store.posting;

import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.RecordIndex;
import io.tidemark.api.procedure.RecordIndexer;
import io.tidemark.store.TablePast;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.data.batch.AppendFinder;
import io.tidemark.store.engine.AppendedRows;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.engine.View;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One application's runs. One thread changes them, and any may ask for a {@link #view}. */
final class ApplicationIndex implements AutoCloseable {
  private static final int MOST_REBUILT_TRANSACTIONS = 1 << 18;
  private static final int MOST_REBUILT_BYTES = 32 << 20;

  private record Runs(List<RunFile> files, OpenRun open) {}

  private final Application application;
  private final RecordIndexer indexer;
  private final RecordTables tables;
  private final Path folder;
  private final int postingsInRun;
  private final Consumer<RunFile> closeLater;
  private volatile Runs runs;
  private @Nullable RunMerge merge;

  /** Every transaction up to this one has been looked at. */
  private long examined;

  private volatile boolean isBehind = true;

  /** Takes up the folder's files. Those that it no longer needs go to {@code closeLater}. */
  ApplicationIndex(
      Application application,
      RecordIndexer indexer,
      Path folder,
      int postingsInRun,
      View state,
      Consumer<RunFile> closeLater)
      throws IOException {
    this.application = application;
    this.indexer = indexer;
    this.folder = folder;
    this.postingsInRun = postingsInRun;
    this.closeLater = closeLater;
    tables = new RecordTables(application.tables());
    IndexedTables.require(folder, tables.names(), state);
    long retired = retiredSeqno(state);
    List<RunFile> files = RunFolder.openSound(folder, indexer.version(), state, retired);
    examined = files.isEmpty() ? retired : files.getLast().through();
    runs = new Runs(files, new OpenRun(examined, indexer));
  }

  Application application() {
    return application;
  }

  long examined() {
    return examined;
  }

  /** Notes whether it has come as far as this transaction, which it should have. */
  void compareWith(long dueSeqno) {
    isBehind = examined < dueSeqno;
  }

  /** What the last such comparison found. Any thread may ask. */
  boolean isBehind() {
    return isBehind;
  }

  /** The index for a version, or null if it has nothing of that, or lacks its oldest rows. */
  @Nullable RecordIndex view(long retiredSeqno, long committedSeqno) {
    Runs now = runs;
    List<PostingRun> all = new ArrayList<>(now.files);
    all.add(now.open);
    return all.getFirst().after() > retiredSeqno ? null : RunsView.upTo(all, committedSeqno);
  }

  /** Adds what is new in these batches, as far as they follow without a gap. */
  void add(List<TxBatch> batches) throws IOException {
    for (TxBatch batch : batches) {
      if (batch.firstSeqno() <= examined + 1 && batch.lastSeqno() > examined) {
        runs.open.addAll(AppendFinder.rowsOf(batch), examined, tables);
        finishThrough(batch.lastSeqno());
      }
    }
    runs.open.mark();
  }

  /** Adds the next stretch of the state's record, and says whether there was any. */
  boolean rebuildFrom(View state) throws IOException {
    return rebuildFrom(state, WideRebuild.USUAL_THREADS, WideRebuild.USUAL_SPAN_BYTES);
  }

  /** The same, where so many threads may each take so many bytes of the record's files. */
  boolean rebuildFrom(View state, int threads, long spanBytes) throws IOException {
    var wide = new WideRebuild(indexer, tables, folder, postingsInRun, threads, spanBytes);
    List<Long> ends = findsFilesIn(state) ? wide.endsAfter(examined, state) : List.of();
    if (ends.isEmpty()) {
      return rebuildAlone(state);
    }
    if (runs.open.size() > 0) {
      seal();
    }
    List<RunFile> built = wide.build(runs.open.after(), examined, ends, state, this::mergeSlice);
    examined = ends.getLast();
    runs =
        new Runs(
            Stream.concat(runs.files.stream(), built.stream()).toList(),
            new OpenRun(examined, indexer));
    return true;
  }

  private boolean rebuildAlone(View state) throws IOException {
    long limit = Math.min(state.position().seqno(), examined + MOST_REBUILT_TRANSACTIONS);
    if (limit <= examined) {
      return false;
    }
    try (Cursor inOrder = state.scanInCommitOrder(examined, limit).orElse(null)) {
      finishThrough(inOrder == null ? addFromSegments(state, limit) : addFromFiles(inOrder, limit));
    }
    runs.open.mark();
    return true;
  }

  /** Returns the last transaction that it has come to. */
  private long addFromSegments(View state, long limit) throws IOException {
    AppendedRows stretch = AppendedRows.read(state, examined, limit, MOST_REBUILT_BYTES);
    for (AppendedRows.Appended row : stretch.rows()) {
      addStored(row.key(), row.stored());
    }
    return stretch.through();
  }

  /** Returns the last transaction that it has come to. It holds one row at a time. */
  private long addFromFiles(Cursor inOrder, long limit) throws IOException {
    for (long bytes = 0; inOrder.next(); ) {
      byte[] key = inOrder.key();
      Versioned row = inOrder.value();
      if (bytes >= MOST_REBUILT_BYTES && row.seqno() > examined + 1) {
        return row.seqno() - 1;
      }
      addStored(key, row);
      bytes += key.length + row.value().length;
    }
    return limit;
  }

  /** Whether the next rows lie in the record's files, which give them faster than the log does. */
  boolean findsFilesIn(View state) {
    return state.inCommitOrderAfter() <= examined && examined < state.position().seqno();
  }

  private void addStored(byte[] storedKey, Versioned row) throws IOException {
    if (row.seqno() > examined + 1) {
      finishThrough(row.seqno() - 1);
    }
    runs.open.addStored(storedKey, row, tables);
  }

  /**
   * Hands the files whose rows have retired to {@link RetiredRuns}, and begins a merge if one is
   * due. If a file is damaged, it throws, after which the index must be opened again.
   *
   * @param flushedSeqno files beyond it stay small, since a crash of the engine costs them
   * @param left the tables that the application's versions have given up
   */
  void maintain(View state, long flushedSeqno, List<TablePast.Former> left) throws IOException {
    long retired = retiredSeqno(state);
    for (RunFile file : runs.files) {
      if (file.damage() != null) {
        throw new IOException(file.path() + " is damaged", file.damage());
      }
    }
    if (runs.open.size() > 0 && runs.open.firstSeqno() <= retired) {
      seal(); // A query finds the index of retired rows only in files.
    }
    if (merge == null) {
      List<RunFile> old = runs.files.stream().filter(file -> file.through() <= retired).toList();
      for (RunFile file : old) {
        if (left.stream().noneMatch(former -> mayLackRowsOf(former, file))) {
          RetiredRuns.retire(file.path());
        }
      }
      replace(old, List.of());
      List<RunFile> safe =
          runs.files.stream().filter(file -> file.through() <= flushedSeqno).toList();
      merge = RunMerge.beginDue(safe, folder);
    }
  }

  /** A version that has the table again would take such a file from the archive for a whole one. */
  private boolean mayLackRowsOf(TablePast.Former former, RunFile file) {
    return file.after() < former.throughSeqno()
        && application.tables().stream().noneMatch(table -> table.name().equals(former.table()));
  }

  /** Whether rows have retired before they were indexed, so that it must be opened again. */
  boolean isOvertakenIn(View state) {
    return retiredSeqno(state) > examined;
  }

  /** Does a slice of the merge that is under way, and says whether there was one. */
  boolean mergeSlice() throws IOException {
    RunMerge running = merge;
    RunFile merged = running == null ? null : running.step();
    if (running != null && merged != null) {
      merge = null;
      running.close();
      replace(running.inputs(), List.of(merged));
    }
    return running != null;
  }

  /** Also deletes the files that were found damaged. */
  @Override
  public void close() throws IOException {
    runs.files.forEach(closeLater);
    try (var _ = merge) {
      for (RunFile file : runs.files) {
        if (file.damage() != null) {
          Files.deleteIfExists(file.path());
        }
      }
    }
  }

  /**
   * Notes that all rows through a transaction are in, and writes the open run out if it is full.
   */
  private void finishThrough(long seqno) throws IOException {
    examined = seqno;
    if (runs.open.isFull(postingsInRun)) {
      seal();
    }
  }

  private void seal() throws IOException {
    OpenRun open = runs.open;
    List<RunFile> files = new ArrayList<>(runs.files);
    files.add(open.writeInto(folder));
    runs = new Runs(files, open.successor());
  }

  private void replace(List<RunFile> old, List<RunFile> replacements) throws IOException {
    if (old.isEmpty()) {
      return;
    }
    List<RunFile> files = new ArrayList<>(runs.files);
    files.addAll(files.indexOf(old.getFirst()), replacements);
    files.removeAll(old);
    runs = new Runs(files, runs.open);
    old.forEach(closeLater);
    for (RunFile file : old) {
      Files.deleteIfExists(file.path());
    }
  }

  private static long retiredSeqno(View state) {
    return Horizon.read(state::get).retiredThrough().seqno();
  }
}
