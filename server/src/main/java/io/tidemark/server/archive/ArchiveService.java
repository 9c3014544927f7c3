package io.tidemark.server.archive;

import io.tidemark.api.Row;
import io.tidemark.api.TxId;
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
  /** The clock is the one that leases run on. */
  static ArchiveService of(NodeConfig config, Engine engine, LogReader log, LongSupplier clock)
      throws IOException {
    ArchiveConfig archive = config.archive();
    return archive == null
        ? new NoArchive(log)
        : new LiveArchive(config, archive, engine, log, clock);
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
   * and the archive has all the log on the way. The leader asks again and again, and the answer may
   * at first be too low.
   */
  long retirableAfter(long seqno);

  /** Whether this node wrote the archive's last chunk. */
  boolean isWriter();

  /** False while the archive may hold commits that this history lacks. The core thread asks. */
  boolean agreesWith(TermHistory terms, TxId committed);

  /** The committed log from as far back as this node or the archive has it. */
  LogReader log(Supplier<TermHistory> terms);

  /** The committed log as the archive alone has it now. A read in a hole is {@code TOO_OLD}. */
  LogReader archivedLog(Supplier<TermHistory> terms);

  /** Has a Committed ID archived at once. Completes when that is done, or fails within seconds. */
  CompletableFuture<TxId> sync(TxId through);

  Optional<ArchiveStatus> status();

  @Override
  void close();
}
