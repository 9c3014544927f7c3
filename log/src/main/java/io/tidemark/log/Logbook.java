package io.tidemark.log;

import io.tidemark.api.TxId;
import io.tidemark.api.history.Head;
import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.DiskFullException;
import io.tidemark.log.meta.Framing;
import io.tidemark.log.meta.MetaFile;
import io.tidemark.log.meta.Stored;
import io.tidemark.log.meta.TwoCopies;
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

  /** Release 0.2.0 wrote only the first copy, with a bare ID. */
  private static final Framing FORMAT = new TwoCopies(new FileEnvelope("TMLB", 1, "logbook"));

  /**
   * A commit that was on the node's disk.
   *
   * @param head null if the node had none to give. The ID alone shows that a log is too short, but
   *     not that it has gone on in another history
   */
  public record Note(TxId id, @Nullable Head head) {
    /** A bare ID never replaces a head, which would be the only proof of a fork. */
    private boolean replaces(Note earlier) {
      int order = id.compareTo(earlier.id);
      return earlier.head == null
          ? order > 0 || (order == 0 && head != null)
          : order > 0 && head != null;
    }

    private ByteBuffer encode() {
      var out = ByteBuffer.allocate(StoredHead.BYTES);
      return (head == null ? StoredHead.putId(out, id) : StoredHead.put(out, head)).flip();
    }

    private static Note decode(ByteBuffer in) {
      TxId id = StoredHead.getId(in.duplicate());
      return new Note(id, in.remaining() > StoredHead.ID_BYTES ? StoredHead.get(in) : null);
    }
  }

  private final Supplier<Disk> folder;
  private final String name;
  private @Nullable MetaFile<Note> file;
  private @Nullable Logbook former;
  private Stored<Note> stored = new Stored.Absent<>();
  private boolean failing;

  /** Reads the note of this name, if there is one. Getting the folder may fail. */
  public Logbook(Supplier<Disk> folder, String name) {
    this.folder = folder;
    this.name = name;
    attempt(() -> stored = file().read());
  }

  /**
   * The same, for a node that has had its logbook in another folder. That one counts too, and is
   * deleted at the first head.
   */
  public Logbook(Supplier<Disk> folder, String name, Supplier<Disk> formerFolder) {
    this(folder, name);
    former = new Logbook(formerFolder, name);
  }

  /**
   * What there is to note about a log. Ask on the log's own thread.
   *
   * @param head the newest that is Committed and on this disk, if the node has one
   */
  public static Optional<Note> heldIn(Log log, @Nullable Head head) {
    if (head != null) {
      return Optional.of(new Note(head.id(), head));
    }
    long seqno = Math.min(log.released(), log.durable().seqno());
    return log.durableVote().intact() && seqno > 0
        ? Optional.of(new Note(new TxId(log.terms().termAt(seqno), seqno), null))
        : Optional.empty();
  }

  /** Whether nothing shows that the node has run here, in a cluster that was founded. */
  public boolean isBlank() {
    return held().isAbsent();
  }

  /** The highest commit that was noted. */
  public Stored<TxId> held() {
    Stored<TxId> here = stored.map(Note::id);
    Stored<TxId> there = former == null ? here : former.held();
    boolean isLaterThere =
        there.ifSound().orElse(TxId.ZERO).compareTo(here.ifSound().orElse(TxId.ZERO)) > 0;
    return here.isAbsent() || isLaterThere ? there : here;
  }

  /** The last head that was noted. */
  public Optional<Head> head() {
    return stored.ifSound().map(Note::head);
  }

  /** Notes durably what {@link #heldIn} gave, unless that is no news. */
  public void note(Note held) {
    if (stored.ifSound().map(held::replaces).orElse(true)) {
      attempt(
          () -> {
            file().overwrite(held);
            stored = new Stored.Present<>(held);
          });
    }
    Logbook old = former;
    if (old != null && head().isPresent()) {
      old.attempt(() -> old.file().delete());
      former = null;
    }
  }

  private MetaFile<Note> file() {
    if (file == null) {
      file = new MetaFile<>(folder.get(), name, FORMAT, Note::encode, Note::decode);
    }
    return file;
  }

  private void attempt(Runnable access) {
    try {
      access.run();
      failing = false;
    } catch (UncheckedIOException | DiskFullException e) {
      if (!failing) {
        LOG.warn(
            "Cannot keep a logbook, so an old image of the data folder may go unnoticed: {}",
            e.getMessage());
      }
      failing = true;
      file = null; // The folder may have to be made again.
    }
  }
}
