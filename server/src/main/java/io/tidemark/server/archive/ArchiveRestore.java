package io.tidemark.server.archive;

import io.tidemark.api.TxId;
import io.tidemark.log.LogEntry;
import io.tidemark.log.TermHistory;
import io.tidemark.replica.Batches;
import io.tidemark.server.transfer.Restoration;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.rocks.files.Checkpoints;
import io.tidemark.store.os.Trees;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Rebuilds the state at an ID or a time: the newest copy before it, and then the log. */
public final class ArchiveRestore {
  private static final int READ_BYTES = 8 << 20;

  private final Archive archive;
  private final ArchivedLog log;
  private final TermHistory terms;
  private final long lastSeqno;
  private final long lastMillis;
  private boolean goesWithoutLostRecord;
  private boolean hasMetLostRecord;

  private ArchiveRestore(
      Archive archive, ArchivedLog log, TermHistory terms, long lastSeqno, long lastMillis) {
    this.archive = archive;
    this.log = log;
    this.terms = terms.truncateAfter(lastSeqno);
    this.lastSeqno = lastSeqno;
    this.lastMillis = lastMillis;
  }

  /** To a sequence number of a history that the caller knows from a log of its own. */
  static ArchiveRestore along(Archive archive, TermHistory terms, long seqno) {
    var log = new ArchivedLog(archive, _ -> {});
    return new ArchiveRestore(archive, log, terms, seqno, Long.MAX_VALUE);
  }

  /** To a Committed ID of any incarnation, unless a recovery has given it up. */
  public static ArchiveRestore to(Archive archive, TxId id) throws IOException {
    ArchiveRestore restore = toEvenIfGivenUp(archive, id);
    Epochs epochs = restore.log.epochs();
    long part = restore.archive.incarnation();
    long last = epochs.lastPartOf(epochs.incarnationOf(part));
    if (part != last) {
      TermHistory kept =
          archive.in(last).lastReadableChunk().map(LogChunk::terms).orElse(restore.terms);
      Epochs.Recovery recovery = epochs.thatGaveUp(part, id, kept).orElse(null);
      if (recovery != null) {
        throw new IOException(
            ("the archive has %s only in the history that was given up by the recovery of term %d. To"
                    + " restore that history all the same, add --given-up")
                .formatted(id, recovery.term()));
      }
    }
    return restore;
  }

  /** To a Committed ID, in whichever history has it. */
  public static ArchiveRestore toEvenIfGivenUp(Archive archive, TxId id) throws IOException {
    var log = new ArchivedLog(archive, _ -> {});
    ArchivedLog.Found found = chunkWithTermsOf(id, log).orElse(null);
    if (found == null) {
      throw whyItLacks(id, log.of(id.term()));
    }
    return along(found.part(), found.chunk().terms(), id.seqno());
  }

  private static IOException whyItLacks(TxId id, Archive part) throws IOException {
    String none = "the archive has no Committed transaction ";
    LogChunk last = part.lastReadableChunk().orElse(null);
    if (last == null) {
      return new IOException(
          none + id + "; it has nothing of cluster " + part.cluster() + " that this key opens");
    }
    if (id.seqno() > last.end().seqno()) {
      LogReach.Proof reach = LogReach.provedIn(part);
      if (id.seqno() <= reach.vouched().seqno()) {
        return reach.lostEnd("To do without them, restore to " + last.end());
      }
    } else if (holds(last.terms(), id)) {
      Optional<Archive.Span> before = part.lastSpanBefore(id.seqno());
      if (before.isPresent()) {
        long seqno = before.get().last();
        return new IOException(
            "the archive lacks the log of %s: that chunk is missing. The last ID before it is %s"
                .formatted(id, new TxId(last.terms().termAt(seqno), seqno)));
      }
      return new IOException(
          none
              + "as early as %s: the retention has deleted that log, or it is lost, or was never archived"
                  .formatted(id)
              + StateCopy.list(part).stream()
                  .findFirst()
                  .map(copy -> ". The oldest copy of the state is at " + copy.position())
                  .orElse(""));
    }
    return new IOException(none + id + "; its last is " + last.end());
  }

  /** A copy of the state at the ID needs no entry, so another chunk's term history will do. */
  private static Optional<ArchivedLog.Found> chunkWithTermsOf(TxId id, ArchivedLog log)
      throws IOException {
    try {
      return log.chunkWith(id);
    } catch (DamagedObjectException e) {
      Archive part = log.of(id.term());
      if (StateCopy.list(part).stream().noneMatch(copy -> copy.position().equals(id))) {
        throw e;
      }
      return Optional.of(
          new ArchivedLog.Found(
              part,
              part.lastReadableChunk()
                  .filter(last -> holds(last.terms(), id))
                  .orElseThrow(() -> e)));
    }
  }

  /**
   * To the last transaction dated at or before a time, of the cluster that had the archive then.
   */
  public static ArchiveRestore to(Archive archive, long millis) throws IOException {
    return to(archive, Succession.of(archive).incarnationAt(millis), millis);
  }

  /** The same, of the incarnation that the operator has chosen. */
  public static ArchiveRestore to(Archive archive, long incarnation, long millis)
      throws IOException {
    return to(archive, incarnation, millis, false);
  }

  /** The same for a rehearsal too, whose source may be written to at this moment. */
  static ArchiveRestore to(Archive archive, long incarnation, long millis, boolean isRehearsal)
      throws IOException {
    Succession succession = Succession.of(archive);
    Archive part = succession.lastPartOf(incarnation);
    var log = new ArchivedLog(part, _ -> {});
    // Read first, as the cluster may still be writing.
    LogReach.Proof proof = LogReach.provedIn(part);
    LogReach.Proof reach = isRehearsal ? proof.besideAWriter() : proof;
    TxId latest =
        ChunkHead.recent(part).stream()
            .map(ChunkHead.Listed::end)
            .max(TxId::compareTo)
            .orElse(TxId.ZERO);
    Optional<Archive.Span> last = part.lastSpan();
    if (last.isEmpty()) {
      succession.requireNotLeft(incarnation);
      requirePastRecovery(log, part, TxId.ZERO);
      String advice =
          succession
              .restoredBy(incarnation)
              .map(
                  "It was restored through %s; give --to that ID, or another, and the archive that it was restored from. But if that cluster has run, its later commits are in its own archive, so restore from there"
                      ::formatted)
              .orElse("Give an earlier incarnation's ID to restore to");
      reach.requireEndAt(TxId.ZERO, advice);
      throw new IOException(
          "the archive has no log of incarnation %d. %s".formatted(incarnation, advice));
    }
    LogChunk chunk = lastChunk(part, last.get(), millis);
    // Under release 0.3.0, a leader that was given up could write beside the recovered cluster.
    if (latest.term() > chunk.end().term() && latest.seqno() <= chunk.end().seqno()) {
      throw new IOException(
          "the archive ends at %s, which a recovery gave up. For the history that was kept, restore to %s"
              .formatted(chunk.end(), latest));
    }
    if (chunk.millis() <= millis) {
      succession.requireNotLeft(incarnation);
      reach.requireEndAt(chunk.end(), "To do without them, restore to " + chunk.end());
      requirePastRecovery(log, part, chunk.end());
    }
    return new ArchiveRestore(archive, log, chunk.terms(), chunk.end().seqno(), millis);
  }

  private static void requirePastRecovery(ArchivedLog log, Archive part, TxId end)
      throws IOException {
    Epochs.Recovery recovery = log.epochs().thatBegan(part.incarnation()).orElse(null);
    if (recovery != null && end.term() < recovery.term()) {
      throw new IOException(
          ("the cluster was recovered after %s, and the archive has nothing of what it committed"
                  + " since. Give --to that ID, or an earlier one")
              .formatted(recovery.cut()));
    }
  }

  private static boolean holds(TermHistory terms, TxId id) {
    return terms.termAt(id.seqno()) == id.term();
  }

  /** Going back a chunk in silence would lose commits, unless those are too late anyway. */
  private static LogChunk lastChunk(Archive part, Archive.Span last, long millis)
      throws IOException {
    try {
      return part.get(last);
    } catch (DamagedObjectException e) {
      LogChunk whole = part.lastReadableChunk().orElseThrow(() -> e);
      if (whole.millis() <= millis) {
        throw new IOException(e.getMessage() + ". The last ID before it is " + whole.end(), e);
      }
      return whole;
    }
  }

  /**
   * Refuses a time that the archive's log has not passed. Nothing there tells a cluster that was
   * quiet from one whose last commits were never archived.
   */
  public void requireLogPastTheTime() throws IOException {
    TxId end = end();
    if (latestMillis() <= lastMillis) {
      throw new IOException(
          ("the archive ends at %s, and has nothing that is dated after that time, so commits from"
                  + " before it may be missing. For all that it has, restore to %1$s")
              .formatted(end));
    }
  }

  /** Refuses a restore to the archive's end, if the archive is known to have gone further. */
  public void requireEndAtOrAfter(TxId reached) throws IOException {
    TxId end = end();
    if (end.compareTo(reached) < 0) {
      throw new IOException(
          ("the old cluster's archive once reached %s, and this one ends at %s. It has lost its"
                  + " end, or is an old copy. To do without the rest, restore to %2$s")
              .formatted(reached, end));
    }
  }

  /** The last ID that it may restore. */
  public TxId end() {
    return new TxId(terms.termAt(lastSeqno), lastSeqno);
  }

  /** Where it will end, found without loading anything. The load has the last word. */
  public Restoration.Point preview() throws IOException {
    long copied = lastMillis == Long.MAX_VALUE ? lastSeqno : newestCopySeqno();
    return TimeCut.find(log, terms, copied, lastSeqno, lastMillis);
  }

  /**
   * The point before a hole that the replay is sure to meet, going by the objects' names. A writer
   * that is lost in a round leaves one.
   */
  Optional<Restoration.Point> beforeAHole() throws IOException {
    long copied = newestCopySeqno();
    long whole = LogReach.ofLog(log, terms).wholeAfter(copied, lastSeqno);
    if (whole == 0 && hasMetLostRecord) {
      throw new IOException("the archive lacks the start of the log" + adviceOnLostRecord());
    }
    // With no start there is no ID to advise, and the replay says so at once.
    return whole == lastSeqno || whole == 0
        ? Optional.empty()
        : Optional.of(TimeCut.find(log, terms, copied, whole, lastMillis))
            .filter(point -> point.id().seqno() == whole); // A restore to a time may end earlier.
  }

  /** The date of the first chunk beyond a hole, or 0 if that cannot be told. */
  long millisBeyondTheHoleAfter(TxId id) throws IOException {
    for (Archive part : log.holdersOf(terms, id.seqno() + 1)) {
      for (Archive.Span span : part.chunksFrom(id.seqno() + 1)) {
        try {
          return part.get(span).millis();
        } catch (DamagedObjectException _) {
          // A later one may do.
        }
      }
    }
    return 0;
  }

  private long newestCopySeqno() throws IOException {
    long newest = 0;
    for (long incarnation : archive.incarnations().reversed()) {
      Archive part = archive.in(incarnation);
      for (StateCopy.Listed copy : StateCopy.list(part).reversed()) {
        if (copy.position().seqno() > newest
            && mayStartAt(part, copy.position())
            && isOfUse(copy, part)) {
          newest = copy.position().seqno();
        }
      }
    }
    return newest;
  }

  private boolean isOfUse(StateCopy.Listed listed, Archive part) throws IOException {
    StateCopy copy = listed.readIfWhole(part).orElse(null);
    if (copy == null || copy.millis() > lastMillis) {
      return false;
    }
    for (StateCopy.Named file :
        goesWithoutLostRecord ? List.<StateCopy.Named>of() : copy.record()) {
      if (!ArchivedRecord.lists(file, log, terms)) {
        hasMetLostRecord = true;
        return false;
      }
    }
    return true;
  }

  /** What to add to a failure that a copy without all of its record would have avoided. */
  String adviceOnLostRecord() {
    return hasMetLostRecord
        ? ". A later copy of the state lacks only some of the record, and --retire-damaged restores that"
        : "";
  }

  /** The latest date through there, or 0 if the archive shows none. */
  public long latestMillis() throws IOException {
    for (Archive part : log.holdersOf(terms, lastSeqno)) {
      long latest = latestMillis(part, id -> id.seqno() <= lastSeqno && holds(terms, id));
      if (latest > 0) {
        return latest;
      }
    }
    return 0;
  }

  /** That of the last chunk that is whole, has a time and ends at an ID that is wanted, or 0. */
  static long latestMillis(Archive part, Predicate<TxId> isWanted) throws IOException {
    for (Optional<Archive.Span> span = part.lastSpan();
        span.isPresent();
        span = part.lastSpanBefore(span.get().last())) {
      try {
        LogChunk chunk = part.get(span.get());
        if (chunk.millis() > 0 && isWanted.test(chunk.end())) {
          return chunk.millis();
        }
      } catch (DamagedObjectException _) {
        // An earlier one may do.
      }
    }
    return 0;
  }

  /** Lets it take a copy without the files of the record that the archive has lost. */
  public void goWithoutLostRecord() {
    goesWithoutLostRecord = true;
  }

  /**
   * Fills an empty engine.
   *
   * @param scratch a folder on the engine's disk. A second attempt goes on with what is in it
   * @param progress is told what is being done, often
   * @return the term history through the engine's position
   */
  public TermHistory into(Engine engine, Path scratch, AtOnce atOnce, Consumer<String> progress)
      throws IOException {
    loadCopy(engine, scratch, atOnce, progress);
    try {
      return replay(engine, atOnce, progress);
    } catch (IOException e) {
      throw hasMetLostRecord ? new IOException(e.getMessage() + adviceOnLostRecord(), e) : e;
    }
  }

  /** Applies the log that the engine lacks, and returns the term history through its position. */
  TermHistory replay(Engine engine, AtOnce atOnce, Consumer<String> progress) throws IOException {
    var cut = new TimeCut(lastMillis, engine);
    for (boolean inTime = true; inTime && engine.position().seqno() < lastSeqno; ) {
      log.prefetch(terms, engine.position().seqno(), atOnce);
      List<TxBatch> batches = new ArrayList<>();
      for (LogEntry entry : entriesAfter(engine.position())) {
        if (inTime && entry.firstSeqno() <= lastSeqno) {
          TxBatch batch = Batches.of(ArchivedLog.through(entry, lastSeqno));
          inTime = cut.admits(batch);
          if (inTime) {
            batches.add(batch);
          }
        }
      }
      if (!batches.isEmpty()) {
        engine.apply(batches);
        engine.maintain();
      }
      progress.accept("Replayed the log through " + engine.position());
    }
    cut.requireNothingLaterInTime(log, terms, engine.position(), lastSeqno);
    return terms.truncateAfter(engine.position().seqno());
  }

  private List<LogEntry> entriesAfter(TxId position) throws IOException {
    String reach = position.seqno() == 0 ? "" : ". A restore to " + position + " does not need it";
    try {
      List<LogEntry> entries = log.read(terms, position.seqno(), READ_BYTES);
      if (entries.isEmpty() || entries.getFirst().firstSeqno() != position.seqno() + 1) {
        throw new IOException(
            position.seqno() == 0
                ? "the archive does not reach back that far: it lacks the start of the log, and a whole copy of the state from before then"
                : "the archive lacks the log after " + position + reach);
      }
      return entries;
    } catch (DamagedObjectException e) {
      throw new IOException(e.getMessage() + reach, e);
    }
  }

  /** A copy that is damaged or incomplete is passed over for an earlier one. */
  void loadCopy(Engine engine, Path scratch, AtOnce atOnce, Consumer<String> progress)
      throws IOException {
    for (long incarnation : archive.incarnations().reversed()) {
      Archive part = archive.in(incarnation);
      for (StateCopy.Listed listed : StateCopy.list(part).reversed()) {
        TxId at = listed.position();
        if (!mayStartAt(part, at)) {
          continue;
        }
        try {
          StateCopy copy = listed.read(part);
          if (copy.millis() <= lastMillis) {
            var done = new AtomicLong();
            Map<String, IOException> lost =
                copy.download(
                    part,
                    terms,
                    scratch,
                    atOnce,
                    bytes ->
                        progress.accept(
                            "Fetched %,d of %,d bytes of the state at %s"
                                .formatted(done.addAndGet(bytes), copy.bytes(), at)));
            progress.accept("Checking the state at " + at);
            verify(engine, scratch, lost);
            var _ = engine.replaceWith(scratch);
            return;
          }
        } catch (DamagedObjectException | NoSuchFileException | EngineException e) {
          progress.accept("Passing over the state at " + at + ": " + e.getMessage());
        }
      }
    }
    Trees.delete(scratch);
  }

  private boolean mayStartAt(Archive part, TxId copy) throws IOException {
    return copy.seqno() <= lastSeqno
        && holds(terms, copy)
        && !log.isApart(part, terms, copy.seqno());
  }

  private void verify(Engine engine, Path copy, Map<String, IOException> lost) throws IOException {
    if (lost.isEmpty()) {
      engine.verify(copy);
    } else if (goesWithoutLostRecord) {
      var _ =
          Checkpoints.verifyAllBut(copy, file -> lost.containsKey(file.getFileName().toString()));
    } else {
      hasMetLostRecord = true;
      throw lost.values().iterator().next();
    }
  }
}
