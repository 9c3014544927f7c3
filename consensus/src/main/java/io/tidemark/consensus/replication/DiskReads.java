package io.tidemark.consensus.replication;

import io.tidemark.consensus.host.Host;
import io.tidemark.consensus.host.Host.LogRead;
import io.tidemark.consensus.host.Timing;
import io.tidemark.consensus.state.ReplicatedLog;
import io.tidemark.log.LogEntry;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Reads entries that have left memory on behalf of other members, one read for each at a time. */
public final class DiskReads {
  /** Reads are repeated once a second, and a fault that lasts this long is worth a checkpoint. */
  private static final int MOST_FAILURES = 8;

  private final ReplicatedLog log;
  private final Timing timing;
  private final int maxBytes;
  private final Host host;
  private final Set<String> running = new HashSet<>();

  /** When each member's latest read began, unless that has succeeded. */
  private final Map<String, Long> startedAt = new HashMap<>();

  /** The reads that have failed in a row for each member, all at one place. */
  private final Map<String, Failures> failures = new HashMap<>();

  private record Failures(long afterSeqno, int count) {
    Failures then(Failures next) {
      return next.afterSeqno == afterSeqno ? new Failures(afterSeqno, count + 1) : next;
    }
  }

  public DiskReads(ReplicatedLog log, Timing timing, int maxBytes, Host host) {
    this.log = log;
    this.timing = timing;
    this.maxBytes = maxBytes;
    this.host = host;
  }

  /**
   * Starts a read of one message, unless one for the same member is under way, or has only just
   * failed.
   */
  void start(String member, long afterSeqno, long now) {
    start(member, afterSeqno, maxBytes, now);
  }

  /** The same, of so many bytes. */
  void start(String member, long afterSeqno, int bytes, long now) {
    if (now - startedAt.getOrDefault(member, Timing.NEVER) > timing.patience()
        && running.add(member)) {
      startedAt.put(member, now);
      host.readLog(new LogRead(member, afterSeqno, bytes));
    }
  }

  /**
   * The member can be sent only the entries after this one, and needs a checkpoint if it lacks
   * that. The earlier ones are trimmed, or the disk keeps failing to read them.
   */
  long baseFor(String member) {
    Failures failed = failures.get(member);
    return failed == null || failed.count < MOST_FAILURES
        ? log.base()
        : Math.max(log.base(), Math.min(failed.afterSeqno + 1, log.committed().seqno()));
  }

  /** Ends a read, and says whether its entries are what the log holds there now. */
  public boolean finish(LogRead read, List<LogEntry> entries) {
    running.remove(read.member());
    if (entries.isEmpty()) {
      failures.merge(read.member(), new Failures(read.afterSeqno(), 1), Failures::then);
      return false;
    }
    failures.remove(read.member());
    startedAt.remove(read.member());
    return entries.getFirst().firstSeqno() == read.afterSeqno() + 1
        && log.contains(entries.getLast().lastId());
  }
}
