package io.tidemark.log;

import io.tidemark.api.TxId;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;

/** The core thread's side of the log: it changes memory at once and tells the writer. */
final class LogTail implements Log {
  private final SegmentWriter writer;
  private final LogReader reader;
  private final long cacheBytes;

  /**
   * Truncations and resets that may not be durable yet. They cap what the writer's report means.
   */
  private final Queue<Change.Cut> pendingCuts = new ArrayDeque<>();

  private RecentEntries recent;
  private Vote vote;
  private long released;
  private TxId heldEarlier = TxId.ZERO;
  private long ticket;
  private long appendedBytes;

  /** Everything through the base of {@code recent} is committed. */
  LogTail(SegmentWriter writer, LogReader reader, long cacheBytes, RecentEntries recent) {
    this.writer = writer;
    this.reader = reader;
    this.cacheBytes = cacheBytes;
    this.recent = recent;
    this.vote = writer.synced().vote();
    this.released = recent.base().seqno();
  }

  @Override
  public TxId last() {
    return recent.end().id();
  }

  @Override
  public TermHistory terms() {
    return recent.end().terms();
  }

  @Override
  public MemberHistory members() {
    return recent.end().members();
  }

  @Override
  public Vote vote() {
    return vote;
  }

  @Override
  public TxId base() {
    TxId inMemory = recent.base();
    long durableTicket = durableTicket();
    for (Change.Cut cut : pendingCuts) {
      if (cut.reset() && cut.ticket() > durableTicket) {
        return inMemory;
      }
    }
    TxId onDisk = reader.base();
    return onDisk.seqno() < inMemory.seqno() ? onDisk : inMemory;
  }

  @Override
  public long memoryBase() {
    return recent.base().seqno();
  }

  @Override
  public List<LogEntry> entriesAfter(long seqno, int maxBytes) {
    if (seqno < memoryBase()) {
      throw new IllegalArgumentException(
          "memory holds the entries after %d, not after %d".formatted(memoryBase(), seqno));
    }
    return recent.after(seqno, maxBytes);
  }

  @Override
  public Optional<LogPosition> positionAt(long seqno) {
    return recent.positionAt(seqno);
  }

  @Override
  public void append(LogEntry entry) {
    LogPosition end = recent.add(entry);
    appendedBytes += entry.payload().length;
    writer.submit(new Change.Append(++ticket, entry, end, released));
  }

  @Override
  public void truncateAfter(long seqno) {
    Optional<LogPosition> at = recent.positionAt(seqno);
    if (seqno < released || at.isEmpty()) {
      throw new IllegalArgumentException(
          "cannot truncate after %d: it must end an entry between the committed %d and %s"
              .formatted(seqno, released, last()));
    }
    if (seqno < last().seqno()) {
      recent.truncateAfter(seqno);
      cut(new Change.Cut(++ticket, at.get(), false));
    }
  }

  @Override
  public void reset(LogPosition checkpoint) {
    recent = new RecentEntries(checkpoint);
    released = checkpoint.seqno();
    cut(new Change.Cut(++ticket, checkpoint, true));
  }

  /**
   * Has the writer begin a new segment, after which damage at the end of the last is no longer
   * seen.
   */
  void closeSegment() {
    cut(new Change.Cut(++ticket, recent.end(), false));
  }

  private void cut(Change.Cut cut) {
    pendingCuts.add(cut);
    writer.submit(cut);
  }

  @Override
  public void saveVote(Vote vote) {
    if (!vote.equals(this.vote)) {
      this.vote = vote;
      writer.submit(new Change.SaveVote(++ticket, vote));
    }
  }

  @Override
  public void release(long seqno) {
    if (seqno > last().seqno()) {
      throw new IllegalArgumentException("cannot release %d, beyond %s".formatted(seqno, last()));
    }
    released = Math.max(released, seqno);
    recent.evictThrough(Math.min(released, durable().seqno()), cacheBytes);
  }

  @Override
  public long released() {
    return released;
  }

  @Override
  public TxId heldEarlier() {
    return heldEarlier;
  }

  void heldEarlier(TxId commit) {
    heldEarlier = commit;
  }

  @Override
  public long ticket() {
    return ticket;
  }

  @Override
  public long durableTicket() {
    return writer.synced().ticket();
  }

  @Override
  public TxId durable() {
    SegmentWriter.Synced synced = writer.synced();
    while (!pendingCuts.isEmpty() && pendingCuts.element().ticket() <= synced.ticket()) {
      pendingCuts.remove();
    }
    LogPosition durable = synced.end();
    for (Change.Cut cut : pendingCuts) {
      LogPosition shared = cut.reset() ? LogPosition.ORIGIN : cut.at();
      durable = shared.seqno() < durable.seqno() ? shared : durable;
    }
    return durable.id();
  }

  @Override
  public Vote durableVote() {
    return writer.synced().vote();
  }

  @Override
  public long unsyncedBytes() {
    return appendedBytes - writer.synced().appendedBytes();
  }
}
