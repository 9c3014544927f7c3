package io.tidemark.store.engine.rocks.merge;

import io.tidemark.store.engine.rocks.buffer.Tournament;
import io.tidemark.store.engine.rocks.db.DataFiles;
import io.tidemark.store.engine.rocks.table.TableReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.rocksdb.SstFileMetaData;

/** The rows of some tables that follow one another in key order. It holds one open at a time. */
final class TableRun implements Tournament.Source, Closeable {
  private final Path folder;
  private final Iterator<SstFileMetaData> files;
  private final long directBlockBytes;
  private @Nullable TableReader table;

  /** It begins before its first row. */
  TableRun(Path folder, List<SstFileMetaData> files, long directBlockBytes) {
    this.folder = folder;
    this.files = files.iterator();
    this.directBlockBytes = directBlockBytes;
  }

  TableReader row() {
    return Objects.requireNonNull(table);
  }

  @Override
  public boolean isValid() {
    return table != null;
  }

  @Override
  public void next() {
    try {
      while ((table == null || !table.next()) && openNext()) {
        // That table's first row is due.
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public byte[] array() {
    return row().key();
  }

  @Override
  public int keyOffset() {
    return 0;
  }

  @Override
  public int keyLength() {
    return row().keyLength();
  }

  @Override
  public void close() throws IOException {
    try (var _ = table) {
      table = null;
    }
  }

  private boolean openNext() throws IOException {
    close();
    if (files.hasNext()) {
      SstFileMetaData file = files.next();
      table =
          new TableReader(
              folder.resolve(DataFiles.nameOf(file)),
              file.size(),
              DataFiles.checksumOf(file).orElseThrow(),
              file.largestSeqno(),
              directBlockBytes);
    }
    return table != null;
  }
}
