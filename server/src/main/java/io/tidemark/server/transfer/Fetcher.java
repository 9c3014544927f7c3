package io.tidemark.server.transfer;

import com.google.common.collect.Comparators;
import io.tidemark.log.LogPosition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The taking side. One thread at a time runs it, and may be interrupted. */
final class Fetcher {
  private static final Logger LOG = LoggerFactory.getLogger(Fetcher.class);

  /** Enough for 300 MB a second at a round trip of 80 ms, and less than a link may queue. */
  private static final int CHUNKS_IN_FLIGHT = 24;

  /** A commit that has only just been archived reaches the leader's engine within this time. */
  private static final Duration DRAIN_TIME = Duration.ofMillis(500);

  /** What a replay is expected to take, until its pace has been measured. */
  private static final double SECONDS_FOR_A_REPLAYED_TRANSACTION = 6e-6;

  private static final Duration HOLD_EVERY = Duration.ofSeconds(2);
  private static final Duration BETWEEN_TRIES = Duration.ofSeconds(1);
  private static final long REPORT_EVERY_BYTES = 4L << 30;

  /** Each attempt makes a peer flush its engine. */
  private static final Duration WAIT_FOR_ROOM = Duration.ofSeconds(30);

  /**
   * A source with part of the work done is worth this many tries before starting over elsewhere.
   */
  private static final int PATIENCE = 10;

  private record Asked(Chunk chunk, CompletableFuture<byte[]> reply) {}

  private final Folders folders;
  private final Neighbours neighbours;
  private final CatchUp catchUp;
  private final UnarchivedLog unarchived;
  private final BooleanSupplier isAnyPeerAway;

  /** Failures since each source last delivered a chunk. */
  private final Map<String, Integer> failures = new HashMap<>();

  /** The sources whose last offer was not known to be of this node's history. */
  private final Set<String> foreign = new HashSet<>();

  private @Nullable String unfinishedSource;
  private long installedSeqno = -1;
  private long attemptEndedNanos;

  /** Null until a checkpoint is needed, and again once one is installed. */
  private @Nullable Race race;

  /** What the last attempt has fetched, down to the chunk. */
  private @Nullable Incoming unfinished;

  /** The log's source has trimmed through here, so an earlier checkpoint is of no use. */
  private volatile long neededSeqno;

  /** Null unless the checkpoint that is being fetched could be done without. */
  private volatile @Nullable OptionalCopy optional;

  private volatile boolean hasTriedOptionalCopy;

  Fetcher(
      Folders folders,
      Neighbours neighbours,
      CatchUp catchUp,
      UnarchivedLog unarchived,
      BooleanSupplier isAnyPeerAway) {
    this.unarchived = unarchived;
    this.isAnyPeerAway = isAnyPeerAway;
    this.catchUp = catchUp;
    this.folders = folders;
    this.neighbours = neighbours;
  }

  /** Any thread, also during an attempt. */
  void need(long throughSeqno) {
    neededSeqno = throughSeqno;
  }

  long neededSeqno() {
    return neededSeqno;
  }

  /** The state is damaged: what was installed may be fetched again, and nothing replayed on it. */
  void beginRepair() {
    installedSeqno = -1;
    race = null;
  }

  Set<String> foreign() {
    return Set.copyOf(foreign);
  }

  /**
   * Makes one attempt, in the way that seems quicker now. The consensus core keeps asking for as
   * long as it needs a checkpoint.
   */
  void catchUp(String leader, long throughSeqno, Transfers.Installer installer)
      throws InterruptedException {
    if (throughSeqno <= installedSeqno) {
      return;
    }
    // A need that has passed by itself leaves its race behind.
    if (race == null || System.nanoTime() - attemptEndedNanos > WAIT_FOR_ROOM.toNanos()) {
      race = newRace(throughSeqno, installer);
    }
    Race ways = race;
    if (installer.replayableAfter().isEmpty()) {
      ways.ruleOutReplay();
    } else if (!ways.isReplaying() && ways.isLost()) {
      ways.changeWays();
    }
    if (ways.isReplaying()) {
      replay(ways, leader, throughSeqno, installer);
    }
    attempt(leader, throughSeqno, installer);
    attemptEndedNanos = System.nanoTime();
  }

  /** Fetches a peer's copy in place of the leader's log, or else leaves nothing of it behind. */
  void tryOptionalCopy(
      String leader, long throughSeqno, long lackedBytes, Transfers.Installer installer)
      throws InterruptedException {
    hasTriedOptionalCopy = true;
    if (installedSeqno >= 0 || !OptionalCopy.pays(installer.stateBytes(), lackedBytes)) {
      return;
    }
    LOG.info("This node lacks a long log, and asks for a checkpoint in its place");
    var copy = new OptionalCopy(leader, System::nanoTime);
    race = null;
    optional = copy;
    try {
      attempt(leader, throughSeqno, installer);
      while (installedSeqno < 0 && copy.mayTryAgain() && (race == null || !race.isLost())) {
        Thread.sleep(BETWEEN_TRIES);
        attempt(leader, throughSeqno, installer);
      }
    } finally {
      optional = null;
      race = null;
    }
    // If the log has been trimmed meanwhile, the next attempt goes on with these files.
    if (installedSeqno < 0 && neededSeqno == 0) {
      LOG.info("No checkpoint came, so this node goes on with the leader's log");
      abandon();
    }
  }

  boolean hasTriedOptionalCopy() {
    return hasTriedOptionalCopy;
  }

  /** Any thread. */
  boolean isOptionalCopyMoving() {
    OptionalCopy copy = optional;
    return copy != null && copy.isMoving();
  }

  private void abandon() {
    for (String peer : neighbours.names()) {
      var _ = neighbours.ask(peer, new TransferCall.Done());
    }
    Incoming.discard(folders);
    unfinished = null;
    unfinishedSource = null;
    failures.clear();
    catchUp.release();
  }

  private Race newRace(long throughSeqno, Transfers.Installer installer) {
    long missed = throughSeqno - installer.replayableAfter().orElse(0);
    return new Race(
        missed * SECONDS_FOR_A_REPLAYED_TRANSACTION,
        (double) installer.stateBytes() / TransferSource.BYTES_PER_SECOND,
        isAnyPeerAway,
        System::nanoTime);
  }

  /** Makes one attempt at a peer's copy. */
  void attempt(String leader, long throughSeqno, Transfers.Installer installer)
      throws InterruptedException {
    String source = throughSeqno <= installedSeqno ? null : chooseSource(leader, throughSeqno);
    if (source == null) {
      return;
    }
    try {
      fetch(source, leader, throughSeqno, installer);
    } catch (IOException | ExecutionException | RuntimeException e) {
      failures.merge(
          source, e instanceof Incoming.DamagedFileException ? PATIENCE : 1, Integer::sum);
      LOG.warn("The checkpoint from {} was interrupted: {}", source, e.toString());
    }
  }

  /** Installs the archive's end, or else gives the copy its turn. */
  private void replay(Race ways, String leader, long throughSeqno, Transfers.Installer installer)
      throws InterruptedException {
    try {
      Optional<LogPosition> end =
          installer.archiveEnd(ways).filter(position -> position.seqno() >= throughSeqno);
      if (end.isPresent()) {
        replayTo(vouchedBy(leader, end.get()), ways, installer);
      } else {
        ways.ruleOutReplay();
      }
    } catch (IOException | ExecutionException | RuntimeException e) {
      LOG.warn(
          "This node cannot catch up from the archive, and fetches a peer's state: {}",
          e.toString());
      ways.changeWays();
    }
  }

  /**
   * The archive may hold commits that a recovery gave up, so the leader's log must have its end.
   */
  private LogPosition vouchedBy(String leader, LogPosition end)
      throws IOException, ExecutionException, InterruptedException {
    LogPosition leaders = positionInLogOf(leader, end.seqno());
    if (!leaders.id().equals(end.id()) || leaders.hash() != end.hash()) {
      throw new IOException("its end, %s, is not in the log of %s".formatted(end.id(), leader));
    }
    return leaders;
  }

  /** A link that is not up yet, or a leader's late drain, must not cost a copy of the state. */
  private LogPosition positionInLogOf(String leader, long seqno)
      throws ExecutionException, InterruptedException {
    for (int tries = 1; ; tries++) {
      Thread.sleep(DRAIN_TIME);
      try {
        byte[] reply = neighbours.ask(leader, new TransferCall.InLog(seqno)).get();
        return LogPosition.decode(ByteBuffer.wrap(reply));
      } catch (ExecutionException unanswered) {
        if (tries == PATIENCE) {
          throw unanswered;
        }
      }
    }
  }

  private void replayTo(LogPosition position, Race ways, Transfers.Installer installer)
      throws IOException, ExecutionException, InterruptedException {
    installer.vet(position, true);
    Thread holder = Thread.startVirtualThread(() -> holdUntilInterrupted(position.seqno()));
    try {
      InstalledPosition.write(folders, position);
      installer.replayTo(position, ways);
    } finally {
      holder.interrupt();
    }
    noteInstalled(position);
  }

  private @Nullable String chooseSource(String leader, long throughSeqno) {
    if (unfinishedSource != null && failures.getOrDefault(unfinishedSource, 0) < PATIENCE) {
      if (neighbours.hasReached(unfinishedSource, throughSeqno)) {
        return unfinishedSource;
      }
      failures.merge(unfinishedSource, 1, Integer::sum);
      return null;
    }
    List<String> sources =
        new ArrayList<>(
            neighbours.sourcesThrough(throughSeqno, leader, Set.copyOf(failures.keySet())));
    sources.sort(Comparator.comparing(source -> failures.getOrDefault(source, 0)));
    return sources.isEmpty() ? null : sources.getFirst();
  }

  /**
   * A checkpoint from before the last election may be of a history that a recovery gave up. It is
   * not, if the leader's log has its position.
   */
  private void vet(
      LogPosition position, boolean isVouchedFor, String leader, Transfers.Installer installer)
      throws IOException, ExecutionException, InterruptedException {
    try {
      installer.vet(position, isVouchedFor);
    } catch (IOException unknown) {
      if (isVouchedFor || !neighbours.names().contains(leader) || !isInLogOf(leader, position)) {
        throw unknown;
      }
      installer.vet(position, true);
    }
  }

  private boolean isInLogOf(String leader, LogPosition position) throws InterruptedException {
    try {
      var _ = vouchedBy(leader, position);
      return true;
    } catch (IOException | ExecutionException _) {
      return false;
    }
  }

  private void fetch(String source, String leader, long throughSeqno, Transfers.Installer installer)
      throws IOException, ExecutionException, InterruptedException {
    long resumeId =
        Incoming.manifestIn(folders)
            .filter(earlier -> earlier.position().seqno() >= throughSeqno)
            .map(Manifest::id)
            .orElse(0L);
    var manifest = Manifest.decode(neighbours.ask(source, new TransferCall.Offer(resumeId)).get());
    LogPosition position = manifest.position();
    try {
      vet(position, source.equals(leader) || manifest.id() == resumeId, leader, installer);
      foreign.remove(source);
    } catch (IOException e) {
      foreign.add(source);
      var _ = neighbours.ask(source, new TransferCall.Done());
      unfinishedSource = null;
      throw e;
    }
    Incoming incoming =
        unfinished != null && manifest.id() == resumeId && unfinished.manifest().id() == resumeId
            ? unfinished
            : new Incoming(folders, manifest);
    unfinished = incoming;
    long sharedBytes = shareRecord(incoming);
    long shortfall = incoming.shortfallBytes(installer.reserveBytes());
    OptionalCopy copy = optional;
    if (copy != null && shortfall > 0) {
      copy.ruleOut();
      throw new IOException("it needs %d more bytes of disk".formatted(shortfall));
    }
    if (copy != null && race == null) {
      race = copy.raceFor(manifest.totalBytes());
    }
    if (shortfall > 0 && shortfall <= installer.spareBytes() - sharedBytes) {
      LOG.info(
          "There is no room for the checkpoint from {}. Checking it before making some", source);
      download(source, incoming.checking());
      installer.makeRoom(shortfall);
      shortfall = incoming.shortfallBytes(installer.reserveBytes());
    }
    if (shortfall > 0) {
      waitForRoom(source, shortfall);
      return;
    }
    installer.noteRoom();
    LOG.info(
        "Fetching the checkpoint at {} from {}: {} of {} bytes to go",
        position.id(),
        source,
        incoming.missingBytes(),
        manifest.totalBytes());
    download(source, incoming.storing());
    if (copy != null) {
      copy.onInstall();
    }
    takeUnarchivedLog(source, position);

    var _ = neighbours.ask(source, new TransferCall.Done());
    // An install may wait for a stalled disk for longer than a hold lasts.
    Thread holder = Thread.startVirtualThread(() -> holdUntilInterrupted(position.seqno()));
    try {
      InstalledPosition.write(folders, position);
      installer.install(incoming.finish(), position);
    } catch (IOException | RuntimeException e) {
      // Its own copy may be damaged, so prefer any other source next time.
      failures.merge(source, PATIENCE, Integer::sum);
      Incoming.discard(folders);
      throw e;
    } finally {
      holder.interrupt();
    }
    // Not after an interrupt, when the engine may still be taking the folder.
    noteInstalled(position);
  }

  /** It comes after the state, since the archive has mostly taken all of it by then. */
  private void takeUnarchivedLog(String source, LogPosition position) throws IOException {
    OptionalCopy copy = optional;
    var hold =
        new TransferCall.Hold(
            copy == null ? position.seqno() : copy.holdOn(source, position.seqno()));
    Thread holder = Thread.startVirtualThread(() -> holdUntilInterrupted(position.seqno()));
    try {
      unarchived.take(neighbours.unarchivedLogOf(source, hold), position);
    } finally {
      holder.interrupt();
    }
  }

  /** Checking a long record takes longer than a hold lasts. */
  private long shareRecord(Incoming incoming) throws IOException {
    long seqno = incoming.manifest().position().seqno();
    Thread holder =
        Thread.startVirtualThread(
            () -> {
              LockSupport.parkNanos(HOLD_EVERY.toNanos());
              if (!Thread.currentThread().isInterrupted()) {
                holdUntilInterrupted(seqno);
              }
            });
    try {
      return incoming.shareRecordWith(folders.state());
    } finally {
      holder.interrupt();
    }
  }

  private void noteInstalled(LogPosition position) {
    Incoming.discard(folders);
    unfinished = null;
    race = null;
    installedSeqno = position.seqno();
    failures.clear();
    catchUp.begin();
  }

  private void waitForRoom(String source, long shortfallBytes) throws InterruptedException {
    var _ = neighbours.ask(source, new TransferCall.Done());
    neighbours.hold(TransferCall.Hold.NOTHING);
    LOG.error(
        "This node cannot catch up yet: a checkpoint needs {} more bytes in {}. If its own state"
            + " takes that much, it gives that up once all other members are up",
        shortfallBytes,
        folders.data());
    Thread.sleep(race == null ? WAIT_FOR_ROOM : Comparators.min(WAIT_FOR_ROOM, race.patience()));
  }

  private void hold(long seqno) {
    OptionalCopy copy = optional;
    neighbours.hold(member -> copy == null ? seqno : copy.holdOn(member, seqno));
  }

  private void holdUntilInterrupted(long seqno) {
    try {
      while (true) {
        hold(seqno);
        Thread.sleep(HOLD_EVERY);
      }
    } catch (InterruptedException _) {
      // The checkpoint is installed or refused.
    }
  }

  /**
   * Asks for one chunk at first, and for one more at once with each that arrives. Replies overtake
   * each other, so a link that soon resets might otherwise never carry the oldest.
   */
  private void download(String source, Incoming.Pass pass)
      throws IOException, ExecutionException, InterruptedException {
    unfinishedSource = source;
    Manifest manifest = pass.manifest();
    long totalBytes = manifest.totalBytes();
    long doneBytes = totalBytes - pass.missingBytes();
    long holdDueNanos = System.nanoTime();
    Iterator<Chunk> missing = pass.missing();
    Queue<Asked> asked = new ArrayDeque<>();
    for (int most = 1;
        missing.hasNext() || !asked.isEmpty();
        most = Math.min(most + 1, CHUNKS_IN_FLIGHT)) {
      requireQuickerWay(totalBytes - doneBytes);
      while (missing.hasNext() && asked.size() < most) {
        Chunk chunk = missing.next();
        asked.add(
            new Asked(chunk, neighbours.ask(source, new TransferCall.Read(manifest.id(), chunk))));
      }
      if (manifest.position().seqno() < neededSeqno) {
        throw new IOException(
            "the log after it was trimmed, as a disk is short. A newer one will share most files");
      }
      Asked oldest = asked.remove();
      try {
        pass.take(oldest.chunk(), oldest.reply().get());
      } catch (Incoming.DamagedFileException e) {
        var _ = neighbours.ask(source, new TransferCall.Doubt(oldest.chunk().file()));
        throw e;
      }
      int bytes = oldest.chunk().dataBytes(manifest);
      doneBytes += bytes;
      if (doneBytes % REPORT_EVERY_BYTES < bytes) {
        LOG.info("Fetched {} of {} bytes from {}", doneBytes, totalBytes, source);
      }
      failures.remove(source);
      OptionalCopy copy = optional;
      if (copy != null) {
        copy.onChunk();
      }
      if (System.nanoTime() - holdDueNanos >= 0) {
        holdDueNanos = System.nanoTime() + HOLD_EVERY.toNanos();
        hold(manifest.position().seqno());
      }
    }
    unfinishedSource = null;
  }

  private void requireQuickerWay(long leftBytes) throws IOException {
    if (race != null) {
      race.noteLeft(leftBytes);
      if (race.isLost()) {
        throw new IOException("at its pace so far, a replay of the log would be quicker");
      }
    }
  }
}
