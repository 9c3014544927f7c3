package io.tidemark.store.engine.rocks.recordfile;

import io.tidemark.store.data.FormatException;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.batch.BatchReader;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.RecordFileId;
import io.tidemark.store.engine.rocks.db.DataFiles;
import io.tidemark.store.engine.rocks.recordformat.FileBytes;
import io.tidemark.store.engine.rocks.recordformat.RecordFrames;
import io.tidemark.store.engine.rocks.recordformat.RecordRow;
import io.tidemark.store.engine.rocks.recordformat.StoredIndex;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.OptionalInt;

/**
 * Makes one file of the record again, from other copies of it or from the log. The file appears in
 * its folder only once it has matched the hash in its name.
 */
public final class RecordRebuild implements AutoCloseable {
  private final RecordFileId id;
  private final Path target;
  private final Path temporary;
  private final GrowingFile file;
  private final NewRows rows;
  private final RecordRow row = new RecordRow();
  private final BatchReader reader = new BatchReader();
  private long seqno;

  public RecordRebuild(Path folder, RecordFileId id) {
    this.id = id;
    target = folder.resolve(id.fileName());
    temporary = folder.resolve(id.fileName() + ".new");
    file = new GrowingFile(temporary, 0, id.after());
    seqno = id.after();
    rows = new NewRows(this::seqno);
  }

  /** Reads a finished file, and throws {@code DAMAGED} unless it matches its checksum. */
  public static void requireSound(Path file) {
    DataFiles.check(file, OptionalInt.of(FinishedFile.CHECKSUM), _ -> {});
    RecordFileId id = RecordFileId.parse(file.getFileName().toString()).orElseThrow();
    try (PlainFile opened = PlainFile.toRead(file)) {
      var _ = StoredIndex.read(id, opened, opened.size()); // It fails under another file's name.
    } catch (IOException | FormatException e) {
      throw RecordFolder.unreadable(file, e);
    }
  }

  /** Whether a finished file exists, and matches its checksum. */
  public static boolean isSound(Path file) {
    try {
      requireSound(file);
      return true;
    } catch (EngineException _) {
      return false;
    }
  }

  /**
   * Takes each row from the first copy in which it is sound, so they may all be damaged if that is
   * in different places. It says whether it has found every row.
   */
  public boolean copyFrom(List<FileBytes> copies) {
    for (int copy = 0; copy < copies.size() && file.rowBytes() < id.rowBytes(); ) {
      int before = file.rowBytes();
      // The first copy is the cheapest to read, so the others give only a little at a time.
      copySome(copies.get(copy), copy == 0 ? Integer.MAX_VALUE : Math.max(before / 4, 1 << 20));
      copy = copy > 0 && file.rowBytes() > before ? 0 : copy + 1;
    }
    return file.rowBytes() == id.rowBytes();
  }

  /** In place of {@link #copyFrom}: the batches that it has been given reach this far. */
  public long seqno() {
    return seqno;
  }

  /** Takes the committed batch that holds the transaction after {@link #seqno}. */
  public void add(TxBatch batch) {
    for (reader.open(batch); reader.nextTransaction() && reader.seqno() <= id.through(); ) {
      while (reader.nextWrite()) {
        var _ = rows.takes(batch.term(), reader);
      }
      for (int entry = 0; entry < rows.count(); entry++) {
        if (rows.load(entry, row)) {
          file.add(row);
        }
      }
      rows.clear();
      writeIfDue();
    }
    seqno = Math.max(seqno, batch.lastSeqno());
  }

  /**
   * Makes the file durable under its name, which the caller must sync.
   *
   * @throws FormatException if its rows are not those that the name stands for
   */
  public Path finish() throws IOException {
    file.write();
    if (!file.cut(id.through()).equals(id)) {
      throw new FormatException("the rows that were found for " + id.fileName() + " are others");
    }
    var _ = file.finish();
    return Files.move(temporary, target, StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void close() throws IOException {
    file.close();
    Files.deleteIfExists(temporary);
  }

  private void copySome(FileBytes copy, int mostBytes) {
    int start = file.rowBytes();
    var frames = new RecordFrames(copy, id.after(), start, id.rowBytes());
    try {
      while (file.rowBytes() - start < mostBytes && frames.next()) {
        file.addCopy(frames);
        writeIfDue();
      }
    } catch (IOException | FormatException _) {
      // Another copy may have the next row.
    }
  }

  private void writeIfDue() {
    if (file.isWriteDue()) {
      file.write();
    }
  }
}
