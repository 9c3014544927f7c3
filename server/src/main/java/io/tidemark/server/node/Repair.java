package io.tidemark.server.node;

import io.tidemark.api.TidemarkException;
import io.tidemark.consensus.Overview;
import io.tidemark.log.DamagedLogException;
import io.tidemark.log.LogPosition;
import io.tidemark.log.LogReader;
import io.tidemark.log.TrimmedException;
import io.tidemark.replica.host.RepairObstacle;
import io.tidemark.replica.service.ReplicaService;
import io.tidemark.replica.status.Report;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.transfer.ReplayPace;
import io.tidemark.server.transfer.Transfers;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.rocks.files.Checkpoints;
import io.tidemark.store.engine.rocks.files.StateFolder;
import io.tidemark.store.os.Trees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a state that is damaged, lost or too far behind with a peer's, or with the archive's if
 * no peer can help. The node keeps its log and its vote throughout, and gives nothing up until the
 * other state has matched its checksums.
 */
final class Repair implements Transfers.Installer {
  private static final Logger LOG = LoggerFactory.getLogger(Repair.class);
  private static final long TURN_SECONDS = 10;

  /** The rest of a turn is for the others to notice that the node has lost its state. */
  private static final long BEGIN_WITHIN_SECONDS = 4;

  private static final long FIRST_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  /** Each try makes a peer flush, and may show it damage of its own. So the pause grows to this. */
  private static final long LONGEST_PAUSE_NANOS = Duration.ofMinutes(1).toNanos();

  /** Peers that start at the same time get this long to answer, before the archive is asked. */
  private static final long WAIT_FOR_PEERS_NANOS = Duration.ofSeconds(5).toNanos();

  /**
   * A failed try may have read a whole state from the archive, so it rests this many times as long.
   */
  private static final int ARCHIVE_REST_FACTOR = 4;

  /** They outlast the start of the links to the peers. */
  private static final int FILE_TRIES = 3;

  private static final long RESERVE_BYTES = 32 << 20;
  private static final int READ_BYTES = 4 << 20;

  private final String self;

  /** The majority's, since turns by one wrong clock could overlap another node's. */
  private final InstantSource clock;

  private final Storage storage;
  private final Transfers transfers;
  private final Installation installation;
  private final ArchiveRepair fromArchive;
  private final RecordRepair recordRepair;
  private final long openedNanos = System.nanoTime();
  private long nextTryNanos = openedNanos;
  private long pauseNanos = FIRST_PAUSE_NANOS;
  private boolean announced;

  /** How often it will still try to replace single files, before it replaces the whole state. */
  private final AtomicInteger fileTriesLeft = new AtomicInteger(FILE_TRIES);

  private volatile long fetchedThrough = Long.MAX_VALUE;
  private volatile boolean staged;
  private final RoomWish roomWish = new RoomWish();
  private volatile long archiveDueNanos;
  private volatile Optional<RepairObstacle> obstacle = Optional.empty();

  Repair(
      NodeConfig config,
      Storage storage,
      Transfers transfers,
      Installation installation,
      InstantSource clock)
      throws IOException {
    this.clock = clock;
    this.self = config.name();
    this.storage = storage;
    this.transfers = transfers;
    this.installation = installation;
    recordRepair = new RecordRepair(config, storage, transfers);
    fromArchive = new ArchiveRepair(config, storage.log().reader());
    if (!storage.needsRepair()) {
      fromArchive.discard();
    }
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
    if (roomWish.holds(need()) && mayGiveUpNow(replica)) {
      LOG.warn("This node deletes its state, to make room for a peer's");
      return Optional.of(Opening.TO_MAKE_ROOM);
    }
    long now = System.nanoTime();
    if (announced && !storage.needsRepair()) {
      noteRepaired();
    }
    if (!storage.needsRepair() || transfers.isFetching() || now - nextTryNanos < 0) {
      return Optional.empty();
    }
    announce(hasPeers, now);
    nextTryNanos = now + pauseNanos;
    pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS);
    // A lone node looks again and again, since an error in reading the log or the state may pass.
    if (!hasPeers && !triesFiles() && isWholeAfter(0)) {
      return Optional.of(Opening.WITHOUT_STATE);
    }
    if (!hasPeers && storage.engine().forgetPassedError()) {
      LOG.warn("The state can be read again, and needs no repair");
      noteRepaired();
      return Optional.empty();
    }
    // Nobody has supplied a copy, and an error of the disk may have passed.
    if (!storage.hasState()
        && now - openedNanos > LONGEST_PAUSE_NANOS
        && !Files.notExists(storage.folder().enginePath())) {
      return Optional.of(Opening.AS_IT_IS);
    }
    long flushed = Math.max(1, storage.engine().flushed().seqno());
    fetchedThrough = Math.max(flushed, storage.log().reader().base().seqno());
    String leader = Objects.requireNonNullElse(replica.replicaStatus().leader(), self);
    transfers.copyNeeded(leader, fetchedThrough, this);
    return Optional.empty();
  }

  /** Why the last try found nothing to repair the state from. Any thread. */
  Optional<RepairObstacle> obstacle() {
    return obstacle;
  }

  private void noteRepaired() {
    announced = false;
    obstacle = Optional.empty();
    pauseNanos = FIRST_PAUSE_NANOS;
    fileTriesLeft.set(FILE_TRIES);
  }

  private boolean triesFiles() {
    return fileTriesLeft.get() > 0 && storage.engine().hasOnlyRecordDamage();
  }

  @Override
  public boolean replacesFiles(String leader) {
    if (!storage.engine().hasOnlyRecordDamage()) {
      return false;
    }
    try {
      if (recordRepair.replace(storage.engine().damagedRecordFiles(), leader)) {
        return true;
      }
    } catch (IOException | EngineException | TidemarkException e) {
      LOG.warn("The record's damaged files cannot be replaced now: {}", e.getMessage());
    }
    return fileTriesLeft.decrementAndGet() > 0;
  }

  @Override
  public void noPeerCanHelp() throws InterruptedException {
    long startNanos = System.nanoTime();
    if (staged || startNanos - archiveDueNanos < 0) {
      return;
    }
    try {
      repairFromArchive();
    } catch (IOException | ExecutionException | RuntimeException e) {
      String reason =
          e.getClass() == IOException.class ? String.valueOf(e.getMessage()) : e.toString();
      var found = new RepairObstacle(reason, !fromArchive.isConfigured());
      LOG.error("This node needs help: {}", found.describe());
      obstacle = Optional.of(found);
      archiveDueNanos = System.nanoTime() + ARCHIVE_REST_FACTOR * (System.nanoTime() - startNanos);
    }
  }

  private void repairFromArchive() throws IOException, ExecutionException, InterruptedException {
    // The damaged state may hold the only copy of commits that such a log has lost.
    if (fromArchive.isConfigured() && !storage.log().isIntact()) {
      throw new IOException("this node's log may lack commits, and must be confirmed first");
    }
    fetchedThrough = storage.log().reader().base().seqno();
    fromArchive.run(
        installation.durable().seqno(), new StateFolder(storage.folder().enginePath()), this);
  }

  /** The copy that is on its way needs this node's log after this sequence number. */
  long logNeededAfter() {
    return staged || transfers.isFetching() ? fetchedThrough : Long.MAX_VALUE;
  }

  @Override
  public OptionalLong replayableAfter() {
    long own = storage.engine().position().seqno();
    return storage.needsRepair() || own == 0 || !fromArchive.isConfigured()
        ? OptionalLong.empty()
        : OptionalLong.of(own);
  }

  @Override
  public Optional<LogPosition> archiveEnd(ReplayPace pace) throws IOException {
    return fromArchive.end(pace);
  }

  @Override
  public void replayTo(LogPosition position, ReplayPace pace)
      throws IOException, ExecutionException, InterruptedException {
    fromArchive.catchUp(storage.engine(), position, pace, this);
  }

  @Override
  public void vet(LogPosition position, boolean isVouchedFor)
      throws IOException, ExecutionException, InterruptedException {
    if (!installation.mayTake(position, isVouchedFor)) {
      throw new IOException(position.id() + " is not known to be of this node's history");
    }
    obstacle = Optional.empty();
  }

  @Override
  public void install(Path folder, LogPosition position)
      throws IOException, ExecutionException, InterruptedException {
    // Its files were checked as they came. One that cannot be opened is refused here.
    if (!Checkpoints.headOf(folder).position().equals(position.id())) {
      throw new IOException("the checkpoint is not at " + position.id());
    }
    vet(position, true); // The log has grown during the copy.
    if (!storage.needsRepair()) {
      installation.install(folder, position);
    } else if (!canReplayAfter(position.seqno())) {
      throw new IOException("this node's log no longer reaches back to " + position.id());
    } else {
      // It may be older than what the node has applied, so the log is replayed on it as at a start.
      var state = new StateFolder(Files.createDirectories(storage.folder().enginePath()));
      if (storage.engine().hasPins()) {
        state.keepWhenReplacedBy(folder, id -> position.terms().termAt(id.seqno()) == id.term());
      }
      state.stage(folder);
      staged = true;
      LOG.info("The checkpoint at {} is sound, and takes the place of the state", position.id());
      storage.dropSetAside();
    }
  }

  /**
   * Entries that the old state holds may have rotted unseen, and a start would cut the log there.
   */
  private boolean canReplayAfter(long seqno) {
    return seqno >= storage.log().reader().base().seqno()
        && (seqno >= storage.engine().flushed().seqno() || isWholeAfter(seqno));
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
    return roomWish.holds(need())
        ? 0
        : leftoverBytes() + stateBytes() + storage.engine().moveBytes();
  }

  @Override
  public void makeRoom(long bytes) throws IOException {
    boolean isEnough = leftoverBytes() >= bytes;
    fromArchive.discard();
    storage.dropSetAside();
    if (!isEnough && storage.hasState()) {
      roomWish.make(need());
    } else if (!isEnough) {
      StartupRecovery.deleteState(storage.folder());
    }
  }

  @Override
  public void noteRoom() {
    roomWish.withdraw();
  }

  private RoomWish.Need need() {
    return new RoomWish.Need(
        storage.needsRepair(), storage.engine().position().seqno(), transfers.neededSeqno());
  }

  private long leftoverBytes() {
    return Trees.bytesOf(storage.setAsidePath()) + fromArchive.downloadedBytes();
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
        .thenApply(report -> mayGiveUp(self, report, clock.instant()))
        .completeOnTimeout(false, 1, TimeUnit.SECONDS)
        .join();
  }

  private void announce(boolean hasPeers, long nowNanos) {
    if (!announced) {
      announced = true;
      archiveDueNanos = nowNanos + WAIT_FOR_PEERS_NANOS;
      String plan =
          triesFiles()
              ? "That file of the record will be replaced"
              : hasPeers
                  ? "The state will be copied from a peer"
                  : "The state will be rebuilt from the log or the archive";
      storage
          .engine()
          .damage()
          .ifPresent(found -> LOG.error("A read has met damage. {}: {}", plan, found.getMessage()));
    }
  }

  /** Reads all of the log after a sequence number. */
  private boolean isWholeAfter(long seqno) {
    LogReader log = storage.log().reader();
    try {
      for (var read = log.read(seqno, READ_BYTES); !read.isEmpty(); ) {
        read = log.read(read.getLast().lastSeqno(), READ_BYTES);
      }
      return true;
    } catch (TrimmedException | DamagedLogException _) {
      return false;
    }
  }
}
