package io.tidemark.server.node;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.log.DamagedLogException;
import io.tidemark.log.DataFolder;
import io.tidemark.log.LogOptions;
import io.tidemark.log.SegmentedLog;
import io.tidemark.log.Witness;
import io.tidemark.log.disk.DiskFullException;
import io.tidemark.log.disk.FileDisk;
import io.tidemark.server.config.FoundingPermit;
import io.tidemark.server.config.Memory;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.transfer.InstalledPosition;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.rocks.RocksEngine;
import io.tidemark.store.os.Trees;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.InstantSource;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's engine and log, known to belong together. */
record Storage(
    DataFolder folder, RocksEngine engine, SegmentedLog log, Witness witness, FoundingPermit permit)
    implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Storage.class);
  private static final String SET_ASIDE = "damaged";

  /** Whether the failure, or what caused it, is damage to stored data. */
  static boolean isDamage(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(
            cause ->
                cause instanceof DamagedLogException
                    || (cause instanceof EngineException e
                        && e.kind() == EngineException.Kind.DAMAGED));
  }

  /** Whether a failure was for lack of space, and so passes once there is some. */
  static boolean isDiskFull(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(
            cause ->
                cause instanceof DiskFullException
                    || (cause instanceof EngineException e
                        && e.kind() == EngineException.Kind.DISK_FULL));
  }

  static Storage open(
      NodeConfig config,
      DataFolder folder,
      Witness witness,
      FoundingPermit permit,
      InstantSource clock) {
    folder.requireIdentity();
    NodeConfig.Budget budget = config.budget();
    Memory memory = Memory.given();
    LOG.info(
        "Of {} MiB of memory, the heap takes {} and the engine {}",
        memory.allowedBytes() >> 20,
        memory.heapBytes() >> 20,
        memory.engineBytes(budget) >> 20);
    RocksEngine engine =
        RocksEngine.open(
            folder.enginePath(),
            new EngineOptions(
                memory.engineBytes(budget),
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
      log.continueFrom(engine.position(), () -> InstalledPosition.read(folder.path()));
      // Until the log names the members, the configuration does, and so must not change.
      if (log.log().members().latest().isEmpty() && log.log().last().seqno() > 0) {
        folder.requireMembers(config.memberNames());
      }
      var storage = new Storage(folder, engine, log, witness, permit);
      storage.spendPermitIfConfirmed();
      return storage;
    } catch (RuntimeException e) {
      if (log != null) {
        log.close();
      }
      engine.close();
      throw e;
    }
  }

  /** Says whether the node has been confirmed, so that the permit is now spent. */
  @CanIgnoreReturnValue
  boolean spendPermitIfConfirmed() {
    if (!log.isIntact()) {
      return false;
    }
    try {
      permit.spend();
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot empty " + permit.file(), e);
    }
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
    for (Path part : List.of(folder.logPath(), folder.enginePath())) {
      if (Files.exists(part)) {
        Files.move(part, target.resolve(part.getFileName()));
        FileDisk.sync(folder.path());
      }
    }
    folder.claimAfresh();
  }

  /** Deletes what was set aside. Call it once a peer is known to have the state. */
  void dropSetAside() throws IOException {
    Trees.delete(folder.path().resolve(SET_ASIDE));
  }

  @Override
  public void close() {
    log.close();
    engine.close();
  }
}
