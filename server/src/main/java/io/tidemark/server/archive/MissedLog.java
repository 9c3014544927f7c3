package io.tidemark.server.archive;

import com.google.common.collect.Comparators;
import io.tidemark.api.TxId;
import io.tidemark.log.LogEntry;
import io.tidemark.log.LogPosition;
import io.tidemark.replica.Batches;
import io.tidemark.server.transfer.ReplayPace;
import io.tidemark.store.engine.Engine;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The archive's log from one position to the archive's end, for a node that has been away. It only
 * reads the archive, and gives up on one that is too slow, since a peer's copy will do instead.
 */
public final class MissedLog {
  private static final int READ_BYTES = 8 << 20;

  private final Archive archive;
  private final ArchivedLog log;
  private final AtOnce atOnce;
  private final ReplayPace pace;

  public MissedLog(Archive archive, AtOnce atOnce, ReplayPace pace) {
    var store =
        new ImpatientStore(
            archive.store(), () -> Comparators.min(pace.patience(), ImpatientStore.PATIENCE));
    this.archive = new Archive(store, archive.key(), archive.cluster(), archive.incarnation());
    this.atOnce = atOnce;
    this.pace = pace;
    log = new ArchivedLog(this.archive, _ -> {});
  }

  /** The end of the archive's log, as its newest head has it. */
  public Optional<LogPosition> end() throws IOException {
    pace.begin();
    return ChunkHead.newest(archive, _ -> true).map(ChunkHead::end);
  }

  /**
   * Takes an engine from one position to another.
   *
   * @throws IOException unless the archived entries lead from the one's hash to the other's. The
   *     engine is then of no use
   */
  public void replay(Engine engine, LogPosition from, LogPosition to, Consumer<String> progress)
      throws IOException {
    // A restore's mark can add revocations, and is in no log.
    if (from.seqno() < to.terms().incarnation().seqno()) {
      throw new IOException("the state is from before the restore at " + to.terms().incarnation());
    }
    LogPosition reached = from;
    pace.begin();
    while (reached.seqno() < to.seqno()) {
      pace.noteLeft(to.seqno() - reached.seqno());
      if (pace.patience().isZero()) {
        throw new IOException("at its pace so far, the replay would be the slower way");
      }
      List<LogEntry> entries = entriesAfter(reached.id(), to);
      for (LogEntry entry : entries) {
        reached = reached.after(entry);
      }
      engine.apply(entries.stream().map(Batches::of).toList());
      engine.maintain();
      progress.accept(
          "Replayed the archive's log through %s of %s".formatted(reached.id(), to.id()));
    }
    if (!reached.id().equals(to.id()) || reached.hash() != to.hash()) {
      throw new IOException(
          "its log does not lead from this node's %s to %s".formatted(from.id(), to.id()));
    }
  }

  private List<LogEntry> entriesAfter(TxId id, LogPosition to) throws IOException {
    log.prefetch(to.terms(), id.seqno(), atOnce);
    List<LogEntry> entries =
        log.read(to.terms(), id.seqno(), READ_BYTES).stream()
            .takeWhile(entry -> entry.lastSeqno() <= to.seqno())
            .toList();
    if (entries.isEmpty() || entries.getFirst().firstSeqno() != id.seqno() + 1) {
      throw new IOException("it lacks the log after " + id);
    }
    return entries;
  }
}
