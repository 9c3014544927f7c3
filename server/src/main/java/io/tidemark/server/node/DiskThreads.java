package io.tidemark.server.node;

import io.tidemark.log.Log;
import io.tidemark.log.LogPosition;
import io.tidemark.replica.Replica;
import io.tidemark.replica.status.WriteStage;
import io.tidemark.store.Store;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.os.Scheduler;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The threads that write to disk: the log's writer, filler and trimmer, and the drain. */
final class DiskThreads implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DiskThreads.class);

  /** Each drain makes a layer that scans must look into, so it takes this much time's writes. */
  private static final long DRAIN_NANOS = Duration.ofMillis(200).toNanos();

  private static final long UPKEEP_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long FULL_RETRY_NANOS = Duration.ofMillis(100).toNanos();

  /** A pause after each piece of a spare segment leaves the disk to the log's syncs. */
  private static final long FILL_GAP_NANOS = Duration.ofMillis(2).toNanos();

  private static final long FILL_CHECK_NANOS = Duration.ofMillis(200).toNanos();

  private final Storage storage;
  private final DiskSpaceGuard spaceGuard;
  private final Store store;
  private final CoreThread core;
  private final LongSupplier transfersNeedAfter;
  private final LongSupplier archiveNeedsAfter;
  private final DutyLoop logWriter;
  private final DutyLoop logTrimmer;
  private final DutyLoop logFiller;
  private final DutyLoop drain;

  private volatile long followersNeedAfter;
  private volatile boolean syncsAtOnce = true;
  private long wokenTicket;
  private long nextUpkeepNanos = System.nanoTime();
  private boolean engineFull;

  DiskThreads(
      Storage storage,
      Store store,
      CoreThread core,
      LongSupplier transfersNeedAfter,
      LongSupplier archiveNeedsAfter,
      Consumer<Throwable> onFailure) {
    this.storage = storage;
    this.spaceGuard = new DiskSpaceGuard(storage);
    this.store = store;
    this.core = core;
    this.archiveNeedsAfter = archiveNeedsAfter;
    this.transfersNeedAfter = transfersNeedAfter;
    logWriter = new DutyLoop("log-writer", this::writeLog, onFailure);
    logTrimmer = new DutyLoop("log-trimmer", this::trimLog, onFailure);
    logFiller = new DutyLoop("log-filler", this::fillSpare, onFailure);
    drain = new DutyLoop("drain", this::drain, onFailure);
  }

  /** {@code isSyncUrgent} is asked on the core thread. */
  void start(BooleanSupplier isSyncUrgent) {
    // A follower's entries are then synced while the step applies them.
    core.beforeStep(() -> wakeWriter(isSyncUrgent));
    core.afterStep(() -> wakeWriter(isSyncUrgent));
    logWriter.execute(Scheduler::takeShortTurns);
    storage.saveBeforeEachFlush(this::positionInMemory);
    logWriter.start();
    logTrimmer.start();
    logFiller.start();
    drain.start();
  }

  /** Runs tasks between two drains, on the thread that may change the engine. */
  Executor betweenDrains() {
    return drain;
  }

  @Override
  public void close() {
    drain.close();
    logFiller.close();
    logTrimmer.close();
    logWriter.close();
  }

  private void wakeWriter(BooleanSupplier isSyncUrgent) {
    Log log = storage.log().log();
    if (log.ticket() != wokenTicket) {
      wokenTicket = log.ticket();
      syncsAtOnce = isSyncUrgent.getAsBoolean();
      if (syncsAtOnce) {
        logWriter.wake();
      } else {
        logWriter.wakeIfIdle();
      }
    }
  }

  private long writeLog() {
    long startNanos = System.nanoTime();
    if (spaceGuard.isLeftToTheEngine(startNanos)) {
      return FULL_RETRY_NANOS;
    }
    return switch (storage.log().writer().step()) {
      case IDLE, DISK_FULL -> FULL_RETRY_NANOS;
      case SYNCED -> {
        core.wake();
        WriteStage.SYNC.record(System.nanoTime() - startNanos);
        yield syncsAtOnce ? 0 : DutyLoop.SHORT_SLEEP_NANOS;
      }
    };
  }

  private long fillSpare() {
    return storage.log().writer().fillSpare() ? FILL_GAP_NANOS : FILL_CHECK_NANOS;
  }

  private long trimLog() {
    core.post(this::noteFollowersNeeds);
    storage.saveFlushedPosition();
    long flushed = storage.engine().flushed().seqno();
    long wantedAfter = Math.min(followersNeedAfter, transfersNeedAfter.getAsLong());
    storage.log().writer().maintain(flushed, wantedAfter, archiveNeedsAfter.getAsLong());
    return UPKEEP_NANOS;
  }

  /** A core that has ended gives no answer. */
  private Optional<LogPosition> positionInMemory(long seqno) {
    return core.ask(_ -> storage.log().log().positionAt(seqno))
        .completeOnTimeout(Optional.empty(), UPKEEP_NANOS, TimeUnit.NANOSECONDS)
        .join();
  }

  private void noteFollowersNeeds(Replica replica) {
    followersNeedAfter = replica.logNeededAfter();
  }

  private long drain() {
    long startNanos = System.nanoTime();
    try {
      if (startNanos - nextUpkeepNanos >= 0) {
        nextUpkeepNanos = startNanos + UPKEEP_NANOS;
        storage.engine().maintain();
      }
      boolean hasMore = store.drain();
      engineFull = false;
      return hasMore ? 0 : Math.max(0, DRAIN_NANOS - (System.nanoTime() - startNanos));
    } catch (EngineException e) {
      if (FailureKind.of(e) != FailureKind.DISK_FULL
          || spaceGuard.isMissedByTheEngine(startNanos)) {
        throw e;
      }
      if (!engineFull) {
        LOG.warn("The disk is full. Nothing is lost, and writing resumes once there is space");
      }
      engineFull = true;
      return FULL_RETRY_NANOS;
    }
  }
}
