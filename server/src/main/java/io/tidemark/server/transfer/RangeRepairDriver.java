package io.tidemark.server.transfer;

import io.tidemark.api.TxId;
import io.tidemark.log.LogEntry;
import io.tidemark.log.LogReader;
import io.tidemark.replica.Batches;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.engine.DamagedState;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.rocks.RewoundState;
import io.tidemark.store.engine.rocks.RocksEngine;
import io.tidemark.store.engine.rocks.files.StateFolder;
import io.tidemark.store.history.RangeRepair;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs a state from a {@link RangeRepair} when no peer has a sound one. One thread at a time.
 */
final class RangeRepairDriver {
  private static final Logger LOG = LoggerFactory.getLogger(RangeRepairDriver.class);
  private static final EngineOptions SCRATCH =
      EngineOptions.DEFAULT.withMemoryBytes(64 << 20).withHistory(Duration.ZERO, 0);
  private static final int READ_BYTES = 4 << 20;
  private static final Duration POLL = Duration.ofMillis(100);
  private static final Duration FIRST_WAIT_FOR_LOG = Duration.ofSeconds(2);
  private static final Duration LAST_WAIT_FOR_LOG = Duration.ofMinutes(1);

  /**
   * A try that fails may have read most of every state, so it rests for this many times as long.
   */
  private static final int REST_FACTOR = 4;

  /** What the peers' states were good for. */
  enum Finding {
    /** A state has been put together from them, and installed. */
    PUT_TOGETHER,
    /** One of them is sound, and can be copied instead. */
    SOUND_PEER,
    /** Those that answer cannot help. */
    NO_HELP
  }

  private final Folders folders;
  private final Neighbours neighbours;
  private final DamagedState own;
  private final LogReader log;
  private long restUntilNanos = System.nanoTime();
  private volatile long logNeededAfter = Long.MAX_VALUE;

  RangeRepairDriver(Folders folders, Neighbours neighbours, DamagedState own, LogReader log) {
    this.folders = folders;
    this.neighbours = neighbours;
    this.own = own;
    this.log = log;
    Folders.deleteTree(folders.rewound());
    Folders.deleteTree(folders.mosaic());
  }

  /** Any thread. */
  long logNeededAfter() {
    return logNeededAfter;
  }

  /**
   * Installs a state if it can put one together, unless a peer's can be copied instead.
   *
   * @param foreign the peers whose checkpoints have been refused, however sound
   */
  Finding attempt(Transfers.Installer installer, Set<String> foreign) throws InterruptedException {
    logNeededAfter = log.base().seqno();
    try {
      Predicate<PeerDamagedState> canBeCopied =
          peer ->
              peer.isSound()
                  && !foreign.contains(peer.peer())
                  && peer.reach().most().seqno() >= logNeededAfter;
      List<PeerDamagedState> peers = neighbours.survey(canBeCopied);
      if (peers.stream().anyMatch(canBeCopied)) {
        return Finding.SOUND_PEER;
      }
      long startNanos = System.nanoTime();
      if (startNanos - restUntilNanos < 0) {
        return Finding.NO_HELP;
      }
      if ((peers.stream().anyMatch(peer -> !peer.isSound()) && assemble(own, peers, installer))
          || assembleWithTheLog(peers, installer)) {
        return Finding.PUT_TOGETHER;
      }
      restUntilNanos = System.nanoTime() + REST_FACTOR * (System.nanoTime() - startNanos);
      return Finding.NO_HELP;
    } finally {
      logNeededAfter = Long.MAX_VALUE;
    }
  }

  /** Takes the writes of this node's recent files that are damaged from its log. */
  private boolean assembleWithTheLog(List<PeerDamagedState> peers, Transfers.Installer installer)
      throws InterruptedException {
    try (RewoundState rewound =
        RewoundState.of(folders.state(), folders.rewound(), log.base()).orElse(null)) {
      return rewound != null && assemble(rewound, peers, installer);
    } catch (IOException | EngineException e) {
      LOG.info("The log cannot stand in for this node's damaged files: {}", e.getMessage());
      return false;
    } finally {
      Folders.deleteTree(folders.rewound());
    }
  }

  private boolean assemble(
      DamagedState local, List<PeerDamagedState> peers, Transfers.Installer installer)
      throws InterruptedException {
    List<DamagedState> sources = new ArrayList<>();
    List<TxId> starts = new ArrayList<>();
    for (DamagedState source : Stream.concat(Stream.of(local), peers.stream()).toList()) {
      try {
        DamagedState.Reach reach = source.reach();
        if (reach.least().seqno() >= log.base().seqno()) {
          awaitInLog(reach.most(), FIRST_WAIT_FOR_LOG);
          sources.add(source);
          starts.add(reach.least());
        }
      } catch (IOException | EngineException e) {
        LOG.info("A damaged state is of no use here: {}", e.getMessage());
      }
    }
    try {
      TxId base =
          starts.stream()
              .min(Comparator.naturalOrder())
              .orElseThrow(() -> new IOException("this node's log reaches none of them"));
      install(sources, base, installer);
      return true;
    } catch (IOException | ExecutionException | RuntimeException e) {
      LOG.error("The damaged states cannot be put together here: {}", e.getMessage());
      return false;
    } finally {
      Folders.deleteTree(folders.mosaic());
    }
  }

  private void install(List<DamagedState> sources, TxId base, Transfers.Installer installer)
      throws IOException, ExecutionException, InterruptedException {
    Path scratch = Files.createDirectories(folders.mosaic());
    long neededBytes = installer.stateBytes() + installer.reserveBytes();
    if (scratch.toFile().getUsableSpace() < neededBytes) {
      Incoming.discard(folders);
    }
    if (scratch.toFile().getUsableSpace() < neededBytes) {
      throw new IOException(
          "that takes %d free bytes in %s".formatted(neededBytes, folders.data()));
    }
    LOG.warn("No peer has a sound state. Putting one together from {} others", sources.size());
    TxId position;
    try (var engine = RocksEngine.open(scratch, SCRATCH)) {
      RangeRepair.assemble(sources, base, this::batchesAfter, engine);
      position = engine.position();
    }
    installer.install(new StateFolder(scratch).database(), log.positionAt(position.seqno()));
    Incoming.discard(folders);
  }

  private List<TxBatch> batchesAfter(long seqno, TxId goal)
      throws IOException, InterruptedException {
    awaitInLog(goal, LAST_WAIT_FOR_LOG);
    return log.read(seqno, READ_BYTES).stream()
        .takeWhile(entry -> entry.lastSeqno() <= goal.seqno())
        .map(Batches::of)
        .toList();
  }

  /** What a state has is committed, and so is all that precedes it in a log that has it too. */
  private void awaitInLog(TxId id, Duration patience) throws IOException, InterruptedException {
    for (long polls = patience.dividedBy(POLL); !isInLog(id); polls--) {
      if (polls == 0) {
        throw new IOException("this node's log lacks " + id);
      }
      Thread.sleep(POLL);
    }
  }

  private boolean isInLog(TxId id) {
    return id.equals(log.base())
        || (id.seqno() > log.base().seqno()
            && log.read(id.seqno() - 1, 1).stream().map(LogEntry::lastId).anyMatch(id::equals));
  }
}
