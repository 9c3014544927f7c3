package io.tidemark.server.archive;

import io.tidemark.api.TxId;
import io.tidemark.log.LogPosition;
import io.tidemark.log.LogReader;
import io.tidemark.store.engine.Engine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * Builds, from the archive, a state that a node's own log goes on from. If that log holds entries
 * 501 to 900, it takes the newest sound copy through 900. A copy at 700 is enough by itself, and
 * one at 300 is brought up to 500 with the archive's log. It only reads the archive.
 *
 * @param end the last durable position of {@code log}
 */
public record ArchivedState(Archive archive, LogReader log, LogPosition end) {
  /**
   * Fills an empty engine, and returns its position in the node's log.
   *
   * @param scratch a folder on the engine's disk. A second attempt goes on with what is in it
   * @throws IOException if the archive cannot give exactly the state of this node's history
   */
  public LogPosition into(Engine engine, Path scratch, AtOnce atOnce, Consumer<String> progress)
      throws IOException {
    ArchiveRestore.along(archive, end.terms(), end.seqno())
        .loadCopy(engine, scratch, atOnce, progress);
    // A restore's mark can add revocations, and is in no log. So no replay may cross one.
    TxId mark = end.terms().incarnation();
    if (engine.position().seqno() < mark.seqno()) {
      throw new IOException("it has no sound copy of the state since the restore at " + mark);
    }
    var _ =
        ArchiveRestore.along(archive, end.terms(), log.base().seqno())
            .replay(engine, atOnce, progress);
    LogPosition reached = log.positionAt(engine.position().seqno());
    requireSameHistory(reached.id());
    return reached;
  }

  /** Equal IDs prove nothing, as a cluster that has gone back gives them out again. Hashes do. */
  private void requireSameHistory(TxId reached) throws IOException {
    LogChunk chunk = soundChunkFrom(reached);
    LogPosition own = log.positionAt(Math.max(reached.seqno(), chunk.firstSeqno() - 1));
    for (LogChunk.Packed entry : chunk.entries()) {
      if (entry.firstSeqno() == own.seqno() + 1) {
        own = own.after(entry.unpack());
      }
    }
    if (!own.id().equals(chunk.end()) || own.hash() != chunk.hash()) {
      throw new IOException("its log through %s is not this node's".formatted(reached));
    }
  }

  /** The first that ends at or after an ID, and leaves no gap after the node's log. */
  private LogChunk soundChunkFrom(TxId id) throws IOException {
    for (Archive part : new ArchivedLog(archive, _ -> {}).holdersOf(end.terms(), id.seqno())) {
      for (Archive.Span span : part.chunksFrom(id.seqno())) {
        if (span.first() <= end.seqno() + 1) {
          try {
            return part.get(span);
          } catch (DamagedObjectException _) {
            // A later chunk's hash covers this one's entries too.
          }
        }
      }
    }
    throw new IOException("it has no sound log after %s to compare with this node's".formatted(id));
  }
}
