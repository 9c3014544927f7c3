package io.tidemark.server.archive;

import com.google.common.collect.Comparators;
import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.log.DamagedLogException;
import io.tidemark.log.LogEntry;
import io.tidemark.log.LogPosition;
import io.tidemark.log.LogReader;
import io.tidemark.log.TermHistory;
import io.tidemark.replica.Batches;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.server.archive.Archive.Span;
import io.tidemark.store.data.batch.BatchReader;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One node's way along the archive. It compares each chunk with its own log, or takes the {@link
 * ChunkHead} of an earlier node in turn that has. Where the archive ends, it writes the next chunk
 * if it wrote the last, or if those before it in turn have not. It starts no thread and is given
 * its clock. One thread at a time calls {@link #step}.
 *
 * <p>A step stores a round of chunks, or reads one, or both. No request outlasts its step, and no
 * chunk counts in the step that stored it. So the {@link ArchiveCycle} has looked whose the archive
 * is both just before a chunk is stored, and between that and its head.
 */
public final class Archiver {
  /** A chunk ends with the entry that takes it past this size. */
  static final int CHUNK_BYTES = 8 << 20;

  /** Each read opens a file and searches it, so it should not be small. */
  private static final int READ_BYTES = 2 << 20;

  private static final long TURN_NANOS = Duration.ofSeconds(3).toNanos();
  private static final long HOLE_NANOS = Duration.ofSeconds(30).toNanos();
  private static final long QUIET_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long SCRUB_NANOS_PER_BYTE = 1_000;
  private static final long RECHECK_NANOS = Duration.ofSeconds(10).toNanos();

  /** A check lists all that a restore needs, so the writer rests this many times as long. */
  private static final int RECHECK_REST = 20;

  /** What the archiver needs to know of its node. */
  public interface Host {
    String name();

    ReplicaStatus replicaStatus();

    /** How many members that are up come before this one in writing to the archive. */
    int turn();

    long nowNanos();

    /** The signed note for a position of the committed log; empty until the cluster keeps heads. */
    Bytes sign(LogPosition committed);

    /** Reports an object that could not be read. */
    void damaged(IOException damage);

    /** The retention has recorded that it deleted the log through this sequence number. */
    long givenUpThrough() throws IOException;
  }

  /**
   * What this node knows of the archive.
   *
   * @param through the archive holds this node's log through here
   * @param restorable whether it also holds all before that, or a copy of the state and all since
   * @param writing whether this node wrote the last chunk, or has since taken over from its writer
   * @param millis the latest time in the entries seen since this node started
   * @param bytes the size of those that it has read itself
   */
  public record Progress(
      TxId through, boolean restorable, boolean writing, long millis, long bytes) {}

  /** The archive holds commits that this cluster's log lacks, or contradicts. */
  public static final class AheadException extends IOException {
    private static final long serialVersionUID = 1;

    private final transient LogPosition archived;

    AheadException(LogPosition archived) {
      super("it holds %s, which this cluster lacks".formatted(archived.id()));
      this.archived = archived;
    }

    LogPosition archived() {
      return archived;
    }
  }

  /** What a round stores. */
  private enum Writing {
    NOTHING,
    FULL_CHUNKS,
    /** Those, or else the little that there is. */
    ANY_CHUNK
  }

  private final Archive archive;
  private final LogReader log;
  private final TxId start;
  private final Host host;
  private final long delayNanos;
  private final Executor helpers;
  private final RoundSize round;
  private final AtomicLong wantedSeqno = new AtomicLong();
  private final Set<Span> unreadable = ConcurrentHashMap.newKeySet();
  private volatile Progress progress;
  private @Nullable Span awaited;
  private long waitingSinceNanos;
  private long writtenSeqno;

  /** The chunks that the last step stored. */
  private List<Span> lastRound = List.of();

  /** This node last became the writer with the chunk after this sequence number. */
  private long writingAfter;

  /** The start of the next chunk, kept so that it is not read from the log again at each step. */
  private @Nullable LogChunk unfilled;

  private long advancedNanos;

  /**
   * Every chunk from here to {@link #progress} has been read, by this node or for a head that it
   * took.
   */
  private long checkedAfter;

  /**
   * This node takes no other node's head up to here: it has doubts, or may have written over what
   * that head speaks of. After a start that is everything, until it has reached the archive's end.
   */
  private long doubtedSeqno = Long.MAX_VALUE;

  private OptionalLong unreadSinceNanos = OptionalLong.empty();
  private long scrubbedSeqno;
  private long scrubDueNanos;

  /** Where the present pass ends. One that followed new chunks might never come round again. */
  private long scrubEnd;

  /** Chunks that the scrub has found damaged, and this node's log could not supply. */
  private final Set<Span> rotten = new HashSet<>();

  /** Chunks that another thread has found damaged. */
  private final Set<Span> suspect = ConcurrentHashMap.newKeySet();

  private final AtomicBoolean isCheckWanted = new AtomicBoolean();
  private final AtomicLong checks = new AtomicLong();
  private long checkDueNanos;

  /** A restore to the present needs the log after this, as of the last check. */
  private long restoreStart = Long.MAX_VALUE;

  /**
   * Goes on from what an earlier start found.
   *
   * @param delay the longest that a commit waits for its chunk to fill
   * @param helpers runs the requests that are made at once
   */
  public Archiver(
      Archive archive, LogReader log, Host host, TxId through, Duration delay, Executor helpers) {
    this(archive, log, host, TxId.ZERO, through, delay, helpers, RoundSize.withinHeap());
  }

  /** The same, for a part that is to hold only the log after {@code start}. */
  Archiver(
      Archive archive,
      LogReader log,
      Host host,
      TxId start,
      TxId through,
      Duration delay,
      Executor helpers,
      RoundSize round) {
    this.start = start;
    this.archive = archive;
    this.log = log;
    this.host = host;
    this.delayNanos = delay.toNanos();
    this.helpers = helpers;
    this.round = round;
    progress = new Progress(through, false, false, 0, 0);
    checkedAfter = through.seqno();
    waitingSinceNanos = host.nowNanos();
    advancedNanos = waitingSinceNanos;
    scrubDueNanos = waitingSinceNanos;
    checkDueNanos = waitingSinceNanos;
  }

  /** Any thread. */
  public Progress progress() {
    return progress;
  }

  /**
   * Any thread. How far the archive is known to hold this node's log, given the end that a look has
   * found. After a copy of a state, {@link #progress} begins where the log does, unchecked.
   */
  TxId checkedThrough(TxId end) {
    Progress now = progress;
    return now.restorable() || now.through().seqno() > base().seqno()
        ? now.through()
        : Comparators.min(now.through(), end);
  }

  /** Any thread. Has the log through a sequence number written at once, whoever's turn it is. */
  public void hurry(long seqno) {
    wantedSeqno.accumulateAndGet(seqno, Math::max);
  }

  /** Any thread. Has the next step find out afresh whether the archive is restorable. */
  public void askForCheck() {
    isCheckWanted.set(true);
  }

  /** Any thread. How many times that has been found out. */
  public long checks() {
    return checks.get();
  }

  /**
   * Any thread. Has the next step read a chunk and repair it, or says that this node's log cannot.
   */
  boolean reread(Span span) {
    if (!isWithinOwnLog(span)) {
      return false;
    }
    suspect.add(span);
    return true;
  }

  /** Does what is due, and says whether more may be due at once. */
  public boolean step() throws IOException {
    List<Span> stored = lastRound;
    lastRound = List.of();
    if (progress.through().seqno() < base().seqno()) {
      startOver();
    }
    for (Span span : List.copyOf(suspect)) {
      suspect.remove(span);
      var _ = readOrRepair(span);
    }
    long through = progress.through().seqno();
    int mostRead = Math.max(round.chunks(), stored.size());
    List<Span> listed = archive.atLeastChunksFrom(through, 2 * mostRead);
    if (through > base().seqno() && !holds(listed, through)) {
      startOver();
      var loss = new IOException("it has lost chunks that it held, and is being filled again");
      host.damaged(loss); // A failure is shown only until the next step succeeds.
      throw loss;
    }
    List<Span> next = chainAfter(through, listed, mostRead);
    boolean moved;
    long deleted = next.isEmpty() && !listed.isEmpty() ? deletedAfter(through, listed) : 0;
    if (deleted > through) {
      moved = passOver(deleted);
    } else if (next.isEmpty()) {
      unreadSinceNanos = OptionalLong.empty();
      doubtedSeqno = doubtedSeqno == Long.MAX_VALUE ? through : doubtedSeqno;
      moved = !wouldLeaveHole(listed) && writeIfDue(listed);
      takeOverIfQuiet();
    } else if (round.hasGrown() && next.equals(stored) && next.getLast().equals(listed.getLast())) {
      moved = takeRound(next, givesWay() ? Writing.NOTHING : Writing.FULL_CHUNKS, listed);
    } else {
      moved =
          !leavesToOthers(next.getFirst())
              && takeRound(worthReading(next), Writing.NOTHING, listed);
    }
    if (isCheckWanted.getAndSet(false)
        || !progress.restorable()
        || (progress.writing() && host.nowNanos() - checkDueNanos >= 0)) {
      checkRestorable();
    }
    if (!moved && progress.writing()) {
      scrub();
    }
    return moved;
  }

  /** How far the retention has deleted the log, if a hole follows a sequence number, or else 0. */
  private long deletedAfter(long seqno, List<Span> listed) throws IOException {
    return listed.getFirst().first() > seqno + 1 ? host.givenUpThrough() : 0;
  }

  /** A node that has just joined may still have log that the retention has deleted. */
  private boolean passOver(long deleted) {
    if (deleted > committedSeqno()) {
      return false;
    }
    checkedAfter = deleted;
    Progress now = progress;
    var id = new TxId(host.replicaStatus().terms().termAt(deleted), deleted);
    progress = new Progress(id, false, now.writing(), now.millis(), now.bytes());
    return true;
  }

  /** Only the writer looks for damage, and with nothing to write, none would succeed a lost one. */
  private void takeOverIfQuiet() {
    Progress now = progress;
    if (!now.writing()
        && committedSeqno() == now.through().seqno()
        && host.nowNanos() - advancedNanos >= delayNanos + QUIET_NANOS
        && host.turn() == 0) {
      progress = new Progress(now.through(), now.restorable(), true, now.millis(), now.bytes());
    }
  }

  /** Chunks before the first one listed may have left by the retention. */
  private boolean holds(List<Span> listed, long seqno) throws IOException {
    return listed.stream().anyMatch(span -> span.first() <= seqno)
        || (!listed.isEmpty() && listed.getFirst().first() - 1 <= host.givenUpThrough());
  }

  private void startOver() {
    Progress before = progress;
    doubtedSeqno = Math.max(doubtedSeqno, before.through().seqno());
    checkedAfter = base().seqno();
    progress = new Progress(base(), false, before.writing(), before.millis(), before.bytes());
    unreadable.clear();
    waitingSinceNanos = host.nowNanos();
  }

  private List<Span> chainAfter(long seqno, List<Span> listed, int most) {
    List<Span> chain = new ArrayList<>();
    long reached = seqno;
    for (Span span : listed) {
      boolean follows = span.first() <= reached + 1 && span.last() > reached;
      if (follows && !unreadable.contains(span) && chain.size() < most) {
        chain.add(span);
        reached = span.last();
      }
    }
    return chain;
  }

  /**
   * The writer and the first two in turn read every chunk. Each later node takes their head, and
   * reads only once those before it have had their time.
   */
  private boolean leavesToOthers(Span next) throws IOException {
    long through = progress.through().seqno();
    int turn = progress.writing() ? 0 : host.turn();
    if (turn < 2
        || through < Math.max(doubtedSeqno, wantedSeqno.get())
        || next.last() > committedSeqno()) {
      return false;
    }
    ChunkHead head =
        ChunkHead.newest(archive, listed -> !listed.byWriter() && listed.end().seqno() > through)
            .orElse(null);
    if (head != null
        && head.after() <= through
        && archive.reachAfter(through) >= head.end().seqno()
        && isInOwnLog(head.end())) {
      advance(head.end().id(), head.millis(), 0);
      unreadSinceNanos = OptionalLong.empty();
      return true;
    }
    if (unreadSinceNanos.isEmpty()) {
      unreadSinceNanos = OptionalLong.of(host.nowNanos());
    }
    return host.nowNanos() - unreadSinceNanos.getAsLong() < turn * TURN_NANOS;
  }

  /** A chunk beyond this node is read once, to learn that its name is no foreigner's claim. */
  private List<Span> worthReading(List<Span> chain) {
    long committed = committedSeqno();
    Span first = chain.getFirst();
    if (first.last() <= committed) {
      return chain.stream().takeWhile(span -> span.last() <= committed).toList();
    }
    return first.equals(awaited) && !host.replicaStatus().leading() ? List.of() : List.of(first);
  }

  /**
   * A writer that always has its next round under way is never overtaken. So it leaves off once a
   * node writes the same chunks, unless it is the first in turn.
   */
  private boolean givesWay() throws IOException {
    boolean hasRival =
        host.turn() > 0
            && ChunkHead.recent(archive).stream()
                .filter(head -> head.byWriter() && !head.node().equals(host.name()))
                .anyMatch(head -> head.end().seqno() > writingAfter);
    writtenSeqno = hasRival ? 0 : writtenSeqno;
    return hasRival;
  }

  /** Reads a chain of chunks and goes past them, and meanwhile stores those that come next. */
  private boolean takeRound(List<Span> chain, Writing writing, List<Span> listed)
      throws IOException {
    long startNanos = host.nowNanos();
    try (var reads = new UnderWay<Optional<LogChunk.Summary>>(helpers);
        var uploads = new UnderWay<Span>(helpers)) {
      chain.forEach(span -> reads.begin(() -> readToFollow(span)));
      long end = chain.isEmpty() ? progress.through().seqno() : chain.getLast().last();
      long storedBytes = writing == Writing.NOTHING ? 0 : store(end, writing, listed, uploads);
      long readBefore = progress.bytes();
      boolean hasFollowed = follow(chain, reads.takeAll());
      lastRound = uploads.takeAll();
      writtenSeqno = lastRound.isEmpty() ? writtenSeqno : lastRound.getLast().last();
      round.took(
          host.nowNanos() - startNanos,
          Math.max(chain.size(), lastRound.size()),
          Math.max(progress.bytes() - readBefore, storedBytes));
      return hasFollowed || !lastRound.isEmpty();
    } catch (IOException e) {
      round.shrink();
      throw e;
    }
  }

  private boolean follow(List<Span> chain, List<Optional<LogChunk.Summary>> chunks)
      throws IOException {
    List<LogChunk.Summary> own = new ArrayList<>();
    for (Optional<LogChunk.Summary> chunk : chunks) {
      if (chunk.isEmpty() || !isInOwnLog(chunk.get().position())) {
        break;
      }
      own.add(chunk.get());
    }
    if (!own.isEmpty()) {
      // The head comes first, so that nothing counts as archived whose loss would go unnoticed.
      LogPosition end = own.getLast().position();
      long millis =
          own.stream().mapToLong(LogChunk.Summary::millis).reduce(progress.millis(), Math::max);
      new ChunkHead(end, checkedAfter, millis, host.sign(end))
          .put(archive, host.name(), end.seqno() <= writtenSeqno);
      advance(end.id(), millis, own.stream().mapToLong(LogChunk.Summary::bytes).sum());
    }
    if (own.size() < chain.size()) {
      Span next = chain.get(own.size());
      if (chunks.get(own.size()).isEmpty()) {
        repair(next);
        return false;
      }
      awaited = next;
    }
    return !own.isEmpty();
  }

  /** Any thread. Stores the head of the last chunk again, if the archive has lost it. */
  void mendHead() throws IOException {
    long through = progress.through().seqno();
    if (ChunkHead.newest(archive, head -> head.end().seqno() >= through).isEmpty()) {
      Span last = wholeChunkWith(through);
      if (last != null) {
        LogPosition end = archive.get(last).position();
        new ChunkHead(end, last.last(), 0, end.seqno() == through ? host.sign(end) : Bytes.EMPTY)
            .put(archive, host.name(), false);
      }
    }
  }

  private void advance(TxId end, long millis, long bytes) {
    Progress before = progress;
    progress =
        new Progress(
            end,
            before.restorable(),
            end.seqno() <= writtenSeqno,
            Math.max(before.millis(), millis),
            before.bytes() + bytes);
    waitingSinceNanos = host.nowNanos();
    advancedNanos = waitingSinceNanos;
  }

  /**
   * How far through a sequence number the archive has this node's history without a hole, going by
   * the log's hash. It is never less than what this node's log cannot supply.
   */
  long lastSharedThrough(long seqno) throws IOException {
    long least = Math.min(seqno, base().seqno());
    TermHistory terms = host.replicaStatus().terms().truncateAfter(seqno);
    long whole =
        LogReach.ofLog(new ArchivedLog(archive, host::damaged), terms)
            .wholeAfter(Math.clamp(host.givenUpThrough(), least, seqno), seqno);
    for (Optional<Span> span = archive.lastSpanBefore(whole + 1);
        span.isPresent() && span.get().last() > least;
        span = archive.lastSpanBefore(span.get().last())) {
      try {
        if (isInOwnLog(archive.get(span.get()).position())) {
          return span.get().last();
        }
      } catch (AheadException | DamagedObjectException _) {
        // An earlier one may be shared.
      }
    }
    return least;
  }

  /** False while this node has not come that far. */
  private boolean isInOwnLog(LogPosition archived) throws AheadException {
    TxId end = archived.id();
    ReplicaStatus replicaStatus = host.replicaStatus();
    if (end.seqno() > replicaStatus.committed().seqno()) {
      if (replicaStatus.leading()
          && replicaStatus.hasLease(host.nowNanos())
          && end.seqno() > replicaStatus.applied().seqno()) {
        throw new AheadException(archived);
      }
      return false;
    }
    if (replicaStatus.terms().termAt(end.seqno()) != end.term()) {
      throw new AheadException(archived);
    }
    try {
      List<LogEntry> own = committedAfter(end.seqno() - 1, 0);
      if (own.isEmpty()) {
        return false;
      }
      if (!own.getFirst().lastId().equals(end)
          || log.positionAt(end.seqno()).hash() != archived.hash()) {
        throw new AheadException(archived);
      }
    } catch (DamagedLogException _) {
      // The ID has to do, or the damaged segment could never be trimmed.
    }
    return true;
  }

  /**
   * After a checkpoint, this node's log may start beyond the archive's end. Others then have what
   * lies between, and get time to write it. If none does, a copy of the state has to bridge the
   * hole.
   */
  private boolean wouldLeaveHole(List<Span> listed) {
    TxId through = progress.through();
    return !through.equals(start)
        && through.term() != host.replicaStatus().terms().incarnation().term()
        && listed.stream().noneMatch(span -> span.first() <= through.seqno())
        && host.nowNanos() - waitingSinceNanos < delayNanos + HOLE_NANOS;
  }

  private boolean writeIfDue(List<Span> listed) throws IOException {
    long through = progress.through().seqno();
    long now = host.nowNanos();
    if (committedSeqno() <= through) {
      waitingSinceNanos = now;
      return false;
    }
    int turn = progress.writing() ? 0 : host.turn();
    boolean overdue =
        wantedSeqno.get() > through || now - waitingSinceNanos >= delayNanos + turn * TURN_NANOS;
    if (!overdue && turn > 0) {
      return false;
    }
    writingAfter = progress.writing() ? writingAfter : through;
    return takeRound(List.of(), overdue ? Writing.ANY_CHUNK : Writing.FULL_CHUNKS, listed);
  }

  /**
   * Begins to store the chunks after a sequence number, each once it is cut. Returns their size.
   */
  private long store(long after, Writing writing, List<Span> listed, UnderWay<Span> uploads)
      throws IOException {
    long limit = endOfHoleAfter(after, listed);
    long bytes = 0;
    for (long reached = after; round.hasRoomAfter(uploads.count(), bytes); ) {
      LogChunk chunk = cut(reached, limit, round.chunkBytes());
      if (chunk == null) {
        break;
      }
      boolean canGrow = chunk.bytes() < round.chunkBytes() && chunk.end().seqno() < limit;
      if (canGrow && (writing == Writing.FULL_CHUNKS || uploads.count() > 0)) {
        unfilled = chunk;
        break;
      }
      reached = chunk.end().seqno();
      bytes += chunk.bytes();
      doubtedSeqno = Math.max(doubtedSeqno, reached);
      ChunkOutline.Upload upload = ChunkOutline.prepare(archive, chunk);
      uploads.begin(() -> write(upload));
    }
    return bytes;
  }

  /**
   * A chunk that went on past a hole would be listed behind all those that it overlaps, and so not
   * be found. A foreign name may begin within the next entry, and does not count.
   */
  private long endOfHoleAfter(long seqno, List<Span> listed) {
    long[] ends =
        listed.stream().mapToLong(span -> span.first() - 1).filter(end -> end > seqno).toArray();
    List<LogEntry> next = ends.length == 0 ? List.of() : committedAfter(seqno, 0);
    return LongStream.of(ends)
        .filter(end -> next.isEmpty() || end >= next.getFirst().lastSeqno())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private Span write(ChunkOutline.Upload upload) throws IOException {
    upload.announceAndPut(archive);
    unreadable.remove(upload.span());
    return upload.span();
  }

  /** Writes a chunk again from the log. One that this log cannot supply is passed over. */
  private void repair(Span span) throws IOException {
    LogChunk own =
        isWithinOwnLog(span) ? cut(span.first() - 1, span.last(), 2 * CHUNK_BYTES) : null;
    if (own != null && own.firstSeqno() == span.first() && own.end().seqno() == span.last()) {
      // The read may have been at fault, and this write may be: keep the log until it is read back.
      stepBackTo(span.first() - 1);
      doubtedSeqno = Math.max(doubtedSeqno, span.last());
      var _ = write(ChunkOutline.prepare(archive, own));
    } else {
      unreadable.add(span);
    }
  }

  private boolean isWithinOwnLog(Span span) {
    return span.first() > base().seqno() && span.last() <= committedSeqno();
  }

  private void stepBackTo(long seqno) {
    Progress now = progress;
    if (seqno < now.through().seqno()) {
      doubtedSeqno = Math.max(doubtedSeqno, now.through().seqno());
      var id = new TxId(host.replicaStatus().terms().termAt(seqno), seqno);
      progress = new Progress(id, now.restorable(), now.writing(), now.millis(), now.bytes());
    }
  }

  /** Reads again, slowly, the chunks that this node's log could repair or a restore needs. */
  private void scrub() throws IOException {
    if (host.nowNanos() - scrubDueNanos < 0) {
      return;
    }
    scrubEnd = scrubbedSeqno == 0 ? progress.through().seqno() : scrubEnd;
    long from = Math.max(scrubbedSeqno, Math.min(restoreStart, base().seqno()));
    Span span =
        archive.chunksFrom(from + 1).stream()
            .filter(listed -> listed.last() <= progress.through().seqno())
            .min(Comparator.comparingLong(listed -> Math.max(listed.first(), from + 1)))
            .orElse(null);
    if (span == null || from >= Math.min(scrubEnd, progress.through().seqno())) {
      scrubbedSeqno = 0;
      return;
    }
    scrubbedSeqno = span.last();
    long lacking = span.first() - 1;
    if (lacking > Math.max(from, base().seqno()) && lacking > host.givenUpThrough()) {
      startOver();
      throw new IOException("it has lost a chunk that it held, which is being written again");
    }
    int bytes = readOrRepair(span);
    scrubDueNanos = host.nowNanos() + SCRUB_NANOS_PER_BYTE * bytes;
  }

  /** Returns the size of the chunk, if it was whole. */
  private int readOrRepair(Span span) throws IOException {
    Optional<LogChunk.Summary> chunk = readOrReport(span);
    if (chunk.isEmpty()) {
      repair(span);
      if (unreadable.contains(span)) {
        rotten.add(span);
      }
    }
    return chunk.map(LogChunk.Summary::bytes).orElse(0);
  }

  private void checkRestorable() throws IOException {
    long startNanos = host.nowNanos();
    Progress now = progress;
    long through = now.through().seqno();
    List<StateCopy.Listed> copies =
        StateCopy.list(archive).stream()
            .filter(copy -> copy.position().seqno() <= through)
            .toList();
    long copied = copies.isEmpty() ? 0 : copies.getLast().position().seqno();
    List<StateCopy.Listed> newest =
        copies.stream().filter(copy -> copy.position().seqno() == copied).toList();
    long reach = archive.reachAfter(copied);
    if (reach < through && stepsBackToHole(reach)) {
      return;
    }
    boolean restorable =
        reach >= through
            && (newest.isEmpty() || StateCopy.anyIsComplete(archive, newest))
            && (now.restorable() || areWholeBeforeOwnLog(copied))
            && isRotMended(copied);
    if (now.restorable() && !restorable) {
      host.damaged(
          new IOException(
              "an object that a restore to %s needs is gone or damaged. A new copy of the state replaces it"
                  .formatted(now.through())));
    }
    progress = new Progress(now.through(), restorable, now.writing(), now.millis(), now.bytes());
    restoreStart = copied;
    checks.incrementAndGet();
    long endNanos = host.nowNanos();
    checkDueNanos = endNanos + Math.max(RECHECK_NANOS, RECHECK_REST * (endNanos - startNanos));
  }

  /**
   * Goes back to the first missing chunk that this node's log has, which so is kept and written.
   */
  private boolean stepsBackToHole(long reach) throws IOException {
    long through = progress.through().seqno();
    long from = Math.max(Math.max(reach, base().seqno()), host.givenUpThrough());
    long before = archive.reachAfter(from, through);
    if (before >= through) {
      return false;
    }
    host.damaged(new IOException("it has lost a chunk that it held, which is being written again"));
    stepBackTo(before);
    hurry(through);
    return true;
  }

  /**
   * Whoever writes has read all but its last two rounds, so only those can be damaged without
   * anybody's knowing yet. A head shows how far it has come.
   */
  private boolean areWholeBeforeOwnLog(long afterSeqno) throws IOException {
    long base = base().seqno();
    if (base <= afterSeqno) {
      return true;
    }
    long read = ChunkHead.newest(archive, _ -> true).map(head -> head.end().seqno()).orElse(0L);
    return areWhole(afterSeqno, base, RoundSize.SMALL)
        && areWhole(Math.max(afterSeqno, read), base, 2 * RoundSize.LARGEST);
  }

  private boolean isRotMended(long afterSeqno) throws IOException {
    for (Span span : List.copyOf(rotten)) {
      if (!areWhole(Math.max(afterSeqno, span.first() - 1), span.last(), Integer.MAX_VALUE)) {
        return false;
      }
      rotten.remove(span);
    }
    return true;
  }

  /** Reads back from the end, at most so many chunks. */
  private boolean areWhole(long after, long through, int mostChunks) throws IOException {
    long seqno = through;
    for (int i = 0; i < mostChunks && seqno > after; i++) {
      Span whole = wholeChunkWith(seqno);
      if (whole == null) {
        return false;
      }
      seqno = whole.first() - 1;
    }
    return true;
  }

  /** Chunks may overlap, and a damaged one does no harm where another has the same entries. */
  private @Nullable Span wholeChunkWith(long seqno) throws IOException {
    for (Span span : archive.chunksFrom(seqno)) {
      if (span.first() <= seqno && readOrReport(span).isPresent()) {
        return span;
      }
    }
    return null;
  }

  /**
   * A chunk that agrees with this node's log cannot mislead it, so the rereading checks its
   * signature.
   */
  private Optional<LogChunk.Summary> readToFollow(Span span) throws IOException {
    if (span.last() > committedSeqno()) {
      return readOrReport(span);
    }
    Optional<LogChunk.Summary> chunk = readOrReport(archive.with(ObjectSignatures.NONE), span);
    try {
      var _ = chunk.isPresent() && isInOwnLog(chunk.get().position());
      return chunk;
    } catch (AheadException _) {
      return readOrReport(span);
    }
  }

  private Optional<LogChunk.Summary> readOrReport(Span span) throws IOException {
    return readOrReport(archive, span);
  }

  private Optional<LogChunk.Summary> readOrReport(Archive source, Span span) throws IOException {
    try {
      return Optional.of(source.summaryOf(span));
    } catch (DamagedObjectException e) {
      host.damaged(e);
      return Optional.empty();
    }
  }

  /** The committed entries after one sequence number and through another, if there are any. */
  private @Nullable LogChunk cut(long after, long through, int mostBytes) {
    List<LogChunk.Packed> entries = new ArrayList<>();
    var batches = new BatchReader();
    long reached = after;
    long millis = 0;
    long bytes = 0;
    LogChunk begun = unfilled;
    unfilled = null;
    if (begun != null && begun.firstSeqno() == after + 1 && begun.end().seqno() <= through) {
      entries.addAll(begun.entries());
      reached = begun.end().seqno();
      millis = begun.millis();
      bytes = begun.bytes();
    }
    for (long before = -1; reached > before; ) {
      before = reached;
      for (LogEntry entry :
          bytes < mostBytes ? committedAfter(reached, READ_BYTES) : List.<LogEntry>of()) {
        if (entry.lastSeqno() <= through && bytes < mostBytes) {
          entries.add(LogChunk.Packed.of(entry));
          reached = entry.lastSeqno();
          millis = Math.max(millis, batches.open(Batches.of(entry)).wallMillis());
          bytes += entries.getLast().bytes();
        }
      }
    }
    if (entries.isEmpty()) {
      return null;
    }
    return LogChunk.endingAt(log.positionAt(reached), millis, entries);
  }

  /** The disk may lack committed entries, or still hold a deposed leader's in their place. */
  private List<LogEntry> committedAfter(long seqno, int maxBytes) {
    ReplicaStatus replicaStatus = host.replicaStatus();
    return log.read(seqno, maxBytes).stream()
        .takeWhile(
            entry ->
                entry.lastSeqno() <= replicaStatus.committed().seqno()
                    && replicaStatus.terms().termAt(entry.lastSeqno()) == entry.term())
        .toList();
  }

  private long committedSeqno() {
    return host.replicaStatus().committed().seqno();
  }

  /** This node can supply the entries after this one. */
  private TxId base() {
    TxId trimmed = log.base();
    return trimmed.seqno() < start.seqno() ? start : trimmed;
  }
}
