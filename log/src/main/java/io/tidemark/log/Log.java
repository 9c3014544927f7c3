package io.tidemark.log;

import io.tidemark.api.TxId;
import java.util.List;
import java.util.Optional;

/**
 * The log as the core thread sees it. No method waits for the disk: a change shows here at once,
 * and is queued for the {@link LogWriter}, which makes changes durable in the order given.
 *
 * <p>Every {@code seqno} argument is the end of an entry. Not thread-safe.
 */
public interface Log {
  /** The end of the last entry, durable or not; 0.0 for a new log. */
  TxId last();

  /** The terms through {@link #last()}. */
  TermHistory terms();

  /** The changes of members through {@link #last()}. */
  MemberHistory members();

  /** The last vote saved, durable or not. */
  Vote vote();

  /** Entries after this position can be read; earlier ones have been trimmed. */
  TxId base();

  /** Entries after this sequence number are in memory. All that are not yet durable are. */
  long memoryBase();

  /**
   * The entries in memory that follow {@code seqno}: at least one unless it is the last position,
   * and then as many as fit in {@code maxBytes}. Needs {@code seqno >= memoryBase()}.
   */
  List<LogEntry> entriesAfter(long seqno, int maxBytes);

  /** The running hash and terms at {@code seqno}, if that is an entry's end still in memory. */
  Optional<LogPosition> positionAt(long seqno);

  /** Adds the entry that follows {@link #last()}. */
  void append(LogEntry entry);

  /** Drops all entries after {@code seqno}, which is at or above the last {@link #release}. */
  void truncateAfter(long seqno);

  void saveVote(Vote vote);

  /** Drops every entry and goes on from a checkpoint. The vote stays. */
  void reset(LogPosition checkpoint);

  /**
   * Says that entries through {@code seqno} are committed, so will never be truncated, and may
   * leave memory once they are durable and the cache is full.
   */
  void release(long seqno);

  /**
   * The highest position given to {@link #release}. After a start it is a committed position at or
   * shortly before that, so the entries through it can be applied without asking anyone.
   */
  long released();

  /**
   * A commit that this machine's {@link Logbook} named at the start, and the log lacked; or 0.0.
   */
  TxId heldEarlier();

  /** Numbers the changes made so far. It grows with each append, truncation, vote and reset. */
  long ticket();

  /** All changes through this {@link #ticket()} are on disk. */
  long durableTicket();

  /**
   * The end of the longest prefix of the <em>present</em> log that is on disk. It steps back with a
   * truncation, and a sync of entries that were truncated meanwhile never moves it.
   */
  TxId durable();

  /** The last vote that is on disk. */
  Vote durableVote();

  /** Bytes appended and not yet durable. Callers bound this by pausing their appends. */
  long unsyncedBytes();
}
