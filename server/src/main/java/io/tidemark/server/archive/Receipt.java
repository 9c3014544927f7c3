package io.tidemark.server.archive;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.TxId;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Optional;

/**
 * The word of a node other than the writer that it has found a run of chunks whole. It spares the
 * remaining nodes the download. There is one for each incarnation, and each replaces the last.
 *
 * @param after the run starts after this sequence number
 * @param hash the log's running hash at the run's end
 * @param millis the latest time in the run
 */
record Receipt(int format, long after, TxId end, long hash, long millis) {
  static final int FORMAT = 1;

  /** Empty also if it is damaged, since the chunks themselves can be read in its place. */
  static Optional<Receipt> read(Archive archive) throws IOException {
    try {
      return readIfPresent(archive);
    } catch (DamagedObjectException _) {
      return Optional.empty();
    }
  }

  static boolean isDamaged(Archive archive) throws IOException {
    try {
      var _ = readIfPresent(archive);
      return false;
    } catch (DamagedObjectException _) {
      return true;
    }
  }

  /** One for a run of no chunks. It shows how far the log reached, and spares nobody a reading. */
  static Receipt emptyAt(TxId end) {
    return new Receipt(FORMAT, end.seqno(), end, 0, 0);
  }

  private static Optional<Receipt> readIfPresent(Archive archive) throws IOException {
    try {
      Receipt receipt = Json.read(Bytes.wrap(archive.get(name(archive))), Receipt.class);
      Archive.requireFormat(receipt.format(), FORMAT);
      return Optional.of(receipt);
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  void put(Archive archive) throws IOException {
    archive.put(name(archive), Json.write(this).array());
  }

  private static String name(Archive archive) {
    return archive.folder("checked") + "last";
  }
}
