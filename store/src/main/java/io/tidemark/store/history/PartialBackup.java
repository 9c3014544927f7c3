package io.tidemark.store.history;

import static java.nio.file.StandardOpenOption.APPEND;

import com.google.common.io.CountingInputStream;
import io.tidemark.api.Bytes;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.store.data.FormatException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * A backup whose download stopped. The rest of a signed one brings its end along. An unsigned one
 * needs {@link Backup#rest}, and then {@link #finish}.
 *
 * @param lastKey the stored key of the last row that it holds
 * @param wholeBytes where that row's frame ends
 */
public record PartialBackup(
    String cluster, TxId version, Bytes lastKey, long wholeBytes, boolean isSigned) {
  /** Reads as far as the frames are whole, and closes the stream. Empty if it has no row. */
  public static Optional<PartialBackup> in(InputStream stream) throws IOException {
    PartialBackup found = null;
    try (var in = new CountingInputStream(stream)) {
      var backup = new Restore(in);
      for (List<Row> rows = backup.nextRows(); rows != null; rows = backup.nextRows()) {
        found =
            new PartialBackup(
                backup.cluster(),
                backup.version(),
                rows.getLast().key(),
                in.getCount(),
                backup.isSigned());
      }
    } catch (FormatException _) {
      // The download goes on from here.
    }
    return Optional.ofNullable(found);
  }

  /** Ends an unsigned file that now holds every row. */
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
