package io.tidemark.server.node;

import io.tidemark.consensus.Overview;
import io.tidemark.log.DamagedLogException;
import io.tidemark.log.LogPosition;
import io.tidemark.log.LogReader;
import io.tidemark.log.TrimmedException;
import io.tidemark.server.replica.ReplicaService;
import io.tidemark.server.replica.Report;
import io.tidemark.server.transfer.Transfers;
import io.tidemark.store.engine.rocks.db.Checkpoints;
import io.tidemark.store.engine.rocks.db.StateFolder;
import io.tidemark.store.os.Trees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a state that is damaged, lost or too far behind with a peer's. The node keeps its log
 * and its vote throughout, and gives nothing up until a peer's state has matched its checksums.
 */
final class Repair implements Transfers.Installer {
  private static final Logger LOG = LoggerFactory.getLogger(Repair.class);
  private static final long TURN_SECONDS = 10;

  /** The rest of a turn is for the others to notice that the node has lost its state. */
  private static final long BEGIN_WITHIN_SECONDS = 4;

  /** Each try makes a peer flush, and may show it damage of its own. So the pause grows to this. */
  private static final long LONGEST_PAUSE_NANOS = Duration.ofMinutes(1).toNanos();

  private static final long RESERVE_BYTES = 32 << 20;
  private static final int READ_BYTES = 4 << 20;

  private final String self;
  private final Storage storage;
  private final Transfers transfers;
  private final Installation installation;
  private final long openedNanos = System.nanoTime();
  private long nextTryNanos = openedNanos;
  private long pauseNanos = Duration.ofSeconds(1).toNanos();
  private boolean announced;
  private volatile long fetchedThrough = Long.MAX_VALUE;
  private volatile boolean staged;
  private volatile boolean wantsRoom;

  Repair(String self, Storage storage, Transfers transfers, Installation installation) {
    this.self = self;
    this.storage = storage;
    this.transfers = transfers;
    this.installation = installation;
  }

  /** The supervisor calls it every few seconds. It says when to open the storage again, and how. */
  Optional<Opening> step(ReplicaService replica, boolean hasPeers) {
    if (staged) {
      return Optional.of(Opening.AS_IT_IS);
    }
    if (storage.log().canReadMore()) {
      LOG.warn("A part of the log that was left out can be read again, and is taken back");
      return Optional.of(Opening.AS_IT_IS);
    }
    if (wantsRoom && mayGiveUpNow(replica)) {
      LOG.warn("This node deletes its state, to make room for a peer's");
      return Optional.of(Opening.TO_MAKE_ROOM);
    }
    long now = System.nanoTime();
    if (!storage.needsRepair() || transfers.isFetching() || now - nextTryNanos < 0) {
      return Optional.empty();
    }
    announce(hasPeers);
    nextTryNanos = now + pauseNanos;
    pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS);
    if (!hasPeers) {
      return repairAlone();
    }
    // Nobody has supplied a copy, and an error of the disk may have passed.
    if (!storage.hasState()
        && now - openedNanos > LONGEST_PAUSE_NANOS
        && Files.exists(storage.folder().enginePath())) {
      return Optional.of(Opening.AS_IT_IS);
    }
    long flushed = Math.max(1, storage.engine().flushed().seqno());
    fetchedThrough = Math.max(flushed, storage.log().reader().base().seqno());
    String leader = Objects.requireNonNullElse(replica.standing().leader(), self);
    transfers.copyNeeded(leader, fetchedThrough, this);
    return Optional.empty();
  }

  /** It is tried again and again, since an error in reading the log or the state may pass. */
  private Optional<Opening> repairAlone() {
    if (isWhole(storage.log().reader())) {
      return Optional.of(Opening.WITHOUT_STATE);
    }
    if (storage.engine().forgetPassedError()) {
      LOG.warn("The state can be read again, and needs no repair");
      announced = false;
    }
    return Optional.empty();
  }

  /** The copy that is on its way needs this node's log after this sequence number. */
  long logNeededAfter() {
    return staged || transfers.isFetching() ? fetchedThrough : Long.MAX_VALUE;
  }

  @Override
  public void vet(LogPosition position, boolean isVouchedFor)
      throws IOException, ExecutionException, InterruptedException {
    if (!installation.mayTake(position, isVouchedFor)) {
      throw new IOException(position.id() + " is not known to be of this node's history");
    }
  }

  @Override
  public void install(Path folder, LogPosition position)
      throws IOException, ExecutionException, InterruptedException {
    // Its files were checked as they came. One that cannot be opened is refused here.
    if (!Checkpoints.headOf(folder).position().equals(position.id())) {
      throw new IOException("the checkpoint is not at " + position.id());
    }
    vet(position, true); // The log has grown during the copy.
    wantsRoom = false;
    if (!storage.needsRepair()) {
      installation.install(folder, position);
    } else if (position.seqno() < storage.log().reader().base().seqno()) {
      throw new IOException("this node's log no longer reaches back to " + position.id());
    } else {
      // It may be older than what the node has applied, so the log is replayed on it as at a start.
      new StateFolder(Files.createDirectories(storage.folder().enginePath())).stage(folder);
      staged = true;
      LOG.info("The checkpoint at {} is sound, and takes the place of the state", position.id());
      storage.dropSetAside();
    }
  }

  @Override
  public long reserveBytes() {
    return storage.engine().neededBytes() + RESERVE_BYTES;
  }

  @Override
  public long stateBytes() {
    return Trees.bytesOf(storage.folder().enginePath());
  }

  @Override
  public long spareBytes() {
    return wantsRoom ? 0 : Trees.bytesOf(storage.setAsidePath()) + stateBytes();
  }

  @Override
  public void makeRoom(long bytes) throws IOException {
    boolean isEnough = Trees.bytesOf(storage.setAsidePath()) >= bytes;
    storage.dropSetAside();
    if (!isEnough && storage.hasState()) {
      wantsRoom = true;
    } else if (!isEnough) {
      Salvage.deleteState(storage.folder());
    }
  }

  /** Nodes take turns, so that two never give up their states for each other's. */
  static boolean mayGiveUp(String self, Report report, Instant now) {
    List<String> names = report.members().stream().map(Overview.Member::name).sorted().toList();
    long intoTurn =
        now.getEpochSecond() % (TURN_SECONDS * names.size()) - TURN_SECONDS * names.indexOf(self);
    return intoTurn >= 0
        && intoTurn < BEGIN_WITHIN_SECONDS
        && report.members().stream().anyMatch(other -> other.counts() && !other.name().equals(self))
        && report.members().stream()
            .filter(other -> other.suffrage().votes() && !other.name().equals(self))
            .allMatch(other -> other.reachable() && other.confirmed());
  }

  private boolean mayGiveUpNow(ReplicaService replica) {
    return replica
        .report()
        .thenApply(report -> mayGiveUp(self, report, Instant.now()))
        .completeOnTimeout(false, 1, TimeUnit.SECONDS)
        .join();
  }

  private void announce(boolean hasPeers) {
    if (!announced) {
      announced = true;
      String plan =
          hasPeers
              ? "The state will be copied from a peer"
              : "There is no peer, so unless the log reaches back to the start, restore a backup";
      storage
          .engine()
          .damage()
          .ifPresent(found -> LOG.error("A read has met damage. {}: {}", plan, found.getMessage()));
    }
  }

  private static boolean isWhole(LogReader log) {
    try {
      for (var read = log.read(0, READ_BYTES); !read.isEmpty(); ) {
        read = log.read(read.getLast().lastSeqno(), READ_BYTES);
      }
      return true;
    } catch (TrimmedException | DamagedLogException _) {
      return false;
    }
  }
}
