package io.tidemark.server.archive;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.RecordFileId;
import io.tidemark.store.engine.StateFile;
import io.tidemark.store.os.Trees;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a node's state into the archive, so that a restore need not replay the whole log, and
 * applies the retention. Pieces are named by their content, so those that an earlier copy has, or
 * an interrupted one, are not sent again. A file that this node's last copy had is not even read.
 * The record's finished files are only named, as the {@link ArchivedRecord} has them. Calls wait
 * for each other.
 */
public final class StateCopier {
  private static final Logger LOG = LoggerFactory.getLogger(StateCopier.class);

  /** Replaying less than this takes seconds. */
  private static final long LEAST_LOG_BYTES = 256 << 20;

  private static final Duration LONGEST_BETWEEN = Duration.ofDays(1);

  private static final Duration BETWEEN_SIGHTINGS = Duration.ofSeconds(10);

  private static final long REREAD_BYTES_PER_MILLI = 1_000;

  /** Each copy reads back this much of the files that it shares with the last, or else a share. */
  private static final long LEAST_RECHECKED_BYTES = 64 << 20;

  private static final int MOST_COPIES_BETWEEN_CHECKS = 30;

  private final Archive archive;
  private final String node;
  private final Engine engine;
  private final Path scratch;
  private final @Nullable RetentionTimer timer;
  private final Supplier<Archiver.Progress> progress;
  private final InstantSource clock;
  private final InstantSource lasting;
  private final AtOnce atOnce;
  private final Consumer<IOException> onDamage;
  private long logBytesAtLastCopy;
  private String lastSeen = "";
  private long lastMillis;
  private long lastBytes;

  private final CopiedFiles uploaded;
  private int uploads;

  /** The copy whose pieces are all there. It waits for the log to be archived as far. */
  private @Nullable StateCopy unpublished;

  /** The copies in which the rereading has found a damaged piece. */
  private final Set<String> spoilt = new HashSet<>();

  private boolean mustReplace;

  /** Whether no restore can reach the present until the copy that is being made is published. */
  private boolean isUrgent;

  /** A file of the record has failed its checksum, so the engine is to check them all. */
  private boolean doubtsRecord;

  private String rereading = "";
  private final Deque<String> unread = new ArrayDeque<>();
  private long rereadMillis;
  private long restMillis;
  private long sightedMillis;
  private long sightedSeqno;

  /**
   * Without a timer, all is kept. The retention also goes by {@code lasting}, a time that a short
   * jump of the clocks does not move.
   */
  public StateCopier(
      Archive archive,
      String node,
      Engine engine,
      Path scratch,
      @Nullable RetentionTimer timer,
      Supplier<Archiver.Progress> progress,
      InstantSource clock,
      InstantSource lasting,
      AtOnce atOnce,
      Consumer<IOException> onDamage) {
    this.onDamage = onDamage;
    this.atOnce = atOnce;
    this.archive = archive;
    this.node = node;
    this.engine = engine;
    this.scratch = scratch;
    this.timer = timer;
    this.progress = progress;
    this.clock = clock;
    this.lasting = lasting;
    this.uploaded = new CopiedFiles(scratch.resolveSibling("copied"));
  }

  /** Does what is due, which may take hours. */
  public synchronized void step() throws IOException {
    noteNewestCopy();
    Archiver.Progress now = progress.get();
    if (unpublished == null && now.writing() && (isDue(now) || findsRot())) {
      isUrgent = !now.restorable() || mustReplace;
      unpublished = upload();
      now = progress.get();
    }
    StateCopy copy = unpublished;
    if (copy != null && now.through().seqno() >= copy.position().seqno()) {
      // After a failure the archive may be another, so the pieces are looked for again.
      unpublished = null;
      try {
        publish(copy, now.millis() > 0 ? now.millis() : clock.millis());
        prune(Math.min(now.millis(), lasting.millis()));
      } finally {
        Trees.delete(scratch);
      }
    }
  }

  /** Every node does this, so that one slow clock cannot make a copy seem old. */
  private void noteNewestCopy() throws IOException {
    if (Math.abs(clock.millis() - sightedMillis) >= BETWEEN_SIGHTINGS.toMillis()) {
      List<StateCopy.Listed> copies = StateCopy.list(archive);
      if (!copies.isEmpty()) {
        long newest = copies.getLast().position().seqno();
        // After a start they stay, so that an upload that was interrupted can go on.
        boolean hasNeedlessPieces =
            timer != null && sightedSeqno > 0 && newest > sightedSeqno && unpublished == null;
        noteCopyAt(newest);
        if (hasNeedlessPieces) {
          deleteUnnamedPieces(node);
        }
      }
      sightedMillis = clock.millis();
    }
  }

  private void noteCopyAt(long seqno) throws IOException {
    if (timer != null) {
      timer.see(seqno);
    }
    if (seqno != sightedSeqno) {
      CopyAges.read(archive).note(seqno, node, clock.millis());
      if (timer != null) {
        var _ = new SucceededParts(archive, timer).see();
      }
      sightedSeqno = seqno;
    }
  }

  private void publish(StateCopy copy, long millis) throws IOException {
    int turns = turnsFor(copy.bytes());
    try {
      recordKeeping().requireHeld(copy.record(), name -> isDueForCheck(name, turns));
    } catch (IOException e) {
      doubtsRecord = e.getCause() instanceof EngineException;
      throw e;
    }
    noteCopyAt(copy.position().seqno());
    new StateCopy(copy.position(), node, millis, copy.files(), copy.record()).put(archive);
    mustReplace = false;
    doubtsRecord = false;
    LOG.info("Archived the state at {}, of {} bytes", copy.position(), copy.bytes());
  }

  /**
   * A routine copy makes two requests at a time. More would take the cores and the disk from
   * writes.
   */
  private AtOnce pace() {
    return isUrgent ? atOnce : atOnce.atMost(2);
  }

  private RecordKeeping recordKeeping() {
    return new RecordKeeping(archive, scratch, pace(), this::isWhole);
  }

  /** What copies of this size share is read back by one in so many. */
  private static int turnsFor(long bytes) {
    return Math.clamp(bytes / LEAST_RECHECKED_BYTES, 1, MOST_COPIES_BETWEEN_CHECKS);
  }

  private boolean isDueForCheck(String name, int turns) {
    return mustReplace || Math.floorMod(name.hashCode(), turns) == uploads % turns;
  }

  /**
   * Makes a copy now, whichever node writes, unless there is another than these by now. Returns how
   * far the log must be archived for a later step to publish it.
   */
  synchronized long replace(List<StateCopy.Listed> useless) throws IOException {
    if (unpublished == null && useless.containsAll(StateCopy.list(archive))) {
      mustReplace = true;
      isUrgent = true;
      unpublished = upload();
      step();
    }
    return unpublished == null ? 0 : unpublished.position().seqno();
  }

  /** A copy is due once replaying the log since the last would take longer than fetching one. */
  private boolean isDue(Archiver.Progress now) throws IOException {
    if (!now.restorable()) {
      return !StateCopy.anyIsComplete(
          archive,
          StateCopy.list(archive).stream()
              .filter(copy -> copy.position().seqno() >= now.through().seqno())
              .toList());
    }
    if (!isStale(now)) {
      return false;
    }
    // Another node may have made one meanwhile.
    List<StateCopy.Listed> copies = StateCopy.list(archive);
    if (!copies.isEmpty() && !copies.getLast().name().equals(lastSeen)) {
      StateCopy last = copies.getLast().readIfWhole(archive).orElse(null);
      if (last == null) {
        return true;
      }
      lastSeen = copies.getLast().name();
      lastMillis = last.millis();
      lastBytes = last.bytes();
      logBytesAtLastCopy = now.bytes();
    }
    return isStale(now);
  }

  /** Reads one piece of the newest copy again, and says whether a new copy must replace it. */
  private boolean findsRot() throws IOException {
    if (mustReplace || Math.abs(clock.millis() - rereadMillis) < restMillis) {
      return mustReplace;
    }
    rereadMillis = clock.millis();
    StateCopy.Listed newest =
        StateCopy.list(archive).reversed().stream()
            .filter(listed -> listed.node().equals(node) || !spoilt.contains(listed.name()))
            .findFirst()
            .orElse(null);
    if (newest == null) {
      return false;
    }
    if (unread.isEmpty() || !newest.name().equals(rereading)) {
      rereading = newest.name();
      unread.clear();
      StateCopy copy = newest.readIfWhole(archive).orElse(null);
      if (copy != null && unread.addAll(copy.objectNames(archive))) {
        restMillis = copy.bytes() / unread.size() / REREAD_BYTES_PER_MILLI;
      }
    }
    String piece = unread.poll();
    try {
      if (piece != null && !isWhole(piece)) {
        var _ = archive.get(piece); // The first read may have been at fault.
      }
    } catch (DamagedObjectException e) {
      onDamage.accept(e);
      spoilt.add(rereading);
      mustReplace = true;
    } catch (NoSuchFileException _) {
      // The retention has deleted it, or else the archiver finds that the copy is incomplete.
    }
    return mustReplace;
  }

  private boolean isStale(Archiver.Progress now) {
    Duration between =
        timer == null
            ? LONGEST_BETWEEN
            : Comparators.min(LONGEST_BETWEEN, timer.retention().dividedBy(2));
    return now.bytes() - logBytesAtLastCopy > Math.max(LEAST_LOG_BYTES, lastBytes)
        || now.millis() - lastMillis > between.toMillis();
  }

  /** It leaves the record's files in the scratch folder, until the copy is published. */
  private StateCopy upload() throws IOException {
    Trees.delete(scratch);
    try {
      TxId position = engine.verifiedCheckpoint(scratch, this::wasUploaded);
      Set<String> present = ConcurrentHashMap.newKeySet();
      present.addAll(archive.listAll(StateCopy.pieceFolder(archive, node)));
      List<StateCopy.File> files = new ArrayList<>();
      Map<String, List<String>> byId = new HashMap<>();
      List<StateCopy.Named> record = new ArrayList<>();
      for (Path file : MoreFiles.listFiles(scratch)) {
        String name = file.getFileName().toString();
        if (RecordFileId.parse(name).isPresent()) {
          record.add(new StateCopy.Named(name, Files.size(file)));
          continue;
        }
        files.add(new StateCopy.File(name, Files.size(file), new ArrayList<>()));
        // Any other file is written anew, perhaps in the same tick of the clock and the same inode.
        if (Files.getAttribute(file, "unix:nlink") instanceof Integer links && links > 1) {
          byId.put(CopiedFiles.identityOf(file), files.getLast().pieces());
        }
      }
      record.sort(Comparator.comparingLong(file -> file.id().after()));
      var copy = new StateCopy(position, node, 0, files, record);
      int turns = turnsFor(copy.bytes());
      Map<String, StateFile> written =
          Maps.uniqueIndex(engine.checksumsIn(scratch), StateFile::name);
      var sum = new CRC32C();
      pace()
          .forEach(
              StateCopy.placesIn(files),
              place -> upload(place, present, turns),
              (place, piece) -> {
                place.file().pieces().add(piece.name);
                sum.update(piece.firstRead.array());
                if (place.isLast()) {
                  StateFile file = written.get(place.file().name());
                  if (file != null
                      && !piece.firstRead.isEmpty()
                      && file.crc32c() != (int) sum.getValue()) {
                    throw new DecayedFileException(file.name());
                  }
                  sum.reset();
                  // The checkpoint's link would keep a file that compaction has since replaced.
                  Files.delete(scratch.resolve(place.file().name()));
                }
              });
      uploaded.replace(byId);
      uploads++;
      return copy;
    } catch (IOException | RuntimeException e) {
      if (e instanceof DecayedFileException) {
        uploaded.replace(Map.of()); // The next attempt has the engine check every file.
      }
      Trees.delete(scratch);
      throw e;
    }
  }

  private boolean wasUploaded(Path file) {
    return RecordFileId.parse(file.getFileName().toString()).isPresent()
        ? !doubtsRecord
        : !uploaded.piecesOf(file).isEmpty();
  }

  /**
   * A piece's name, and its bytes unless an earlier copy has compared its file with the checksum.
   */
  private record Piece(String name, Bytes firstRead) {}

  /**
   * Sees to it that the archive has a piece.
   *
   * @param turns a piece of a file that was uploaded before is read back by one copy in so many
   */
  private Piece upload(StateCopy.Place place, Set<String> present, int turns) throws IOException {
    List<String> before = uploaded.piecesOf(scratch.resolve(place.file().name()));
    if (before.isEmpty()) {
      return readAndUpload(place, present);
    }
    String piece = before.get(place.index());
    String name = StateCopy.pieceFolder(archive, node) + piece;
    if ((present.contains(name) && (!isDueForCheck(piece, turns) || isWhole(name)))
        || readAndUpload(place, present).name.equals(piece)) {
      return new Piece(piece, Bytes.EMPTY);
    }
    throw new DecayedFileException(place.file().name());
  }

  /** A file no longer has the content with which it was checked. */
  private static final class DecayedFileException extends IOException {
    private static final long serialVersionUID = 1;

    DecayedFileException(String file) {
      super("the state's file " + file + " has changed since it was checked, or was read wrongly");
    }
  }

  private Piece readAndUpload(StateCopy.Place place, Set<String> present) throws IOException {
    byte[] content = new byte[place.bytes()];
    try (var in = new RandomAccessFile(scratch.resolve(place.file().name()).toFile(), "r")) {
      in.seek(place.offset());
      in.readFully(content);
    }
    String piece = archive.key().nameOf(content);
    String name = StateCopy.pieceFolder(archive, node) + piece;
    if (present.add(name) || !isWhole(name)) {
      archive.put(name, content);
      var _ = archive.get(name);
    }
    return new Piece(piece, Bytes.wrap(content));
  }

  /** A cold file's piece serves every copy for years, so later copies check it. */
  private boolean isWhole(String piece) throws IOException {
    try {
      var _ = archive.get(piece);
      return true;
    } catch (DamagedObjectException | NoSuchFileException e) {
      LOG.warn("The archive's piece {} is damaged or gone: {}", piece, e.getMessage());
      return false;
    }
  }

  private boolean isWhole(StateCopy copy) throws IOException {
    return !atOnce.map(copy.objectNames(archive), this::isWhole).contains(false);
  }

  /**
   * Keeps the newest whole copy from before the retention, and all that follows it. A running node
   * deletes its own pieces, so none can vanish from under a copy that it is making.
   */
  private void prune(long nowMillis) throws IOException {
    if (timer == null) {
      return;
    }
    long edgeMillis = nowMillis - timer.retention().toMillis();
    CopyAges ages = CopyAges.read(archive);
    for (StateCopy old : StateCopy.until(archive, edgeMillis).reversed()) {
      if (ages.bornMillis(old, clock.millis()) <= edgeMillis
          && old.position().seqno() <= timer.expiredThrough()
          && isWhole(old)) {
        deleteBefore(old.position().seqno());
        ages.deleteBefore(old.position().seqno());
        deletePiecesOfAbsentNodes(old.position().seqno());
        new SucceededParts(archive, timer).deleteIfExpired();
        archive.deleteNeedlessSpares();
        return;
      }
    }
  }

  private void deleteBefore(long seqno) throws IOException {
    List<StateCopy.Listed> copies = StateCopy.list(archive);
    List<StateCopy> kept = new ArrayList<>();
    List<StateCopy.Listed> unreadable = new ArrayList<>();
    for (StateCopy.Listed copy : copies) {
      if (copy.position().seqno() >= seqno) {
        copy.readIfWhole(archive).ifPresentOrElse(kept::add, () -> unreadable.add(copy));
      }
    }
    recordKeeping().doWithoutLogThrough(seqno, kept);
    // Without a record, a retention that is lengthened later would take this for a loss.
    ArchiveIdentity.noteDeletionBefore(archive, seqno);
    for (ArchiveIdentity.Entry lost :
        ArchiveIdentity.read(archive).all(ArchiveIdentity.Kind.LOST)) {
      if (Long.parseLong(lost.value()) < seqno) {
        lost.deleteFrom(archive);
      }
    }
    for (StateCopy.Listed copy : copies) {
      if (copy.position().seqno() < seqno) {
        archive.store().delete(copy.name());
      }
    }
    // The chunk with the copy's own position stays, as a restore to it needs its term history.
    archive.deleteChunksThrough(seqno - 1);
    new GivenUp(archive).forgetRowsKeptBefore(seqno);
    archive.appends().deleteChunksThrough(seqno - 1);
    archive.announcements().deleteChunksThrough(seqno - 1);
    ArchivedIndex.deleteThrough(archive, seqno - 1);
    ChunkHead.deleteThrough(archive, seqno - 1);
    // A list's fault may pass, so what it may name stays until it is old itself.
    if (unreadable.isEmpty()) {
      recordKeeping().deleteUnusedThrough(seqno, kept);
    }
    deleteUnnamedPieces(node);
  }

  /**
   * A node notes the newest copy before it uploads. So one that has seen none since the oldest that
   * is kept has been away for a whole retention. If it returns just now, only its next copy is
   * spoilt, which restores and the retention pass over.
   */
  private void deletePiecesOfAbsentNodes(long oldestSeqno) throws IOException {
    for (String owner : archive.store().folders(archive.folder("pieces"))) {
      if (!CopyAges.read(archive).hasSightingFrom(oldestSeqno, owner)) {
        deleteUnnamedPieces(owner);
      }
    }
  }

  /** Deletes none while a list of that node's cannot be read. */
  private void deleteUnnamedPieces(String owner) throws IOException {
    Set<String> unnamed = new HashSet<>(archive.listAll(StateCopy.pieceFolder(archive, owner)));
    for (StateCopy.Listed listed : StateCopy.list(archive)) {
      if (listed.node().equals(owner)) {
        Optional<StateCopy> copy = listed.readIfWhole(archive);
        if (copy.isEmpty()) {
          return;
        }
        copy.get().pieceNames(archive).forEach(unnamed::remove);
      }
    }
    for (String name : unnamed) {
      archive.store().delete(name);
    }
  }
}
