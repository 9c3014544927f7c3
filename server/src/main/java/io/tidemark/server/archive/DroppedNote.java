package io.tidemark.server.archive;

import io.tidemark.api.TxId;
import io.tidemark.consensus.history.ArchiveEvidence.Dropped;
import io.tidemark.log.FileEnvelope;
import io.tidemark.log.TermHistory;
import io.tidemark.log.disk.Disk;
import io.tidemark.log.meta.MetaFile;
import java.util.Optional;

/**
 * Remembers an archived commit that a recovery dropped unseen, so that the stop outlasts an outage
 * of the archive and a restart. One thread changes it, and any other may read it.
 */
final class DroppedNote {
  private static final FileEnvelope FORMAT =
      new FileEnvelope("TMAD", 1, "note of a dropped commit");

  private final MetaFile<Dropped> file;
  private volatile Optional<Dropped> dropped;

  /** A damaged note counts as none. The other nodes have theirs, and the archive shows it again. */
  DroppedNote(Disk notes) {
    file = MetaFile.ofText(notes, "dropped", FORMAT, DroppedNote::text, DroppedNote::parse);
    dropped = file.read().ifSound();
  }

  Optional<Dropped> get() {
    return dropped;
  }

  void keep(Dropped found) {
    dropped = Optional.of(found);
    file.tryUpdate(found);
  }

  /**
   * Forgets the commit once another recovery is Committed, or the archive has recorded this one.
   */
  void forgetIfSettled(TermHistory committed, Epochs recorded) {
    long term = dropped.map(Dropped::breakTerm).orElse(Long.MAX_VALUE);
    boolean isReplaced = committed.lastTerm() >= term && committed.recoveryTerm() != term;
    if (isReplaced || recorded.thatBegan(term).isPresent()) {
      file.delete();
      dropped = Optional.empty();
    }
  }

  private static String text(Dropped dropped) {
    return dropped.id() + " " + dropped.breakTerm();
  }

  private static Dropped parse(String text) {
    String[] words = text.split(" ", 2);
    return new Dropped(TxId.parse(words[0]), Long.parseLong(words[1]));
  }
}
