package io.tidemark.consensus.replication;

import static io.tidemark.consensus.host.Timing.NEVER;

import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.consensus.message.Message.Ack;
import io.tidemark.consensus.message.Message.Gap;
import io.tidemark.consensus.message.Route;
import io.tidemark.log.LogEntry;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The entries on their way to one follower's disk, bounded in bytes. */
final class Inflights {
  /** One message that is not yet durable at the follower, and how its latest copy was sent. */
  static final class Flight {
    final long after;
    final long through;
    final long bytes;

    /** Part of a backlog, which fills the link. Its messages queue, and overtake each other. */
    final boolean isOld;

    private Route route;
    private long firstSentAt;
    private long sentAt;
    private int copies;

    private Flight(long after, long through, long bytes, boolean isOld, Route route) {
      this.isOld = isOld;
      this.after = after;
      this.through = through;
      this.bytes = bytes;
      this.route = route;
    }

    Route route() {
      return route;
    }

    int copies() {
      return copies;
    }

    long sentAt() {
      return sentAt;
    }
  }

  private static final int ENTRY_OVERHEAD_BYTES = 64;
  private static final int MAX_BACKOFF = 3;

  /** A follower that returns is sent so many at once, and twice as many with each round trip. */
  private static final int FIRST_MESSAGES = 4;

  private final String follower;
  private final long maxBytes;
  private final long messageBytes;
  private final long patience;
  private final RepeatBudget repeats;
  private final ArrayDeque<Flight> underWay = new ArrayDeque<>();
  private final ArrayDeque<Flight> unsynced = new ArrayDeque<>();
  private List<Gap> gaps = List.of();
  private long bytes;
  private long allowedBytes;
  private long arrivedBytes;
  private long latestDelay;
  private long sent;
  private long received;
  private long relaysThrough;
  private long round = NEVER;
  private long overdueAt = NEVER;
  private int timesOverdue;
  private long stuckSince;

  /** When its log last grew without a repeat, or was last waiting for nothing. */
  private long flowedAt;

  /** The last entry that was on its way when it last started over. */
  private long givenUpThrough;

  /** How long the last message that was sent only once took to be acknowledged. */
  private long provenDelay;

  private int backoff;
  private boolean open = true;

  /** Guesses that the follower has everything through {@code seqno}. */
  Inflights(String follower, long seqno, ConsensusSettings settings, long now) {
    this.follower = follower;
    maxBytes = settings.inFlightBytes();
    messageBytes = settings.messageBytes();
    patience = settings.timing().patience();
    allowedBytes = maxBytes;
    repeats = new RepeatBudget(settings, now);
    sent = seqno;
    received = seqno;
    stuckSince = now;
    flowedAt = now;
  }

  /** What an entry counts toward a bound in bytes. */
  static long weight(LogEntry entry) {
    return (long) entry.payload().length + ENTRY_OVERHEAD_BYTES;
  }

  static long weight(List<LogEntry> entries) {
    long weight = 0;
    for (LogEntry entry : entries) {
      weight += weight(entry);
    }
    return weight;
  }

  long sent() {
    return sent;
  }

  /** The same, counting what it has given up on. */
  long furthestSent() {
    return Math.max(sent, givenUpThrough);
  }

  long received() {
    return received;
  }

  /** The latest round that it has answered while its log could take entries. */
  long round() {
    return round;
  }

  /** How long the last message to arrive took to be acknowledged. */
  long latestDelay() {
    return latestDelay;
  }

  /** When its log last grew, or was last waiting for nothing. */
  long stuckSince() {
    return stuckSince;
  }

  /** How long a message may take on a link that is merely full. */
  long queuedNanos() {
    return 2 * provenDelay;
  }

  long arrivedBytes() {
    return arrivedBytes;
  }

  /**
   * How much earlier than its latest round the first message beyond all that it holds was sent. A
   * gap does not count: one slow hub leaves gaps at every follower, while the leader's link is
   * fine.
   */
  long overtakenByNanos() {
    if (gaps.size() > EarlyEntries.MAX_GAPS) {
      return 0; // It holds more than it can list.
    }
    long held = gaps.isEmpty() ? received : gaps.getLast().after();
    for (Flight flight : underWay) {
      if (flight.through > held) {
        return Math.max(0, round - flight.firstSentAt);
      }
    }
    return 0;
  }

  boolean hasRoom() {
    return open && bytes < allowedBytes;
  }

  boolean isHalfFull() {
    return 2 * bytes >= maxBytes;
  }

  void onSent(List<LogEntry> entries, boolean isOld, Route route, long now) {
    if (sent == received) {
      stuckSince = now;
      flowedAt = now;
    }
    var flight = new Flight(sent, entries.getLast().lastSeqno(), weight(entries), isOld, route);
    flight.firstSentAt = now;
    onCopy(flight, route, now);
    underWay.addLast(flight);
    bytes += flight.bytes;
    sent = flight.through;
  }

  /** Takes note of a message's first copy, or a later one. */
  void onCopy(Flight flight, Route route, long now) {
    flight.route = route;
    flight.sentAt = now;
    flight.copies++;
    if (route.isRelay(follower)) {
      relaysThrough = Math.max(relaysThrough, flight.through);
    }
  }

  /** Takes note of a copy that was read from disk, and so need not begin or end with a message. */
  void onCopy(long after, long through, Route route, long now) {
    underWay.stream()
        .takeWhile(flight -> flight.after < through)
        .filter(flight -> flight.through > after)
        .forEach(flight -> onCopy(flight, route, now));
  }

  /** Whether others depend on it for something that it has not acknowledged. */
  boolean isWaitedOn() {
    return relaysThrough > received;
  }

  void onOverdue(long now) {
    overdueAt = now;
    timesOverdue = Math.min(timesOverdue + 1, 2 * MAX_BACKOFF);
  }

  long overdueAt() {
    return overdueAt;
  }

  /** Since its log last grew. */
  int timesOverdue() {
    return timesOverdue;
  }

  void onAck(Ack ack, long now) {
    if (round != NEVER && ack.round() - round > patience) {
      forget(); // Its links have closed meanwhile, and how long a message took says nothing.
    }
    long last = ack.last().seqno();
    round = ack.round();
    gaps = ack.gaps();
    boolean mended = !underWay.isEmpty() && underWay.getFirst().copies > 1;
    while (!underWay.isEmpty() && underWay.getFirst().through <= last) {
      onArrived(underWay.removeFirst(), now);
    }
    while (!unsynced.isEmpty() && unsynced.getFirst().through <= ack.durable()) {
      bytes -= unsynced.removeFirst().bytes;
    }
    if (last != received || !open) {
      // Falling back means a wrong guess, or a restart that lost what was not synced.
      boolean restart = last < received || last > sent || !open;
      received = last;
      stuckSince = now;
      if (!mended) {
        flowedAt = now;
      }
      timesOverdue = 0;
      open = true;
      if (restart) {
        rewind(now);
      }
    }
  }

  /**
   * Karn's rule: of a message that went twice, it may be the first copy that has arrived, with the
   * second still queued behind it. So only one that went once shows how quick the link is.
   */
  private void onArrived(Flight flight, long now) {
    unsynced.addLast(flight);
    arrivedBytes += flight.bytes;
    repeats.onReceived(flight.bytes, now);
    allowedBytes = Math.min(maxBytes, allowedBytes + flight.bytes);
    latestDelay = now - flight.sentAt;
    if (flight.copies == 1 && flight.after >= givenUpThrough) {
      provenDelay = latestDelay;
      backoff = 0;
    }
  }

  /** Sends nothing more until the follower, which was away, says where its log ends. */
  void forget() {
    open = false;
    underWay.clear();
    unsynced.clear();
    bytes = 0;
    allowedBytes = Math.min(maxBytes, FIRST_MESSAGES * messageBytes);
    provenDelay = 0;
    backoff = 0;
  }

  /** The message that its log is waiting for. */
  @Nullable Flight oldest() {
    return underWay.peekFirst();
  }

  /** The messages that its latest acknowledgement does not show it to hold, oldest first. */
  Stream<Flight> lacking() {
    return underWay.stream().filter(flight -> gaps.isEmpty() || isInAGap(flight));
  }

  /** Whether the follower lacks the entry after {@code seqno}, though it holds later ones. */
  boolean wasOvertakenAfter(long seqno) {
    return gaps.stream()
        .anyMatch(g -> g.after() <= seqno && seqno < g.through() && g.through() < sent);
  }

  /** Whether so many bytes may be sent again. If so, they are counted as such. */
  boolean tryRepeat(long weight, long now) {
    return repeats.trySpend(weight, now);
  }

  /**
   * Whether nothing has arrived for long, and ever longer. Going by the round that it answered
   * rather than the clock leaves out a follower that is merely paused.
   *
   * <p>Repeats are rationed, so they mend a long gap too slowly. A follower that holds later
   * entries and has moved only by repeats counts as stuck too. One that holds none may just be
   * behind a slow link, which second copies would choke, so it is given as long as that has needed.
   * But it may also have lost all the rest, so repeats alone excuse it only for the longest time.
   *
   * @param queued whether its copy is known to wait in a queue, which earns it the longest time
   */
  boolean isStuck(boolean queued) {
    Flight oldest = oldest();
    boolean overtaken = wasOvertakenAfter(received);
    boolean isLost = overtaken && (oldest == null || !oldest.isOld);
    long since = overtaken ? flowedAt : stuckSince;
    long needed = queued ? Long.MAX_VALUE : isLost ? 0 : queuedNanos();
    long longest = patience << MAX_BACKOFF;
    return received < sent
        && (round - since > Math.clamp(needed, patience << backoff, longest)
            || round - flowedAt > longest);
  }

  /**
   * Gives up on all that has not arrived, so that it is sent afresh. If that did not help the last
   * time, it begins with one message and doubles with each round trip, as TCP does after a timeout.
   */
  void startOver(long now) {
    if (backoff > 0) {
      allowedBytes = messageBytes;
    }
    backoff = Math.min(backoff + 1, MAX_BACKOFF);
    givenUpThrough = Math.max(givenUpThrough, sent);
    rewind(now);
  }

  private boolean isInAGap(Flight flight) {
    return gaps.stream().anyMatch(g -> g.after() < flight.through && g.through() > flight.after);
  }

  private void rewind(long now) {
    while (!underWay.isEmpty()) {
      bytes -= underWay.removeLast().bytes;
    }
    while (!unsynced.isEmpty() && unsynced.getLast().through > received) {
      bytes -= unsynced.removeLast().bytes;
    }
    sent = received;
    relaysThrough = received;
    stuckSince = now;
    flowedAt = now;
  }
}
