package io.tidemark.log;

import io.tidemark.api.TxId;
import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.DiskFullException;
import java.util.List;
import java.util.random.RandomGenerator;

/** An open log folder, with one face for each kind of thread. */
public final class SegmentedLog implements AutoCloseable {
  private static final int LOAD_BYTES = 4 << 20;

  private final SegmentChain chain;
  private final SegmentWriter writer;
  private final SegmentReader reader;
  private final LogTail tail;
  private final List<String> damage;
  private final long recordedCommit;
  private final ProvisionalCut cut;
  private final HeadlessFiles headless;

  private SegmentedLog(Disk disk, LogOptions options, RandomGenerator random, long neededAfter) {
    var recovered = LogScan.of(disk, neededAfter);
    chain = recovered.chain;
    for (Segment segment : chain.segments()) {
      if (segment.end.seqno() >= neededAfter) {
        disk.guard(segment.fileName());
      }
    }
    cut = recovered.cut;
    headless = recovered.headless;
    damage = List.copyOf(recovered.damage);
    recordedCommit = recovered.released;
    var hashes = new TrimmedHashes(disk, TrimmedHashes.FILE_BYTES);
    writer = new SegmentWriter(disk, options, random, recovered, hashes);
    reader = new SegmentReader(disk, chain, hashes);
    long committed = Math.max(Math.max(recovered.released, neededAfter), reader.base().seqno());
    tail = new LogTail(writer, reader, options.cacheBytes(), load(committed, recovered.end()));
    if (!damage.isEmpty()) {
      tail.closeSegment();
    }
  }

  /**
   * Opens the log in a folder, which may be empty. A torn tail is dropped silently. At damage the
   * log ends early, and {@link #damage()} says so. What follows a sector that cannot be read comes
   * back at a later opening, unless the log has taken an entry or an intact vote since.
   *
   * @param random used by the writer thread, for one number a segment
   * @param neededAfter the engine's position. It is committed; only entries after it are checked
   * @throws UnknownFormatException if a later release wrote the folder
   * @throws java.io.UncheckedIOException if the disk fails in many places, or now and then. It may
   *     come back
   */
  public static SegmentedLog open(
      Disk disk, LogOptions options, RandomGenerator random, long neededAfter) {
    return new SegmentedLog(disk, options, random, neededAfter);
  }

  /** Whether opening it for an empty engine would find no damage, and so cut nothing. */
  public static boolean isSound(Disk disk) {
    return LogScan.isSound(disk);
  }

  /** Throws {@link io.tidemark.log.disk.UnreadableException} if the disk is out of reach. */
  public static void requireWorkingDisk(Disk disk) {
    LogScan.requireWorkingDisk(disk);
  }

  /** Whatever may yet be truncated has to be in memory. */
  private RecentEntries load(long committed, LogPosition end) {
    if (committed >= end.seqno()) {
      return new RecentEntries(end);
    }
    long start = reader.read(committed, 0).getFirst().firstSeqno() - 1;
    var recent = new RecentEntries(reader.positionAt(start));
    while (recent.end().seqno() < end.seqno()) {
      reader.read(recent.end().seqno(), LOAD_BYTES).forEach(recent::add);
    }
    return recent;
  }

  /**
   * Has the log go on from a checkpoint that the engine holds, unless it does already. A crash may
   * have come between the engine's taking it and the log's. Call it before any other thread uses
   * the log.
   */
  public void finishInstall(LogPosition checkpoint) {
    TxId id = checkpoint.id();
    boolean isContained =
        id.seqno() <= tail.last().seqno() && tail.terms().termAt(id.seqno()) == id.term();
    if (!isContained && id.seqno() >= tail.base().seqno()) {
      restartAt(checkpoint);
    }
  }

  /**
   * If the log has lost entries that the engine holds, has it go on from the engine's position. It
   * may have lost later ones too, so the disk no longer counts as intact. Call it before any other
   * thread uses the log.
   */
  public void skipLostThrough(LogPosition engine) {
    if (tail.last().seqno() < engine.seqno()) {
      Vote vote =
          tail.vote()
              .distrusted(
                  "the log ended at %s, and had reached %s before"
                      .formatted(tail.last(), engine.id()));
      long term = engine.id().term();
      tail.saveVote(vote.term() < term ? vote.withBallot(term, null) : vote);
      restartAt(engine);
    }
  }

  private void restartAt(LogPosition position) {
    tail.reset(position);
    writeNow();
  }

  /** Records that the log may lack what its node once held, before any other thread uses it. */
  public void distrust(String reason) {
    if (tail.vote().intact()) {
      tail.saveVote(tail.vote().distrusted(reason));
      writeNow();
    }
  }

  /**
   * Records that the log lacks nothing, as its history begins now. No other thread may use it yet.
   */
  public void trust() {
    if (!tail.vote().intact()) {
      tail.saveVote(tail.vote().trusted());
      writeNow();
    }
  }

  /** Sets {@link Log#heldEarlier}, before any other thread uses the log. */
  public void heldEarlier(TxId commit) {
    tail.heldEarlier(commit);
  }

  private void writeNow() {
    if (writer.step() != LogWriter.Step.SYNCED) {
      throw new DiskFullException("the log");
    }
  }

  /** The highest sequence number that a record which was read at the opening calls committed. */
  public long recordedCommit() {
    return recordedCommit;
  }

  public Log log() {
    return tail;
  }

  public LogWriter writer() {
    return writer;
  }

  public LogReader reader() {
    return reader;
  }

  /**
   * The damage to synced data that was found on opening. If there is any, the node may have lost
   * entries or a vote that it had acknowledged, and must not resume its previous boot.
   */
  public List<String> damage() {
    return damage;
  }

  /**
   * Whether the disk now reads something that was left out on opening, so that opening it again
   * would bring entries back. One thread at a time may ask.
   */
  public boolean canReadMore() {
    return cut.mayBeNeedless() || headless.anyIsReadable();
  }

  /**
   * Whether no segment could be read for some seconds. Nothing is trimmed for that, so whoever
   * needs old entries must get them elsewhere. Any thread may ask.
   */
  public boolean isOutOfReach() {
    return writer.isOutOfReach();
  }

  /** Whether the vote on disk is {@linkplain Vote#intact intact}. Any thread may ask. */
  public boolean isIntact() {
    return writer.synced().vote().intact();
  }

  /** The size of the segment files, without spares. Any thread may ask. */
  public long diskBytes() {
    return chain.segments().stream().mapToLong(segment -> segment.fileBytes).sum();
  }

  /**
   * Closes the files, once the writer has stopped. Changes still queued are lost, as in a crash.
   */
  @Override
  public void close() {
    writer.close();
  }
}
