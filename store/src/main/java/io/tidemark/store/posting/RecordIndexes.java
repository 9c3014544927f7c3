package io.tidemark.store.posting;

import io.tidemark.api.Names;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.RecordIndex;
import io.tidemark.api.procedure.RecordIndexer;
import io.tidemark.store.Catalog;
import io.tidemark.store.Catalogs;
import io.tidemark.store.CommitQueue;
import io.tidemark.store.Snapshot;
import io.tidemark.store.TablePast;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.View;
import io.tidemark.store.txn.TransactionOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the index of each application that declares one. It is handed batches as they commit, and
 * reads whatever it has missed from the log, or else from the engine, so it never holds the store
 * up.
 *
 * <p>One thread calls {@link #step}, and any may ask for a query. A failure, as of the disk or of
 * an application's code, only closes that index for a while. Queries then scan the rows.
 */
public final class RecordIndexes implements TransactionOptions.IndexFinder, AutoCloseable {
  /** Where a node has them, in its data folder. */
  public static final String FOLDER_NAME = "record-index";

  /** How long to wait after a step that left nothing to do. */
  public static final Duration PERIOD = Duration.ofMillis(50);

  private static final Logger LOG = LoggerFactory.getLogger(RecordIndexes.class);

  /** A posting takes about 70 bytes, and two runs are on the heap while one is written out. */
  private static final int POSTINGS_IN_RUN =
      (int) Math.min(480_000, Runtime.getRuntime().maxMemory() / 3000);

  private static final long UPKEEP_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MERGE_TURN_NANOS = Duration.ofMillis(25).toNanos();
  private static final long RETRY_NANOS = Duration.ofSeconds(30).toNanos();

  /** Far longer than a query may run, and so go on reading a file that has been replaced. */
  private static final long CLOSE_DELAY_NANOS = Duration.ofSeconds(20).toNanos();

  private record Closing(RunFile file, long dueNanos) {}

  private final Path folder;
  private final Engine engine;
  private final Catalogs catalogs;
  private final LongSupplier clock;
  private final int postingsInRun;
  private final CommitQueue commits;
  private final Map<String, ApplicationIndex> indexes = new ConcurrentHashMap<>();
  private final Map<String, Long> retryAtNanos = new HashMap<>();
  private final Deque<Closing> closings = new ArrayDeque<>();

  /** Those whose index has not caught up since it failed in a way that other nodes' would too. */
  private final Set<String> broken = ConcurrentHashMap.newKeySet();

  /** The batches up to this sequence number have been offered to the indexes. */
  private long offeredSeqno;

  private long upkeepAtNanos;

  public RecordIndexes(
      Path folder, Engine engine, CommitQueue commits, Catalogs catalogs, LongSupplier clock) {
    this(folder, engine, commits, catalogs, clock, POSTINGS_IN_RUN);
  }

  /** With smaller runs, a short test reaches many files and merges. */
  public RecordIndexes(
      Path folder,
      Engine engine,
      CommitQueue commits,
      Catalogs catalogs,
      LongSupplier clock,
      int postingsInRun) {
    this.folder = folder;
    this.engine = engine;
    this.catalogs = catalogs;
    this.clock = clock;
    this.postingsInRun = postingsInRun;
    this.commits = commits;
    upkeepAtNanos = clock.getAsLong();
  }

  /** An application's index for a query on this snapshot, or null if none can be used now. */
  @Override
  public @Nullable RecordIndex viewOf(Application application, Snapshot snapshot) {
    ApplicationIndex index = openIndexOf(application);
    return index == null
        ? null
        : index.view(
            snapshot.retired().through().seqno(), snapshot.committedPart().version().seqno());
  }

  @Override
  public boolean isBuilding(Application application) {
    ApplicationIndex index = openIndexOf(application);
    return !broken.contains(application.name())
        && (index == null ? application.recordIndexer() != null : index.isBehind());
  }

  private @Nullable ApplicationIndex openIndexOf(Application application) {
    ApplicationIndex index = commits.isStale() ? null : indexes.get(application.name());
    return index != null && index.application().equals(application) ? index : null;
  }

  /** Does a slice of work, and says whether an index has more to rebuild at once. */
  public boolean step() {
    if (commits.isStale()) {
      List.copyOf(indexes.keySet()).forEach(this::closeIndex);
      commits.clear();
      upkeepAtNanos = clock.getAsLong();
    }
    if (clock.getAsLong() - upkeepAtNanos >= 0) {
      upkeepAtNanos = clock.getAsLong() + UPKEEP_NANOS;
      maintain();
    }
    long due = commits.committedSeqno();
    long slowest = indexes.values().stream().mapToLong(ApplicationIndex::examined).min().orElse(0);
    // A rebuild gets no further than the engine, so the batches beyond that are kept for it.
    List<TxBatch> batches =
        commits.after(Math.min(offeredSeqno, Math.max(slowest, engine.position().seqno())));
    offeredSeqno = due;
    boolean isRebuilding = false;
    for (ApplicationIndex index : List.copyOf(indexes.values())) {
      try {
        isRebuilding |= advance(index, batches, due);
      } catch (IOException
          | RuntimeException
          | LinkageError
          | StackOverflowError
          | AssertionError e) {
        failed(index.application().name(), e);
      }
    }
    return isRebuilding;
  }

  @Override
  public void close() {
    List.copyOf(indexes.keySet()).forEach(this::closeIndex);
    closeFilesDueBy(clock.getAsLong() + CLOSE_DELAY_NANOS);
  }

  private boolean advance(ApplicationIndex index, List<TxBatch> batches, long due)
      throws IOException {
    long startNanos = clock.getAsLong();
    index.add(batches);
    boolean rebuilt = false;
    if (index.examined() < due) {
      rebuilt = catchUp(index);
      index.add(batches);
    }
    index.compareWith(due);
    if (!index.isBehind()) {
      broken.remove(index.application().name());
    }
    // Merging gets as much time as adding took, or a rebuild would leave ever more files.
    long nowNanos = clock.getAsLong();
    long untilNanos = nowNanos + Math.max(MERGE_TURN_NANOS, nowNanos - startNanos);
    while (index.mergeSlice() && clock.getAsLong() - untilNanos < 0) {
      // The slice has done the work.
    }
    return rebuilt && index.isBehind();
  }

  /**
   * Adds some of what the index has missed, and says whether there was any. Segments have those
   * rows in key order, which makes them too dear to catch up from under a heavy load.
   */
  private boolean catchUp(ApplicationIndex index) throws IOException {
    long before = index.examined();
    try (View state = engine.view()) {
      if (!index.findsFilesIn(state)) {
        index.add(commits.fromLog(before));
      }
      return index.examined() > before || (!index.isOvertakenIn(state) && index.rebuildFrom(state));
    }
  }

  /** Opens and closes indexes as applications come and go, and tends the others. */
  private void maintain() {
    closeFilesDueBy(clock.getAsLong());
    View state = engine.view();
    try (Snapshot snapshot = Snapshot.of(state)) {
      Catalog catalog = catalogs.at(snapshot);
      List<Application> applications = catalog.applications();
      for (ApplicationIndex index : List.copyOf(indexes.values())) {
        if (!applications.contains(index.application()) || index.isOvertakenIn(state)) {
          closeIndex(index.application().name());
        }
      }
      retryAtNanos.values().removeIf(atNanos -> clock.getAsLong() - atNanos >= 0);
      applications.forEach(application -> maintain(application, catalog.past(), state));
    }
  }

  private void maintain(Application application, TablePast past, View state) {
    String name = application.name();
    try {
      ApplicationIndex index = indexes.get(name);
      RecordIndexer indexer =
          index != null || retryAtNanos.containsKey(name) ? null : application.recordIndexer();
      if (index != null) {
        index.maintain(state, engine.flushed().seqno(), past.leftBy(name));
      } else if (indexer != null) {
        Path own = folder.resolve(Names.require("application", name));
        indexes.put(
            name,
            new ApplicationIndex(
                application, indexer, own, postingsInRun, state, this::closeLater));
      }
    } catch (IOException
        | RuntimeException
        | LinkageError
        | StackOverflowError
        | AssertionError e) {
      failed(name, e);
    }
  }

  private void failed(String application, Throwable cause) {
    LOG.warn(
        "The index of the record of {} has failed, and will be opened again", application, cause);
    if (!(cause instanceof IOException
        || cause instanceof UncheckedIOException
        || cause instanceof EngineException)) {
      broken.add(application);
    }
    closeIndex(application);
    retryAtNanos.put(application, clock.getAsLong() + RETRY_NANOS);
  }

  private void closeIndex(String application) {
    try (var _ = indexes.remove(application)) {
      // Queries no longer find it.
    } catch (IOException e) {
      LOG.warn("The index of the record of {} did not close cleanly", application, e);
    }
  }

  private void closeLater(RunFile file) {
    closings.add(new Closing(file, clock.getAsLong() + CLOSE_DELAY_NANOS));
  }

  private void closeFilesDueBy(long nanos) {
    while (!closings.isEmpty() && nanos - closings.getFirst().dueNanos >= 0) {
      try {
        closings.removeFirst().file.close();
      } catch (IOException e) {
        LOG.warn("A file of an index did not close cleanly", e);
      }
    }
  }
}
