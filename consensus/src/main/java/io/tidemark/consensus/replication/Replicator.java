package io.tidemark.consensus.replication;

import io.tidemark.consensus.contact.LagTimer;
import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.consensus.host.Host;
import io.tidemark.consensus.host.Timing;
import io.tidemark.consensus.message.Message.Ack;
import io.tidemark.consensus.message.Message.Append;
import io.tidemark.consensus.message.Route;
import io.tidemark.consensus.replication.Convoys.Convoy;
import io.tidemark.consensus.replication.Inflights.Flight;
import io.tidemark.consensus.state.HardState;
import io.tidemark.consensus.state.ReplicatedLog;
import io.tidemark.log.LogEntry;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Ships a leader's entries without waiting for acknowledgements. Followers that are at the same
 * place share one message. Those that have fallen out of memory are served from disk, and {@link
 * Convoys} keeps neighbours among them at the same place.
 *
 * <p>{@link Paths} says how each message travels, and which are overdue and must go again.
 *
 * <p>While commits go on without a follower, it catches up on a {@link CatchUpLimit}.
 */
public final class Replicator {
  /** The followers that may share a message. There are two groups while {@link Cadence} says so. */
  private enum Group {
    ALL,
    DECISIVE,
    OTHERS;

    boolean has(Progress follower) {
      return this == ALL || follower.isDecisive() == (this == DECISIVE);
    }
  }

  private final Timing timing;
  private final HardState state;
  private final ReplicatedLog log;
  private final DiskReads reads;
  private final Host host;
  private final Followers followers;
  private final Paths paths;
  private final Cadence cadence;
  private final Convoys convoys;
  private final LagTimer commitLag;

  /** The followers that no commit waits for may be sent the log through this entry. */
  private long batchedThrough;

  private long batchedAt = Timing.NEVER;
  private long newestSent;
  private long writtenBytes;
  private long earnedBytes;
  private long committed;
  private long committedAt = Timing.NEVER;

  public Replicator(
      ConsensusSettings settings,
      HardState state,
      ReplicatedLog log,
      DiskReads reads,
      Host host,
      Followers followers) {
    timing = settings.timing();
    this.state = state;
    this.log = log;
    this.reads = reads;
    this.host = host;
    this.followers = followers;
    paths = new Paths(settings, followers);
    cadence = new Cadence(timing);
    convoys = new Convoys(timing, followers, paths, reads);
    commitLag = new LagTimer(timing.lazyAck());
  }

  public long entrySpacingNanos() {
    return cadence.spacingNanos();
  }

  /** Puts up with late copies for a while, since repeats would only lengthen their queue. */
  public void onOwnLinkFull(long now) {
    paths.onOwnLinkFull(now);
  }

  /** Sends what there is room for, and says whether that included the newest entry. */
  public boolean send(long now) {
    if (log.committed().seqno() > committed) {
      committed = log.committed().seqno();
      committedAt = now;
    }
    repeat(paths.overdue(now), now);
    cadence.observeLog(log.last().seqno(), writtenBytes, now);
    cadence.observeCommit(committed, followers.commitTrip(), now);
    if (paths.haveStraightCopiesFailed()) {
      cadence.sparePackets(now);
    }
    commitLag.update(committed, log.last().seqno(), now);
    boolean split = cadence.isSplit(now);
    if (!split || now - batchedAt >= Cadence.LONGEST_SPACING_NANOS) {
      batchedThrough = log.last().seqno();
      batchedAt = now;
    }
    // Copies leave in order, so those that a commit waits for go first.
    boolean newest = sendTo(split ? Group.DECISIVE : Group.ALL, log.last().seqno(), now);
    if (split) {
      sendTo(Group.OTHERS, batchedThrough, now);
    }
    return newest;
  }

  private boolean sendTo(Group group, long through, long now) {
    boolean newest = false;
    for (Progress follower : followers.all()) {
      Inflights inflights = follower.inflights();
      while (group.has(follower)
          && inflights.hasRoom()
          && inflights.sent() < through
          && isDue(follower, now)) {
        if (inflights.sent() >= newestSent && majorityIsBusy()) {
          break;
        }
        if (convoys.isCatchingUp(follower, now) && !isNeeded(follower, now)) {
          if (!sendOld(convoys.of(follower, committed, now), now)) {
            break;
          }
        } else if (log.inMemoryAfter(inflights.sent())) {
          sendToAllAt(group, inflights.sent(), now);
        } else if (!sendOld(new Convoy(List.of(follower), Long.MAX_VALUE), now)) {
          break;
        }
        newest |= inflights.sent() == log.last().seqno();
      }
    }
    return newest;
  }

  /** Sends one message unless it must wait, or its entries have yet to be read. Says if it did. */
  private boolean sendOld(Convoy convoy, long now) {
    List<Progress> to = convoy.members();
    if (to.isEmpty()) {
      return false;
    }
    Progress first = to.getFirst();
    UnsentEntries unsent = first.unsent();
    long sent = first.inflights().sent();
    List<LogEntry> entries =
        log.inMemoryAfter(sent)
            ? through(convoy.through(), log.messageAfter(sent))
            : unsent.takeAfter(sent, convoy.through());
    if (!entries.isEmpty()) {
      Route route = to.size() == 1 ? paths.to(to, entries, now) : paths.byOneOf(to);
      sendNew(to, route, entries, !isNeeded(first, now), now);
    }
    long end = unsent.endAfter(first.inflights().sent());
    if (unsent.wantsMore() && end >= log.base() && !log.inMemoryAfter(end)) {
      reads.start(first.name(), end, unsent.readBytes(), now);
    }
    return !entries.isEmpty();
  }

  /**
   * New entries wait while a majority has half of its room taken. Nothing could commit sooner if
   * the nearest ran ahead, and the others would each need a copy of their own later.
   */
  private boolean majorityIsBusy() {
    int ready = 1;
    for (Progress follower : followers.all()) {
      ready += follower.isVoter() && !follower.inflights().isHalfFull() ? 1 : 0;
    }
    return ready < followers.quorum();
  }

  private boolean isDue(Progress follower, long now) {
    return follower.inflights().sent() >= committed
        || now - committedAt > timing.heartbeat()
        || follower.catchUp().allows(earnedBytes, now)
        || isMissed(follower, now);
  }

  /** Whether commits may be waiting for it, so that it must wait for no neighbour. */
  private boolean isNeeded(Progress follower, long now) {
    return follower.inflights().sent() >= committed || commitLag.behindFor(now) > timing.lease();
  }

  /**
   * Whether commits go the long way round for want of a follower that has only just fallen behind.
   * One that was away for long has too much to catch up on to be given it all at once.
   */
  private boolean isMissed(Progress follower, long now) {
    if (!follower.keepsUp(timing.commitStall(), now)) {
      return false;
    }
    long near = followers.majorityTrip(_ -> true, now) + timing.ackSlack();
    return follower.contact().roundTrip(now) < near && presentTrip(now) > near;
  }

  /** The round trip to the nearest majority of the followers that have been sent every commit. */
  private long presentTrip(long now) {
    return followers.majorityTrip(follower -> follower.inflights().sent() >= committed, now);
  }

  private void noteSent(
      Progress follower, List<LogEntry> entries, boolean isOld, Route route, long now) {
    if (follower.inflights().sent() < committed) {
      follower.catchUp().spend(Inflights.weight(entries), now);
    }
    follower.inflights().onSent(entries, isOld, route, now);
    if (follower.inflights().sent() > newestSent) {
      newestSent = follower.inflights().sent();
      long weight = Inflights.weight(entries);
      writtenBytes += weight;
      boolean isOnTime = commitLag.behindFor(now) < presentTrip(now) + timing.slow();
      earnedBytes += CatchUpLimit.earnedBy(weight, isOnTime);
    }
  }

  private void sendToAllAt(Group group, long seqno, long now) {
    var to = new ArrayList<Progress>(followers.all().size());
    for (Progress follower : followers.all()) {
      if (group.has(follower)
          && follower.inflights().hasRoom()
          && follower.inflights().sent() == seqno) {
        to.add(follower);
      }
    }
    List<LogEntry> entries = log.messageAfter(seqno);
    Route route =
        switch (group) {
          case ALL -> paths.to(to, entries, now);
          case DECISIVE -> paths.straightTo(to, entries, now);
          case OTHERS -> paths.thriftilyTo(to, entries, now);
        };
    sendNew(to, route, entries, false, now);
  }

  private void sendNew(
      List<Progress> to, Route route, List<LogEntry> entries, boolean isOld, long now) {
    for (Progress follower : to) {
      noteSent(follower, entries, isOld, route, now);
    }
    ship(route, entries);
  }

  public void onRead(Progress follower, List<LogEntry> entries, long now) {
    Inflights inflights = follower.inflights();
    long after = entries.getFirst().firstSeqno() - 1;
    if (after == follower.unsent().endAfter(inflights.sent())) {
      follower.unsent().add(entries);
    } else if (after < inflights.sent() && after >= inflights.received()) {
      List<LogEntry> again = through(inflights.sent(), entries);
      // Unless later entries have overtaken these, the first copy may only be queued.
      if (inflights.wasOvertakenAfter(after) || inflights.tryRepeat(Inflights.weight(again), now)) {
        Route route = paths.to(List.of(follower), again, now);
        inflights.onCopy(after, again.getLast().lastSeqno(), route, now);
        ship(route, again);
      }
      // One read for each timeout would take minutes over a long gap.
      long end = entries.getLast().lastSeqno();
      if (inflights.wasOvertakenAfter(end) && !log.inMemoryAfter(end)) {
        readFromDisk(follower, end, now);
      }
    }
  }

  public void onAck(Progress follower, Ack ack, long now) {
    Inflights inflights = follower.inflights();
    inflights.onAck(ack, now);
    follower.unsent().keepAfter(inflights.sent());
    if (inflights.isStuck(paths.isQueued(follower, now))) {
      // Those that wait for the same entry start over with it, and so share the new copies.
      long stuckAt = inflights.received();
      for (Progress other : followers.all()) {
        if (other.inflights().received() == stuckAt && other.inflights().sent() > stuckAt) {
          other.inflights().startOver(now);
        }
      }
    }
  }

  /** Followers that lack the same message share its next copy too. */
  private void repeat(Map<Flight, Progress> overdue, long now) {
    if (overdue.isEmpty()) {
      return;
    }
    var byMessage = new TreeMap<Long, Map<Progress, Flight>>();
    overdue.forEach(
        (flight, follower) ->
            byMessage
                .computeIfAbsent(flight.after, _ -> new LinkedHashMap<>())
                .put(follower, flight));
    byMessage.forEach(
        (after, flights) -> {
          if (!log.inMemoryAfter(after)) {
            // An older copy may have brought the start of the message since.
            for (Progress follower : flights.keySet()) {
              readFromDisk(follower, Math.max(after, follower.inflights().received()), now);
            }
            return;
          }
          flights
              .entrySet()
              .removeIf(e -> !e.getKey().inflights().tryRepeat(e.getValue().bytes, now));
          if (!flights.isEmpty()) {
            long end = flights.values().stream().mapToLong(f -> f.through).min().orElseThrow();
            List<LogEntry> again = through(end, log.messageAfter(after));
            Route route = paths.to(List.copyOf(flights.keySet()), again, now);
            flights.forEach((follower, flight) -> follower.inflights().onCopy(flight, route, now));
            ship(route, again);
          }
        });
  }

  private static List<LogEntry> through(long seqno, List<LogEntry> entries) {
    return entries.stream().takeWhile(entry -> entry.firstSeqno() <= seqno).toList();
  }

  /**
   * Below the base there is nothing to read: heartbeats tell the follower to fetch a checkpoint.
   */
  private void readFromDisk(Progress follower, long after, long now) {
    if (after >= log.base()) {
      reads.start(follower.name(), after, now);
    }
  }

  private void ship(Route route, List<LogEntry> entries) {
    long term = state.term();
    host.sendBulk(route, new Append(state.origin(), term, log.committed().seqno(), entries));
  }
}
