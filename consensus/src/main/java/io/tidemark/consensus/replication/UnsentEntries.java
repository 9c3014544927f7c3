package io.tidemark.consensus.replication;

import io.tidemark.log.LogEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Consecutive entries that a leader has read from its disk for one follower, and not yet sent. With
 * a read for each message, a busy leader's waits would hold that follower to the rate of writes.
 */
final class UnsentEntries {
  private static final int MESSAGES_IN_A_READ = 8;

  private final int messageBytes;
  private final ArrayDeque<LogEntry> entries = new ArrayDeque<>();
  private long bytes;

  UnsentEntries(int messageBytes) {
    this.messageBytes = messageBytes;
  }

  int readBytes() {
    return MESSAGES_IN_A_READ * messageBytes;
  }

  /** The next read runs while the last one's entries are sent, so it holds at most two. */
  boolean wantsMore() {
    return bytes < readBytes();
  }

  /** Where a read must begin, for a follower that has been sent the log through {@code sent}. */
  long endAfter(long sent) {
    keepAfter(sent);
    return entries.isEmpty() ? sent : entries.getLast().lastSeqno();
  }

  /** Takes entries that begin at {@link #endAfter}. */
  void add(List<LogEntry> read) {
    entries.addAll(read);
    bytes += Inflights.weight(read);
  }

  /** Removes and returns one message's entries after {@code sent}, up to {@code through}. */
  List<LogEntry> takeAfter(long sent, long through) {
    keepAfter(sent);
    List<LogEntry> message = new ArrayList<>();
    long before = bytes;
    while (!entries.isEmpty()
        && entries.getFirst().firstSeqno() <= through
        && (message.isEmpty()
            || before - bytes + Inflights.weight(entries.getFirst()) <= messageBytes)) {
      message.add(removeFirst());
    }
    return message;
  }

  /** Drops all unless they follow {@code sent} without a gap, and those up to there. */
  void keepAfter(long sent) {
    while (!entries.isEmpty() && entries.getFirst().firstSeqno() != sent + 1) {
      var _ = removeFirst();
    }
  }

  private LogEntry removeFirst() {
    bytes -= Inflights.weight(entries.getFirst());
    return entries.removeFirst();
  }
}
