package io.tidemark.server.node;

import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.replica.receipt.ReceiptKeeper;
import io.tidemark.replica.service.ReplicaService;
import io.tidemark.replica.time.MajorityClock;
import io.tidemark.replica.time.Sealer;
import io.tidemark.replica.time.Ticks;
import io.tidemark.server.archive.ArchiveService;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.store.Catalogs;
import io.tidemark.store.Store;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.os.Scheduler;
import io.tidemark.store.period.PeriodKeeper;
import java.io.File;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives a {@link Sealer} and the daily tick a thread, and tells it of the archive and the disk. */
final class Sealing implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Sealing.class);
  private static final long CHECK_NANOS = Duration.ofSeconds(1).toNanos();

  /** With less of the disk free, archived periods go early. */
  private static final double SHORT_SHARE = 0.25;

  /** So they do without room for this many times the state: a peer's copy, and merges beside it. */
  private static final double STATES_OF_ROOM = 1.25;

  /** A summary yields to payments as a compaction does, and rests for half as long as it works. */
  private static final int NICENESS = 7;

  private final DutyLoop loop;

  Sealing(
      NodeConfig config,
      MajorityClock clock,
      Store store,
      Engine engine,
      ReplicaService replica,
      Catalogs catalogs,
      ArchiveService archive,
      ReceiptKeeper receipts,
      Consumer<Throwable> onFailure) {
    var keeper =
        new PeriodKeeper(config.budget().requestRetention(), config.budget().recordRetention());
    var sealer = new Sealer(new Principal(config.name(), Role.NODE), keeper, clock, store, replica);
    var ticks = new Ticks(replica, store);
    File data = config.data().toFile();
    loop =
        new DutyLoop(
            "sealer",
            () ->
                check(
                    sealer,
                    () -> ticks.keepRecent(clock.ledger()),
                    catalogs,
                    archive,
                    receipts,
                    () ->
                        isShort(
                            data.getUsableSpace(),
                            data.getTotalSpace(),
                            engine.stats().diskBytes())),
            onFailure);
    loop.execute(() -> Scheduler.yieldBy(NICENESS));
    loop.start();
  }

  @Override
  public void close() {
    loop.close();
  }

  private static boolean isShort(long freeBytes, long totalBytes, long stateBytes) {
    return freeBytes < Math.max(SHORT_SHARE * totalBytes, STATES_OF_ROOM * stateBytes);
  }

  private static long check(
      Sealer sealer,
      Runnable tickIfDue,
      Catalogs catalogs,
      ArchiveService archive,
      ReceiptKeeper receipts,
      BooleanSupplier isDiskShort) {
    try {
      tickIfDue.run();
      sealer.check(
          (after, due) -> Math.min(archive.retirableAfter(after, due), receipts.retirableSeqno()),
          isDiskShort.getAsBoolean());
      // The archive's writer is one node, and a follower if there is one.
      long start = System.nanoTime();
      if (archive.isWriter() && sealer.summarise(catalogs)) {
        return Math.min(CHECK_NANOS, (System.nanoTime() - start) / 2);
      }
    } catch (TidemarkException | EngineException e) {
      LOG.debug("The periods will be checked again: {}", e.getMessage());
    }
    return CHECK_NANOS;
  }
}
