package io.tidemark.store.engine.rocks.merge;

import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import io.tidemark.api.Check;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.DataFiles;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.db.EngineFailures;
import io.tidemark.store.engine.rocks.db.TableShape;
import io.tidemark.store.engine.rocks.db.Tuning;
import io.tidemark.store.engine.rocks.hook.CompactionHook;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.rocksdb.SstFileMetaData;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes on the compactions of one database that suit it. Thread-safe. */
public final class TableMerges implements CompactionHook.Worker {
  private static final Logger LOG = LoggerFactory.getLogger(TableMerges.class);

  /** These have short rows and scattered keys, and so nearly all the rows that are compacted. */
  private static final Set<Column> COLUMNS =
      Set.of(Column.SMALL, Column.UNDATED, Column.REMEMBERED);

  /** Each takes under a megabyte. */
  private static final int MOST_RUNS = 64;

  private static final String PREFIX = "merged-";

  private final Database database;
  private final AtomicLong names = new AtomicLong();
  private final AtomicLong merges = new AtomicLong();
  private final AtomicLong failures = new AtomicLong();

  private TableMerges(Database database) {
    this.database = database;
  }

  /** Deletes what a crash has left, and takes the database's compactions from now on. */
  public static TableMerges start(Database database) {
    try {
      for (Path file : MoreFiles.listFiles(database.folder())) {
        if (file.getFileName().toString().startsWith(PREFIX)) {
          Files.delete(file);
        }
      }
    } catch (IOException e) {
      throw EngineFailures.of(e, database.folder());
    }
    var started = new TableMerges(database);
    database.offerCompactionsTo(started);
    return started;
  }

  /** How many it has made. */
  public long merges() {
    return merges.get();
  }

  /** How many it has begun, and then left to RocksDB. */
  public long failures() {
    return failures.get();
  }

  @Override
  public Optional<byte[]> compact(byte[] columnName, boolean isBottom, byte[] encoded) {
    Column column = Column.named(columnName);
    if (!COLUMNS.contains(column)) {
      return Optional.empty();
    }
    try {
      MergeRequest request = MergeRequest.parse(encoded);
      // A file of level 0 needs the epoch of those that it replaces, which RocksDB does not tell.
      return request.level() == 0 ? Optional.empty() : merge(column, isBottom, request);
    } catch (IOException | RuntimeException e) {
      failures.incrementAndGet();
      LOG.debug("A compaction of {} is left to RocksDB", column, e);
      return Optional.empty();
    }
  }

  private Optional<byte[]> merge(Column column, boolean isBottom, MergeRequest request)
      throws IOException {
    List<List<SstFileMetaData>> levels = database.levelsForCompaction(column);
    List<List<SstFileMetaData>> inputs = runsOf(request, levels);
    if (inputs.size() > MOST_RUNS) {
      return Optional.empty();
    }
    // Counters that miss the hot cache are read from the page cache, so theirs stay in it.
    long directBytes = database.directBlockBytes();
    long directReadBytes = column == Column.SMALL ? 0 : directBytes;
    var style =
        new MergedTables.Style(
            TableShape.of(column).ofCompaction(),
            Tuning.tableBytes(column),
            directBytes,
            directReadBytes);
    Path folder = database.folder();
    List<TableRun> runs =
        inputs.stream().map(files -> new TableRun(folder, files, directReadBytes)).toList();
    try (var out =
            new MergedTables(
                style,
                () -> folder.resolve(PREFIX + names.incrementAndGet()),
                column.isTiered() ? List.of() : edgesBelow(request.level(), levels));
        Closer closer = Closer.create()) {
      runs.forEach(closer::register);
      long rows = new RowMerger(request.snapshots(), isBottom, database::compacts).merge(runs, out);
      byte[] answer = request.answer(rows, folder, out.finish());
      merges.incrementAndGet();
      return Optional.of(answer);
    }
  }

  /**
   * The request's files, newest first. Each of level 0 is a run, and so are those of each other
   * level.
   */
  private static List<List<SstFileMetaData>> runsOf(
      MergeRequest request, List<List<SstFileMetaData>> levels) {
    Set<String> wanted = Set.copyOf(request.files());
    List<List<SstFileMetaData>> runs = new ArrayList<>();
    int found = 0;
    for (int level = 0; level < levels.size(); level++) {
      List<SstFileMetaData> files =
          levels.get(level).stream()
              .filter(file -> wanted.contains(DataFiles.nameOf(file)))
              .toList();
      found += files.size();
      if (level == 0) {
        files.forEach(file -> runs.add(List.of(file)));
      } else if (!files.isEmpty()) {
        runs.add(files);
      }
    }
    Check.that(
        found == request.files().size(),
        "a compaction's files are listed",
        found,
        request.files().size());
    return runs;
  }

  private static List<byte[]> edgesBelow(int level, List<List<SstFileMetaData>> levels) {
    return levels.stream()
        .skip(level + 1L)
        .filter(files -> !files.isEmpty())
        .limit(1)
        .flatMap(List::stream)
        .map(SstFileMetaData::largestKey)
        .toList();
  }
}
