package io.tidemark.log;

import io.tidemark.api.TxId;
import java.util.List;
import java.util.Optional;

/**
 * Reads durable entries from disk, on any thread. A read that races a truncation returns a run of
 * entries from before it or from after it, never a mix, so only committed entries are certain to be
 * current.
 */
public interface LogReader {
  /** Entries after this position can be read. */
  TxId base();

  /**
   * The durable entries that end after {@code seqno}: at least one unless there is none, and then
   * as many as fit in {@code maxBytes}. If {@code seqno} lies inside an entry, that one is first.
   *
   * @throws TrimmedException if {@code seqno} is below {@link #base()}
   * @throws DamagedLogException if synced data fails its checksum
   */
  List<LogEntry> read(long seqno, int maxBytes);

  /** The running hash and terms at the end of a durable entry. Throws like {@link #read}. */
  LogPosition positionAt(long seqno);

  /** The hashes that are kept of a trimmed part of the log, if any. */
  default Optional<HashBlock> trimmedAround(long seqno) {
    return Optional.empty();
  }
}
