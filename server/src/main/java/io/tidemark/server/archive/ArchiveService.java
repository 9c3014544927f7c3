package io.tidemark.server.archive;

import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Application;
import io.tidemark.consensus.history.ArchiveEvidence;
import io.tidemark.log.LogReader;
import io.tidemark.log.TermHistory;
import io.tidemark.replica.service.ReplicaService;
import io.tidemark.server.config.ArchiveConfig;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.heads.HeadSigner;
import io.tidemark.server.peer.Peers;
import io.tidemark.server.transfer.UnarchivedLog;
import io.tidemark.store.Snapshot;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.posting.RetiredReader;
import io.tidemark.wire.v1.ArchiveStatus;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node's archive, or its lack of one. No call waits for the archive, except on {@link #log}. */
public interface ArchiveService extends AutoCloseable {
  /** The clock is the one that leases run on. */
  static ArchiveService of(
      NodeConfig config,
      Engine engine,
      LogReader log,
      HeadSigner signer,
      Peers peers,
      LongSupplier clock)
      throws IOException {
    ArchiveConfig archive = config.archive();
    return archive == null
        ? NoArchive.of(log, peers.dismissals())
        : new LiveArchive(config, archive, engine, log, signer, peers, clock);
  }

  /**
   * Begins, once the replica runs.
   *
   * @param revocations reads the committed rows of the table of revocations
   */
  void start(ReplicaService replica, Supplier<List<Row>> revocations);

  /** The log after this sequence number must not leave the disk. Call it every second or so. */
  long logNeededAfter();

  /** What the node gives and takes with a copy of the state. */
  default UnarchivedLog unarchivedLog() {
    return UnarchivedLog.NONE;
  }

  /**
   * How far the record after a sequence number may leave the nodes: a restore can reach that point,
   * and all rows on the way have just been read from the archive. The leader asks again and again,
   * with how far it would retire, and the answer may at first be too low.
   */
  long retirableAfter(long seqno, long due);

  /** Whether this node wrote the archive's last chunk. */
  boolean isWriter();

  /** Which commits the archive proves, or why that is unknown. The core thread asks. */
  ArchiveEvidence evidence();

  /**
   * Lets a roll call end though this node has not reached the archive. That lasts until it does, or
   * is restarted. Returns what was done, in words.
   */
  String waive();

  /** The committed log from as far back as this node or the archive has it. */
  default LogReader log(Supplier<TermHistory> terms) {
    return log(terms, Reading.WHOLE);
  }

  /** The same, for a reader with other needs. */
  LogReader log(Supplier<TermHistory> terms, Reading reading);

  /** One query's reader of retired rows, which waits for the archive. Null if there is none. */
  @Nullable RetiredReader retiredRows(Application application, Snapshot snapshot);

  /**
   * Has a Committed ID archived at once, or fails within seconds. Then completes once all that a
   * restore needs has been read from the archive, however long that takes.
   */
  CompletableFuture<TxId> sync(TxId through);

  /**
   * Completes once the archive has every revocation through this Committed ID, and at once if this
   * cluster writes to none. Otherwise it fails within seconds, with {@code UNKNOWN} and that ID.
   */
  CompletableFuture<?> awaitRevocations(TxId through);

  /**
   * The keys of the archive's revocations, but for the known ones. It fails as {@code UNAVAILABLE}
   * if they cannot be read.
   */
  CompletableFuture<ArchivedRevocations> readRevocations(Set<String> known);

  Optional<ArchiveStatus> status();

  @Override
  void close();
}
