package io.tidemark.server.node;

import io.tidemark.log.BirthMark;
import io.tidemark.log.DamagedLogException;
import io.tidemark.log.DataFolder;
import io.tidemark.log.LogOptions;
import io.tidemark.log.LogPosition;
import io.tidemark.log.Logbook;
import io.tidemark.log.SegmentedLog;
import io.tidemark.log.Witness;
import io.tidemark.log.disk.FileDisk;
import io.tidemark.replica.start.DiskEvidence.FolderFacts;
import io.tidemark.replica.start.DiskEvidence.MachineFacts;
import io.tidemark.replica.start.DiskEvidence.StateFacts;
import io.tidemark.replica.start.Start;
import io.tidemark.replica.start.StartDecision;
import io.tidemark.replica.start.StartDecision.Refuse;
import io.tidemark.replica.start.StartDecision.Rejoin;
import io.tidemark.replica.time.MajorityClock;
import io.tidemark.server.config.Logbooks;
import io.tidemark.server.config.Memory;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.founding.NodeFounding;
import io.tidemark.server.transfer.InstalledPosition;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.rocks.RocksEngine;
import io.tidemark.store.os.Trees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * A node's engine and log, known to belong together.
 *
 * @param clock by which the engine dates and expires its history
 * @param hasState false if the engine is an empty one, which stands in for a state that is lost
 * @param hasRun whether a witness or a logbook was found
 * @param decision never a refusal
 */
record Storage(
    DataFolder folder,
    RocksEngine engine,
    SegmentedLog log,
    FlushedPosition flushedPosition,
    Witness witness,
    Logbook logbook,
    NodeFounding founding,
    MajorityClock clock,
    boolean hasState,
    boolean hasRun,
    StartDecision decision)
    implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Storage.class);
  private static final String SET_ASIDE = "damaged";

  static Storage open(
      NodeConfig config,
      DataFolder folder,
      Witness witness,
      NodeFounding founding,
      MajorityClock clock,
      boolean hasState) {
    NodeConfig.Budget budget = config.budget();
    Memory memory = Memory.given();
    LOG.info(
        "Of {} MiB of memory, the heap takes {} and the engine {}",
        memory.allowedBytes() >> 20,
        memory.heapBytes() >> 20,
        memory.engineBytes(config) >> 20);
    RocksEngine engine =
        RocksEngine.open(
            hasState ? folder.enginePath() : standInPath(folder),
            new EngineOptions(
                memory.engineBytes(config),
                budget.historyRetention(),
                budget.historyDiskBytes(),
                budget.requestRetention()),
            clock);
    SegmentedLog log = null;
    try {
      log =
          SegmentedLog.open(
              folder.logDisk(),
              LogOptions.DEFAULT.withRetention(budget.logDiskBytes()),
              new SecureRandom(),
              engine.position().seqno());
      for (String damage : log.damage()) {
        LOG.warn("The log is damaged, and its peers will repair it: {}", damage);
      }
      var flushed = new FlushedPosition(new FileDisk(folder.path()));
      Logbook logbook = Logbooks.here().open(config);
      var birthMark = new BirthMark(folder.logPath());
      var state =
          new StateFacts(
              engine.position(),
              flushed.read(engine.position()),
              InstalledPosition.read(folder.path()));
      var machine =
          new MachineFacts(
              config.memberNames(),
              config.incarnation(),
              witness.read().orElse(null),
              logbook.held());
      StartDecision decision =
          Start.on(
              log,
              hasState ? state : null,
              new FolderFacts(
                  folder.identityIsSound(),
                  birthMark.showsACopy(),
                  folder.members().read(),
                  founding.founder()),
              machine,
              folder.members()::write);
      if (decision instanceof Refuse refusal) {
        throw failureFor(refusal, folder.path());
      }
      boolean isLost = decision instanceof Rejoin rejoin && rejoin.diskIsLost();
      LOG.atLevel(isLost ? Level.WARN : Level.INFO).log("{}", decision.describe());
      birthMark.renew();
      if (decision instanceof StartDecision.Found(var order)) {
        founding.spend(order);
      }
      var storage =
          new Storage(
              folder,
              engine,
              log,
              flushed,
              witness,
              logbook,
              founding,
              clock,
              hasState,
              machine.hasRun(),
              decision);
      storage.saveBeforeEachFlush(_ -> Optional.empty());
      return storage;
    } catch (RuntimeException e) {
      if (log != null) {
        log.close();
      }
      engine.close();
      throw e;
    }
  }

  /** {@link FailureKind} sorts these, and {@link StartupRecovery} applies the remedy. */
  private static RuntimeException failureFor(Refuse refusal, Path folder) {
    return switch (refusal.fault()) {
      case STATE -> new EngineException(EngineException.Kind.DAMAGED, refusal.reason(), null);
      case LOG -> new DamagedLogException(folder + ": " + refusal.reason());
      case CONFIGURATION ->
          new DataFolder.RefusedException(folder, "cannot be used: " + refusal.reason());
    };
  }

  static Path standInPath(DataFolder folder) {
    return folder.path().resolve("stand-in");
  }

  /** {@code inMemory} gives the log's recent positions, for when its files are damaged. */
  void saveBeforeEachFlush(LongFunction<Optional<LogPosition>> inMemory) {
    engine.beforeEachFlush(
        coming -> flushedPosition.prepare(engine.flushed(), coming, positionsWith(inMemory)));
  }

  /** Call it soon after each flush. */
  void saveFlushedPosition() {
    flushedPosition.save(engine.flushed(), log.reader()::positionAt);
  }

  boolean needsRepair() {
    return !hasState || engine.damage().isPresent();
  }

  /**
   * Moves closed, damaged data out of the way, so that the node starts empty and unconfirmed. It is
   * not deleted yet, in case no peer has a copy.
   */
  static void setAside(DataFolder folder, Witness witness) throws IOException {
    witness.clear();
    Path aside = Files.createDirectories(folder.path().resolve(SET_ASIDE));
    Path target = Files.createTempDirectory(aside, "");
    // The log goes first: an engine without its log is found damaged again after a crash here.
    for (Path part : List.of(folder.logLinksPath(), folder.logPath(), folder.enginePath())) {
      if (Trees.exists(part)) {
        Files.move(part, target.resolve(part.getFileName()));
        FileDisk.sync(folder.path());
      }
    }
    folder.claimAfresh();
  }

  Path setAsidePath() {
    return folder.path().resolve(SET_ASIDE);
  }

  /** Deletes what was set aside. Call it once a peer's state has matched its checksums. */
  void dropSetAside() throws IOException {
    Trees.delete(setAsidePath());
  }

  @Override
  public void close() {
    log.close();
    // No other thread uses the entries in memory any more.
    saveBeforeEachFlush(log.log()::positionAt);
    engine.close();
    flushedPosition.save(engine.flushed(), positionsWith(log.log()::positionAt));
  }

  private LongFunction<LogPosition> positionsWith(LongFunction<Optional<LogPosition>> inMemory) {
    return seqno -> {
      try {
        return log.reader().positionAt(seqno);
      } catch (DamagedLogException e) {
        return inMemory.apply(seqno).orElseThrow(() -> e);
      }
    };
  }
}
