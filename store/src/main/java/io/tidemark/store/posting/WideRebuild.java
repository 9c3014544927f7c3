package io.tidemark.store.posting;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.Check;
import io.tidemark.api.procedure.RecordIndexer;
import io.tidemark.store.data.ByteSlice;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.engine.RecordFileId;
import io.tidemark.store.engine.View;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Makes the runs of several consecutive spans of the record at once, each on a thread of its own. A
 * run ends at its last row, and the next must begin there. So each span ends with a transaction
 * that has a row of the application.
 *
 * @param leastSpanBytes a span has this much of the record's files, so that few runs end early
 */
record WideRebuild(
    RecordIndexer indexer,
    RecordTables tables,
    Path folder,
    int postingsInRun,
    int threads,
    long leastSpanBytes) {
  /** Each holds up to two runs on the heap. */
  static final int USUAL_THREADS =
      Math.clamp(
          Math.min(
              (Runtime.getRuntime().availableProcessors() + 1) / 2,
              Runtime.getRuntime().maxMemory() / (512 << 20)),
          1,
          4);

  static final long USUAL_SPAN_BYTES = 24 << 20;

  /** How far before the end of a file a span may end. */
  private static final int SEARCHED_TRANSACTIONS = 64;

  /** Other work for the calling thread, which says whether there was any. */
  interface Meanwhile {
    boolean step() throws IOException;
  }

  /** Where the next spans after a transaction end. Empty unless there are several. */
  List<Long> endsAfter(long examined, View state) {
    List<Long> ends = new ArrayList<>();
    long bytes = 0;
    for (RecordFileId file : state.recordFiles()) {
      bytes += file.through() > examined + SEARCHED_TRANSACTIONS ? file.rowBytes() : 0;
      if (bytes >= leastSpanBytes) {
        long end = lastRowNearEndOf(file, examined, state);
        if (end == 0 || ends.size() == threads) {
          break;
        }
        ends.add(end);
        bytes = 0;
      }
    }
    return ends.size() > 1 ? ends : List.of();
  }

  /**
   * Returns the spans' runs, oldest first.
   *
   * @param after where the first run begins
   * @param examined the application has no row from there up to and with this transaction
   */
  List<RunFile> build(long after, long examined, List<Long> ends, View state, Meanwhile meanwhile)
      throws IOException {
    var files = new ConcurrentSkipListMap<Long, RunFile>();
    // New threads have the priority of the one that starts them.
    try (var workers =
        Executors.newThreadPerTaskExecutor(
            Thread.ofPlatform().daemon().name("indexer-", 1).factory())) {
      List<Future<?>> spans = new ArrayList<>();
      long start = after;
      for (long end : ends) {
        var first = new OpenRun(start, indexer);
        long from = Math.max(start, examined);
        spans.add(workers.submit(() -> index(first, from, end, state, files)));
        start = end;
      }
      while (!spans.stream().allMatch(Future::isDone) && meanwhile.step()) {
        // The step has done the work.
      }
      for (Future<?> span : spans) {
        await(span);
      }
      return List.copyOf(files.values());
    } catch (IOException | RuntimeException | Error e) {
      for (RunFile file : files.values()) {
        file.close();
      }
      throw e;
    }
  }

  /** The last transaction with a row of the application, or zero. */
  private long lastRowNearEndOf(RecordFileId file, long examined, View state) {
    long floor = Math.max(examined, file.after());
    long found = 0;
    for (int back = 1; found == 0 && back <= SEARCHED_TRANSACTIONS; back *= 8) {
      long from = Math.max(floor, file.through() - back);
      try (Cursor rows = state.scanInCommitOrder(from, file.through()).orElseThrow()) {
        while (rows.next()) {
          found = tables.of(ByteSlice.of(rows.key())) == null ? found : rows.value().seqno();
        }
      }
    }
    return found;
  }

  private boolean index(
      OpenRun first,
      long from,
      long through,
      View state,
      ConcurrentSkipListMap<Long, RunFile> files)
      throws IOException {
    OpenRun open = first;
    try (Cursor rows = state.scanInCommitOrder(from, through).orElseThrow()) {
      for (long seqno = from; rows.next(); ) {
        Versioned row = rows.value();
        if (row.seqno() > seqno && open.isFull(postingsInRun)) {
          files.put(open.after(), open.writeInto(folder));
          open = open.successor();
        }
        seqno = row.seqno();
        open.addStored(rows.key(), row, tables);
      }
    }
    open.mark();
    Check.that(open.through() == through, "a span ends at a row", open.through(), through);
    files.put(open.after(), open.writeInto(folder));
    return true;
  }

  private static void await(Future<?> span) throws IOException {
    try {
      var _ = Uninterruptibles.getUninterruptibly(span);
    } catch (ExecutionException e) {
      Throwable cause = Objects.requireNonNull(e.getCause());
      Throwables.throwIfInstanceOf(cause, IOException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IllegalStateException(cause);
    }
  }
}
