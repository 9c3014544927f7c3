package io.tidemark.store.history;

import com.google.common.io.CountingInputStream;
import io.tidemark.api.Bytes;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.store.data.FormatException;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;

/**
 * A backup whose download stopped. {@link Backup#signed} gives the rest.
 *
 * @param lastKey the stored key of the last row that it holds
 * @param wholeBytes where that row's frame ends
 */
public record PartialBackup(String cluster, TxId version, Bytes lastKey, long wholeBytes) {
  /**
   * Reads as far as the frames are whole, and closes the stream. Empty if it has no row, or is
   * unsigned: the rest that a node gives would not fit that.
   */
  public static Optional<PartialBackup> in(InputStream stream) throws IOException {
    PartialBackup found = null;
    try (var in = new CountingInputStream(stream)) {
      var backup = new Restore(in);
      if (!backup.isSigned()) {
        return Optional.empty();
      }
      for (List<Row> rows = backup.nextRows(); rows != null; rows = backup.nextRows()) {
        found =
            new PartialBackup(
                backup.cluster(), backup.version(), rows.getLast().key(), in.getCount());
      }
    } catch (FormatException _) {
      // The download goes on from here.
    }
    return Optional.ofNullable(found);
  }
}
