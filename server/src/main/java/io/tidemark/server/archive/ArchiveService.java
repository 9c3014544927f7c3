package io.tidemark.server.archive;

import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.consensus.message.ArchiveView;
import io.tidemark.log.LogReader;
import io.tidemark.log.TermHistory;
import io.tidemark.server.config.ArchiveConfig;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.replica.ReplicaService;
import io.tidemark.store.engine.Engine;
import io.tidemark.wire.v1.ArchiveStatus;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** A node's archive, or its lack of one. No call waits for the archive, except on {@link #log}. */
public interface ArchiveService extends AutoCloseable {
  /**
   * The clock is the one that leases run on.
   *
   * @param isJoining whether the node starts empty, in a cluster that it does not found
   */
  static ArchiveService of(
      NodeConfig config, Engine engine, LogReader log, LongSupplier clock, boolean isJoining)
      throws IOException {
    ArchiveConfig archive = config.archive();
    return archive == null
        ? new NoArchive(log)
        : new LiveArchive(config, archive, engine, log, clock, isJoining);
  }

  /**
   * Begins, once the replica runs.
   *
   * @param revocations reads the committed rows of the table of revocations
   */
  void start(ReplicaService replica, Supplier<List<Row>> revocations);

  /** The log after this sequence number must not leave the disk. Call it every second or so. */
  long logNeededAfter();

  /**
   * How far the record after a sequence number may leave the nodes: a restore can reach that point,
   * and all rows on the way have just been read from the archive. The leader asks again and again,
   * with how far it would retire, and the answer may at first be too low.
   */
  long retirableAfter(long seqno, long due);

  /** Whether this node wrote the archive's last chunk. */
  boolean isWriter();

  /** False while the archive may hold commits that this history lacks. The core thread asks. */
  boolean agreesWith(TermHistory terms, TxId committed);

  /** What the leader must know of the archive before it takes writes. The core thread asks. */
  ArchiveView view(TermHistory terms);

  /** The committed log from as far back as this node or the archive has it. */
  default LogReader log(Supplier<TermHistory> terms) {
    return log(terms, Reading.WHOLE);
  }

  /** The same, for a reader with other needs. */
  LogReader log(Supplier<TermHistory> terms, Reading reading);

  /**
   * Has a Committed ID archived at once, or fails within seconds. Then completes once all that a
   * restore needs has been read from the archive, however long that takes.
   */
  CompletableFuture<TxId> sync(TxId through);

  Optional<ArchiveStatus> status();

  @Override
  void close();
}
