package io.tidemark.store.history;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.CountingInputStream;
import io.tidemark.api.Bytes;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.store.data.FormatException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * A backup file whose download stopped. Append {@link Backup#rest} to it, and then {@link #finish}.
 *
 * @param lastKey the stored key of the last row that it holds
 */
public record PartialBackup(String cluster, TxId version, Bytes lastKey) {
  /** Cuts the file after its last whole frame of rows. Empty, as is the file, if it has none. */
  public static Optional<PartialBackup> trim(Path file) throws IOException {
    PartialBackup found = null;
    long wholeBytes = 0;
    try (var in = new CountingInputStream(Files.newInputStream(file))) {
      var backup = new Restore(in);
      for (List<Row> rows = backup.nextRows(); rows != null; rows = backup.nextRows()) {
        found = new PartialBackup(backup.cluster(), backup.version(), rows.getLast().key());
        wholeBytes = in.getCount();
      }
    } catch (FormatException _) {
      // The download goes on from here.
    }
    try (var channel = FileChannel.open(file, WRITE)) {
      channel.truncate(wholeBytes);
    }
    return Optional.ofNullable(found);
  }

  /** Ends a file that now holds every row. */
  public static void finish(Path file) throws IOException {
    long size = Files.size(file);
    try (var in = new CountingInputStream(Files.newInputStream(file))) {
      var backup = new Restore(in);
      while (in.getCount() < size) {
        if (backup.nextRows() == null) {
          return;
        }
      }
      Files.write(file, backup.endFrame().array(), APPEND);
    }
  }
}
