package io.tidemark.server.archive;

import io.tidemark.api.TxId;
import io.tidemark.log.LogEntry;
import io.tidemark.log.LogPosition;
import io.tidemark.replica.Batches;
import io.tidemark.store.engine.Engine;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The archive's log from one position to the archive's end, for a node that has been away. It only
 * reads the archive, and gives up on one that hangs, since a peer's copy will do instead.
 */
public final class MissedLog {
  private static final int READ_BYTES = 8 << 20;

  private final Archive archive;
  private final ArchivedLog log;
  private final AtOnce atOnce;

  public MissedLog(Archive archive, AtOnce atOnce) {
    this.archive = archive.impatient();
    this.atOnce = atOnce;
    log = new ArchivedLog(this.archive, _ -> {});
  }

  /** The end of the archive's log, as its newest head has it. */
  public Optional<LogPosition> end() throws IOException {
    return ChunkHead.newest(archive, _ -> true).map(ChunkHead::end);
  }

  /**
   * Takes an engine from one position to another.
   *
   * @param mostBytes how much log it is worth reading
   * @throws IOException unless the archived entries lead from the one's hash to the other's. The
   *     engine is then of no use
   */
  public void replay(
      Engine engine, LogPosition from, LogPosition to, long mostBytes, Consumer<String> progress)
      throws IOException {
    // A restore's mark can add revocations, and is in no log.
    if (from.seqno() < to.terms().incarnation().seqno()) {
      throw new IOException("the state is from before the restore at " + to.terms().incarnation());
    }
    LogPosition reached = from;
    for (long bytes = 0; reached.seqno() < to.seqno(); ) {
      if (bytes > mostBytes) {
        throw new IOException("the log that was missed is larger than the state");
      }
      List<LogEntry> entries = entriesAfter(reached.id(), to);
      for (LogEntry entry : entries) {
        reached = reached.after(entry);
        bytes += entry.packed().length;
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
