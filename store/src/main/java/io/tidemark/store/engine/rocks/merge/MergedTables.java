package io.tidemark.store.engine.rocks.merge;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import io.tidemark.store.engine.rocks.db.TableShape;
import io.tidemark.store.engine.rocks.table.TableReader;
import io.tidemark.store.engine.rocks.table.TableSummary;
import io.tidemark.store.engine.rocks.table.TableWriter;
import io.tidemark.store.engine.rocks.table.WholeFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The new tables of one merge. Unless it is finished, closing it leaves nothing behind. */
final class MergedTables implements AutoCloseable {
  /** A later compaction of a table rewrites all that it overlaps below, so that is bounded. */
  private static final int MOST_EDGES_CROSSED = 25;

  /** How tables of one column are written, and read back. */
  record Style(TableShape shape, long tableBytes, long directWriteBytes, long directReadBytes) {}

  private final Style style;
  private final Supplier<Path> newPath;
  private final PeekingIterator<byte[]> edges;
  private final List<Path> paths = new ArrayList<>();
  private final List<TableSummary> finished = new ArrayList<>();
  private @Nullable TableWriter open;
  private int edgesCrossed;

  /**
   * Takes the last keys of the tables one level further down. A table that ends at one overlaps
   * fewer.
   */
  MergedTables(Style style, Supplier<Path> newPath, List<byte[]> edges) {
    this.style = style;
    this.newPath = newPath;
    this.edges = Iterators.peekingIterator(edges.iterator());
  }

  /** All rows of a key go into one table. */
  void add(TableReader row, long sequence, boolean isNewKey) throws IOException {
    TableWriter table = open;
    int crossed = isNewKey ? crossEdgesBefore(row) : 0;
    edgesCrossed += crossed;
    if (table == null
        || edgesCrossed > MOST_EDGES_CROSSED
        || (isNewKey && table.size() >= (crossed > 0 ? style.tableBytes / 2 : style.tableBytes))) {
      endTable();
      paths.add(newPath.get());
      table = TableWriter.ofMerge(paths.getLast(), style.shape, style.directWriteBytes);
      open = table;
      edgesCrossed = 0;
    }
    row.copyTo(table, sequence);
  }

  /** The tables, which are durable and now belong to the caller. */
  List<TableSummary> finish() throws IOException {
    endTable();
    paths.clear();
    return finished;
  }

  @Override
  public void close() throws IOException {
    if (open != null) {
      open.close();
    }
    for (Path path : paths) {
      Files.deleteIfExists(path);
    }
  }

  private int crossEdgesBefore(TableReader row) {
    int crossed = 0;
    for (; edges.hasNext(); crossed++, edges.next()) {
      byte[] edge = edges.peek();
      if (Arrays.compareUnsigned(row.key(), 0, row.keyLength(), edge, 0, edge.length) <= 0) {
        break;
      }
    }
    return crossed;
  }

  private void endTable() throws IOException {
    try (TableWriter table = open) {
      open = null;
      if (table != null) {
        TableSummary written = table.finish();
        try (var back = new WholeFile(written.path(), written.bytes(), style.directReadBytes)) {
          back.finish(written.checksum());
        }
        finished.add(written);
      }
    }
  }
}
