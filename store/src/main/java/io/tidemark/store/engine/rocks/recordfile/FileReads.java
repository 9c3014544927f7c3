package io.tidemark.store.engine.rocks.recordfile;

import io.tidemark.store.data.FormatException;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.rocks.recordformat.FileBytes;
import io.tidemark.store.engine.rocks.recordformat.FileIndex;
import io.tidemark.store.engine.rocks.recordformat.Place;
import io.tidemark.store.engine.rocks.recordformat.StoredIndex;
import io.tidemark.store.engine.rocks.recordformat.WantedRows;
import java.io.IOException;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The files that one scan has open. A file that has retired under it has no rows, and any other
 * that cannot be read is noted as damaged. One thread at a time.
 */
final class FileReads implements AutoCloseable {
  private static final int MOST_OPEN_FILES = 32;

  // A shorter read that takes longer has waited for the disk.
  private static final int SHORT_BYTES = 16 << 10;
  private static final long DISK_NANOS = 30_000;

  /** A read of one file. */
  @FunctionalInterface
  interface Read<T extends @Nullable Object> {
    T from(FileIndex index, FileBytes bytes) throws IOException;
  }

  private final RecordFiles files;
  private final IdentityHashMap<RecordFile, PlainFile> open = new IdentityHashMap<>(4);
  private @Nullable RecordFile lastFile;
  private @Nullable FileIndex lastIndex;

  FileReads(RecordFiles files) {
    this.files = files;
  }

  <T extends @Nullable Object> T read(RecordFile file, T ifRetired, Read<T> read) {
    try {
      return read.from(indexOf(file), (offset, length) -> readBytes(file, offset, length));
    } catch (IOException | FormatException e) {
      files.failUnlessRetired(file, e);
      return ifRetired;
    }
  }

  List<Place> places(RecordFile file, WantedRows wanted, int most) {
    return read(file, List.of(), (index, bytes) -> index.places(wanted, most, bytes));
  }

  /** About what share of a file's rows lie in a range. */
  double shareOf(RecordFile file, ScanRange range) {
    return read(
        file,
        0.0,
        (index, _) -> Math.max(0, index.shareBelow(range.to()) - index.shareBelow(range.from())));
  }

  @Override
  public void close() {
    open.values().forEach(PlainFile::close);
    open.clear();
  }

  @SuppressWarnings("ReferenceEquality") // Only spares a look into the cache.
  private FileIndex indexOf(RecordFile file) throws IOException {
    if (file != lastFile || lastIndex == null) {
      lastIndex =
          switch (file) {
            case GrowingFile growing -> growing.index();
            case FinishedFile finished -> storedIndexOf(finished);
          };
      lastFile = file;
    }
    return lastIndex;
  }

  private StoredIndex storedIndexOf(FinishedFile file) throws IOException {
    StoredIndex index = files.indexes().getIfPresent(file.id());
    if (index == null) {
      PlainFile opened = opened(file);
      index = StoredIndex.read(file.id(), opened, opened.size());
      files.indexes().put(file.id(), index);
    }
    return index;
  }

  /**
   * A scan in key order jumps about in a file. Once its waits for the disk have cost about as much
   * as reading all of the file would, it does that, and finds the other rows in the page cache.
   */
  private byte[] readBytes(RecordFile file, long offset, int length) throws IOException {
    PlainFile opened = opened(file);
    long startNanos = System.nanoTime();
    byte[] bytes = opened.read(offset, length);
    if (length < SHORT_BYTES
        && System.nanoTime() - startNanos > DISK_NANOS
        && files.notesEnoughWaits(file)) {
      byte[] part = new byte[RecordFiles.BYTES_IN_A_WAIT];
      try {
        for (long at = 0; opened.read(at, part, part.length) == part.length; ) {
          at += part.length;
        }
      } catch (IOException _) {
        // The scan may not need that sector.
      }
    }
    return bytes;
  }

  private PlainFile opened(RecordFile file) throws IOException {
    PlainFile opened = open.get(file);
    if (opened == null) {
      if (open.size() == MOST_OPEN_FILES) {
        close();
      }
      opened = files.openToRead(file);
      open.put(file, opened);
    }
    return opened;
  }
}
