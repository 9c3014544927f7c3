package io.tidemark.consensus.replication;

import static io.tidemark.consensus.host.Timing.NEVER;

import io.tidemark.consensus.contact.Contact;
import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.consensus.host.Timing;
import io.tidemark.consensus.message.Route;
import io.tidemark.consensus.message.Route.Hop;
import io.tidemark.consensus.replication.Inflights.Flight;
import io.tidemark.consensus.replication.Routes.Part;
import io.tidemark.consensus.replication.Routes.Recipient;
import io.tidemark.log.LogEntry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A leader's knowledge of which paths to its followers work, and its one rule for lateness.
 *
 * <p>TCP mends a lost packet in a round trip, so a message is overdue only when its acknowledgement
 * is later than that by a margin. Nor is it overdue while those before it keep arriving: load that
 * delays everything causes no repeats. What is overdue goes again, and a {@link FallbackRoute}
 * avoids the hop that failed.
 */
final class Paths {
  private enum Verdict {
    ON_TIME,
    /** Messages keep arriving, but have queued for long. */
    SLOW,
    /** Nothing arrives. */
    STUCK
  }

  /** After this many copies of a message, it is left to {@link Inflights#startOver}. */
  private static final int MOST_COPIES = 3;

  /** A large message is allowed this long for each byte: 20 MB a second. */
  private static final long NANOS_PER_BYTE = 50;

  private final Timing timing;
  private final Followers followers;
  private final Routes routes;
  private long turn;
  private long straightThrough;
  private @Nullable Progress lastSlow;
  private long lastSlowAt = NEVER;
  private long congestedUntil = NEVER;

  Paths(ConsensusSettings settings, Followers followers) {
    timing = settings.timing();
    this.followers = followers;
    routes =
        new Routes(settings.self().name(), settings.region(), timing.lazyAck(), settings.hubs());
  }

  /** The route for the next message to these followers. */
  Route to(List<Progress> recipients, List<LogEntry> entries, long now) {
    return plan(recipients, entries, followers.quorum(), now);
  }

  /** The same for followers that no commit waits for, so that no region needs a second copy. */
  Route thriftilyTo(List<Progress> recipients, List<LogEntry> entries, long now) {
    return plan(recipients, entries, 0, now);
  }

  /**
   * The route to neighbours that catch up together. One passes the message on even if all have been
   * late, since further copies would only make a full link later still.
   */
  Route byOneOf(List<Progress> neighbours) {
    Progress head =
        Collections.min(neighbours, Comparator.comparingLong(each -> each.inflights().overdueAt()));
    var hops = new ArrayList<>(List.of(new Hop(routes.leader(), head.name())));
    for (Progress other : neighbours) {
      if (!other.equals(head)) {
        boolean isDirect = other.fallback().part() == Part.DIRECT;
        hops.add(new Hop(isDirect ? routes.leader() : head.name(), other.name()));
      }
    }
    return new Route(hops);
  }

  private Route plan(List<Progress> recipients, List<LogEntry> entries, int quorum, long now) {
    List<Recipient> planned = describe(recipients, now);
    if (recipients.stream().allMatch(follower -> follower.fallback().wantsRelay())) {
      hubThatHas(entries.getLast().lastSeqno(), now).ifPresent(planned::add);
    }
    return planned.size() == 1
        ? Route.direct(routes.leader(), recipients.getFirst().name())
        : routes.plan(planned, quorum, turn++);
  }

  /**
   * A neighbour that has been sent an entry already. It can still carry a copy to followers whom
   * the leader's own did not reach in time.
   */
  private Optional<Recipient> hubThatHas(long seqno, long now) {
    List<Progress> ahead =
        followers.all().stream().filter(each -> each.inflights().sent() >= seqno).toList();
    return describe(ahead, now).stream()
        .filter(each -> each.relays() && each.region().equals(routes.region()))
        .findFirst();
  }

  /** The same without a hub, for voters that complete the majority. */
  Route straightTo(List<Progress> voters, List<LogEntry> entries, long now) {
    straightThrough = Math.max(straightThrough, entries.getLast().lastSeqno());
    return routes.planStraight(describe(voters, now));
  }

  /**
   * Whether all the voters that commits wait for have had to turn from straight copies to relays.
   */
  boolean haveStraightCopiesFailed() {
    boolean any = false;
    for (Progress follower : followers.all()) {
      if (follower.isDecisive() && !follower.fallback().wantsRelay()) {
        return false;
      }
      any |= follower.isDecisive();
    }
    return any;
  }

  private List<Recipient> describe(List<Progress> recipients, long now) {

    boolean congested = now < congestedUntil;
    var planned = new ArrayList<Recipient>(recipients.size());
    for (Progress follower : recipients) {
      boolean answers = answers(follower, now);
      Part part = follower.fallback().part();
      Contact contact = follower.contact();
      if (part != Part.DIRECT && contact.distance(now) >= Contact.FAR) {
        // It is unfit to lead, as when it has just given up the lead for its narrow link.
        part = Part.LEAF;
      } else if (congested && part == Part.LEAF) {
        part = Part.RELAY;
      }
      planned.add(
          new Recipient(
              follower.name(),
              contact.region(),
              contact.reachable(now) ? contact.recent().mean() : Contact.FAR,
              answers && follower.isVoter(),
              answers ? part : Part.LEAF));
    }
    return planned;
  }

  /** Whether it has answered heartbeats lately. Nothing is sent again to one that has not. */
  boolean answers(Progress follower, long now) {
    return now - follower.inflights().round() < timing.heartbeat() + timeout(follower);
  }

  /** Whether the copy that it waits for is held up behind the leader's full link, or a relay. */
  boolean isQueued(Progress follower, long now) {
    Flight flight = follower.inflights().oldest();
    return now < congestedUntil || (flight != null && relayIsLate(follower, flight, now));
  }

  private boolean relayIsLate(Progress follower, Flight flight, long now) {
    Progress relay = relayTo(follower, flight);
    return relay != null && lacks(relay, flight) && answers(relay, now);
  }

  /** The messages that must go again, each with the follower that lacks it. */
  Map<Flight, Progress> overdue(long now) {
    Map<Flight, Progress> overdue = new LinkedHashMap<>();
    for (Progress follower : followers.all()) {
      follower.fallback().advance(follower.inflights().received(), now);
      Flight flight = follower.inflights().oldest();
      Verdict verdict = flight == null ? Verdict.ON_TIME : judge(follower, flight, now);
      if (flight == null || verdict == Verdict.ON_TIME) {
        continue;
      }
      if (verdict == Verdict.SLOW && flight.isOld) {
        if (relayTo(follower, flight) == null) {
          follower.inflights().onOverdue(now); // A neighbour gets its turn at passing the log on.
        }
        continue;
      }
      if (verdict == Verdict.SLOW && relayTo(follower, flight) == null) {
        noteOwnCopySlow(follower, now);
      }
      if (verdict == Verdict.STUCK || now >= congestedUntil) {
        onOverdue(follower, flight, verdict == Verdict.STUCK ? MOST_COPIES : 2, overdue, now);
      }
    }
    return overdue;
  }

  /**
   * If the leader's copies queue on the way to two followers, its own link is full. Then slowness
   * is put up with, since other paths would only add to that load.
   */
  private void noteOwnCopySlow(Progress follower, long now) {
    if (now < congestedUntil
        || (!follower.equals(lastSlow) && now - lastSlowAt < timing.settle())) {
      onOwnLinkFull(now);
    }
    lastSlow = follower;
    lastSlowAt = now;
  }

  void onOwnLinkFull(long now) {
    congestedUntil = now + timing.settle();
  }

  private void onOverdue(
      Progress follower, Flight flight, int mostCopies, Map<Flight, Progress> overdue, long now) {
    Inflights inflights = follower.inflights();
    inflights.onOverdue(now);
    String late = follower.name();
    String sender = flight.route().senderTo(late);
    Progress relay = followers.named(sender);
    boolean blamed = relay == null || !lacks(relay, flight);
    if (relay == null && flight.after < straightThrough) {
      follower.fallback().onStraightCopyLate();
    }
    if (blamed) {
      long relapse = now - flight.sentAt() + timing.heartbeat();
      follower
          .fallback()
          .begin(relay == null ? Part.LEAF : Part.DIRECT, inflights.sent(), relapse, now);
    }
    for (Progress other : followers.all()) {
      boolean itself = other.equals(follower);
      if (answers(other, now) && (itself || (blamed && inflights.isWaitedOn()))) {
        for (Flight lacking : other.inflights().lacking().toList()) {
          Route route = lacking.route();
          if (lacking.copies() < mostCopies
              && (itself
                  ? route.senderTo(late).equals(sender)
                  : route.passes(late, other.name()))) {
            overdue.put(lacking, other);
          }
        }
      }
    }
  }

  private Verdict judge(Progress follower, Flight flight, long now) {
    Inflights inflights = follower.inflights();
    long roundTrip = follower.contact().recent().mean();
    long expected = Math.max(flight.sentAt() + roundTrip, inflights.overdueAt());
    if (roundTrip == 0 || now - expected <= timeout(follower)) {
      return Verdict.ON_TIME;
    }
    if (relayIsLate(follower, flight, now)) {
      return Verdict.ON_TIME; // The relay is judged in its own right.
    }
    Progress relay = relayTo(follower, flight);
    long allowed = timeout(follower) + NANOS_PER_BYTE * flight.bytes;
    for (Progress at = relay; at != null; at = relayTo(at, flight)) {
      allowed += at.contact().recent().timeout(0) + NANOS_PER_BYTE * flight.bytes;
    }
    allowed <<= inflights.timesOverdue();
    // If nobody waits on it, there is time for a heartbeat to show that it is not merely paused.
    long shown = inflights.isWaitedOn() ? now : inflights.round() + roundTrip;
    // A full link may still be busy with copies that have since arrived by another path.
    long backlog = now < congestedUntil ? timing.patience() : 0;
    if (flight.isOld) {
      backlog += timing.suspicion() + inflights.queuedNanos();
    }
    if (shown - Math.max(expected, inflights.stuckSince()) > allowed + backlog) {
      return Verdict.STUCK;
    }
    if (relay == null && !inflights.isWaitedOn()) {
      return Verdict.ON_TIME; // However slow, no other path would serve anyone better.
    }
    long upstream = relay == null ? 0 : relay.inflights().latestDelay();
    return shown - expected - upstream > allowed + timing.lease() ? Verdict.SLOW : Verdict.ON_TIME;
  }

  private static boolean lacks(Progress relay, Flight flight) {
    return relay.inflights().received() < flight.through;
  }

  private @Nullable Progress relayTo(Progress follower, Flight flight) {
    return followers.named(flight.route().senderTo(follower.name()));
  }

  private long timeout(Progress follower) {
    return follower.contact().recent().timeout(timing.heartbeat());
  }
}
