package io.tidemark.consensus;

import io.tidemark.consensus.message.Message.Gap;
import io.tidemark.log.Entry;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;

/** The entries on their way to one follower's disk, bounded in bytes. */
final class Pipeline {
  /** One message that is not yet durable at the follower. */
  private record Flight(long after, long through, long bytes) {}

  private static final int ENTRY_OVERHEAD_BYTES = 64;
  private static final int MAX_BACKOFF = 3;

  private final long maxBytes;
  private final ArrayDeque<Flight> flights = new ArrayDeque<>();
  private long bytes;

  private long sent;
  private long received;
  private long repaired;
  private long stuckSince;
  private int backoff;
  private boolean probed;
  private boolean open = true;

  /** Guesses that the follower has everything through {@code seqno}. */
  Pipeline(long seqno, long maxBytes, long now) {
    this.maxBytes = maxBytes;
    sent = seqno;
    received = seqno;
    stuckSince = now;
  }

  /** What an entry counts toward a bound in bytes. */
  static long weight(Entry entry) {
    return (long) entry.payload().length + ENTRY_OVERHEAD_BYTES;
  }

  static long weight(List<Entry> entries) {
    long weight = 0;
    for (Entry entry : entries) {
      weight += weight(entry);
    }
    return weight;
  }

  long sent() {
    return sent;
  }

  boolean hasRoom() {
    return open && bytes < maxBytes;
  }

  void onSent(List<Entry> entries, long now) {
    if (sent == received) {
      stuckSince = now;
    }
    long weight = weight(entries);
    flights.addLast(new Flight(sent, entries.getLast().lastSeqno(), weight));
    bytes += weight;
    sent = entries.getLast().lastSeqno();
  }

  /** Takes note that the follower's log ends at {@code last}, and is synced to {@code durable}. */
  void onAck(long last, long durable, long now) {
    while (!flights.isEmpty() && flights.getFirst().through() <= durable) {
      bytes -= flights.removeFirst().bytes();
    }
    if (last != received || !open) {
      // Falling back means a wrong guess, or a restart that lost what was not synced.
      boolean restart = last < received || last > sent || !open;
      received = last;
      stuckSince = now;
      backoff = 0;
      probed = false;
      open = true;
      if (restart) {
        rewind(now);
      }
    }
  }

  /** Sends nothing more until the follower, which has a new boot, says where its log ends. */
  void forget() {
    open = false;
    flights.clear();
    bytes = 0;
  }

  /**
   * How long the follower had been receiving nothing of use when it answered {@code round}. Going
   * by the round rather than the clock leaves out a follower that is merely paused or far away.
   */
  long stuckFor(long round) {
    return received < sent ? round - stuckSince : 0;
  }

  /** Gives up on all that has not arrived, if it has been stuck for long, and ever longer. */
  boolean timeOut(long round, long patience, long now) {
    if (stuckFor(round) <= patience << backoff) {
      return false;
    }
    backoff = Math.min(backoff + 1, MAX_BACKOFF);
    rewind(now);
    return true;
  }

  private void rewind(long now) {
    while (!flights.isEmpty() && flights.getLast().through() > received) {
      bytes -= flights.removeLast().bytes();
    }
    sent = received;
    repaired = received;
    stuckSince = now;
    probed = false;
  }

  /** Entries through here have had their one extra copy. */
  long repaired() {
    return repaired;
  }

  void onRepaired(long seqno) {
    repaired = seqno;
  }

  /** The last message sent, once for each spell of being stuck. */
  Optional<Gap> probe() {
    if (probed || flights.isEmpty()) {
      return Optional.empty();
    }
    probed = true;
    return Optional.of(new Gap(flights.getLast().after(), flights.getLast().through()));
  }
}
