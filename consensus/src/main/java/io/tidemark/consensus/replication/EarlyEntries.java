package io.tidemark.consensus.replication;

import static java.util.Objects.requireNonNull;

import io.tidemark.consensus.message.Message.Gap;
import io.tidemark.log.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Entries from one leader that cannot be appended yet, because others were overtaken or lost. */
public final class EarlyEntries {
  static final int MAX_GAPS = 32;

  private final long maxBytes;
  private final TreeMap<Long, LogEntry> byFirstSeqno = new TreeMap<>();
  private long bytes;

  public EarlyEntries(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Holds an entry. Past the bound it drops the latest ones, which are needed last. */
  public void add(LogEntry entry) {
    if (byFirstSeqno.putIfAbsent(entry.firstSeqno(), entry) == null) {
      bytes += Inflights.weight(entry);
    }
    while (bytes > 2 * maxBytes && byFirstSeqno.size() > 1) {
      remove(byFirstSeqno.lastKey());
    }
  }

  /** Removes and returns the entry that follows {@code seqno}, and forgets any before it. */
  public @Nullable LogEntry takeAfter(long seqno) {
    while (!byFirstSeqno.isEmpty() && byFirstSeqno.firstKey() <= seqno + 1) {
      LogEntry first = remove(byFirstSeqno.firstKey());
      if (first.firstSeqno() == seqno + 1) {
        return first;
      }
    }
    return null;
  }

  /** Where the latest entry held ends, or 0. */
  long lastSeqno() {
    return byFirstSeqno.isEmpty() ? 0 : byFirstSeqno.lastEntry().getValue().lastSeqno();
  }

  /** The entries held that follow {@code seqno} without a gap: one, or as many as fit. */
  List<LogEntry> runAfter(long seqno, long mostBytes) {
    var run = new ArrayList<LogEntry>();
    LogEntry next = byFirstSeqno.get(seqno + 1);
    long weight = 0;
    while (next != null && (run.isEmpty() || weight + Inflights.weight(next) <= mostBytes)) {
      run.add(next);
      weight += Inflights.weight(next);
      next = byFirstSeqno.get(next.lastSeqno() + 1);
    }
    return run;
  }

  /**
   * The runs that are missing after {@code seqno}, or none if nothing is held. The last has no end,
   * and takes in whatever is held beyond the first few.
   */
  public List<Gap> gapsAfter(long seqno) {
    var gaps = new ArrayList<Gap>();
    long have = seqno;
    for (LogEntry entry : byFirstSeqno.values()) {
      if (entry.firstSeqno() > have + 1) {
        if (gaps.size() == MAX_GAPS) {
          break;
        }
        gaps.add(new Gap(have, entry.firstSeqno() - 1));
      }
      have = Math.max(have, entry.lastSeqno());
    }
    if (have > seqno) {
      gaps.add(new Gap(have, Long.MAX_VALUE));
    }
    return gaps;
  }

  private LogEntry remove(long firstSeqno) {
    LogEntry entry = requireNonNull(byFirstSeqno.remove(firstSeqno));
    bytes -= Inflights.weight(entry);
    return entry;
  }
}
