package io.tidemark.log;

import io.tidemark.api.TxId;
import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.DiskFullException;
import io.tidemark.log.meta.Stored;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A note, outside the data folder, of the last commit that the folder has held. Unlike the {@link
 * Witness} it outlives a reboot. It may be late, or set back with the folder, so it can show that a
 * disk is old but never vouch for one, and a node does without it if it must. One thread at a time
 * may use it.
 */
public final class Logbook {
  private static final Logger LOG = LoggerFactory.getLogger(Logbook.class);
  private static final Envelope FORMAT = new Envelope("TMLB", 1, "logbook");

  private final Supplier<Disk> folder;
  private final String name;
  private @Nullable TxId noted;
  private boolean failing;

  /** Reads the note of this name, if there is one. Getting the folder may fail. */
  public Logbook(Supplier<Disk> folder, String name) {
    this.folder = folder;
    this.name = name;
    try {
      noted =
          FORMAT
              .readIfPresent(folder.get(), name)
              .map(body -> new TxId(body.getLong(), body.getLong()))
              .orElse(null);
    } catch (UncheckedIOException | DiskFullException e) {
      failed(e);
    }
  }

  /** The last commit on the disk of a node that has been confirmed. Ask on the log's own thread. */
  public static Optional<TxId> heldIn(Log log) {
    long seqno = Math.min(log.released(), log.durable().seqno());
    return log.durableVote().intact() && seqno > 0
        ? Optional.of(new TxId(log.terms().termAt(seqno), seqno))
        : Optional.empty();
  }

  /** Whether nothing shows that the node has run here, in a cluster that was founded. */
  public boolean isBlank() {
    return noted == null;
  }

  /** The last commit that was noted. */
  public Stored<TxId> held() {
    return noted == null ? new Stored.Absent<>() : new Stored.Present<>(noted);
  }

  /** Notes durably what {@link #heldIn} gave, unless that is no news. */
  public void note(TxId held) {
    if (noted != null && noted.compareTo(held) >= 0) {
      return;
    }
    var body = ByteBuffer.allocate(2 * Long.BYTES).putLong(held.term()).putLong(held.seqno());
    try {
      write(FORMAT.wrap(body.flip()));
      noted = held;
      failing = false;
    } catch (UncheckedIOException | DiskFullException e) {
      failed(e);
    }
  }

  /** In place where it can: that is one sector, and spares the file system's journal. */
  private void write(ByteBuffer content) {
    Disk disk = folder.get();
    if (noted == null || failing) {
      disk.replace(name, content);
      return;
    }
    try (Disk.File file = disk.open(name)) {
      file.write(0, content);
      file.sync();
    }
  }

  private void failed(RuntimeException cause) {
    if (!failing) {
      LOG.warn(
          "Cannot keep a logbook, so an old image of the data folder may go unnoticed: {}",
          cause.getMessage());
    }
    failing = true;
  }
}
