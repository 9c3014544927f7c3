package io.tidemark.consensus.election;

import io.tidemark.consensus.contact.Health;
import io.tidemark.consensus.contact.Roster;
import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.consensus.host.Host;
import io.tidemark.consensus.host.Timing;
import io.tidemark.consensus.message.Message.Handover;
import io.tidemark.consensus.replication.Followers;
import io.tidemark.consensus.replication.Progress;
import io.tidemark.consensus.state.HardState;
import io.tidemark.consensus.state.ReplicatedLog;
import java.time.Duration;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a leader hands over, and to whom: at an operator's request, when its own disk or
 * store has stalled or it is stopping, or when another member is clearly nearer to a majority.
 *
 * <p>It hands over only once every entry is committed. Followers that are cut off then keep a lease
 * on nothing that could turn Invalid, so the voters need not wait for the leases to run out. The
 * successor must have applied the log too, or clients would wait for that while it leads.
 */
public final class LeaderTransfer {
  /** A move costs a pause and a cold leader, so it must gain this much, and 15%. */
  private static final long LEAST_GAIN_NANOS = Duration.ofMillis(12).toNanos();

  /** How many leases an operator's choice has in which to catch up. */
  private static final int REQUEST_LEASES = 20;

  private record Attempt(Progress successor, boolean pinned, long deadline) {}

  private final Timing timing;
  private final HardState state;
  private final ReplicatedLog log;
  private final Roster roster;
  private final Health health;
  private final Host host;
  private final Followers followers;

  private @Nullable Attempt attempt;
  private @Nullable Progress requested;
  private long requestedUntil;
  private long stayUntil;
  private long wellPlacedAt;
  private long reviewedAt;

  public LeaderTransfer(
      ConsensusSettings settings,
      HardState state,
      ReplicatedLog log,
      Roster roster,
      Health health,
      Host host,
      Followers followers,
      boolean pinned,
      long now) {
    timing = settings.timing();
    this.state = state;
    this.log = log;
    this.roster = roster;
    this.health = health;
    this.host = host;
    this.followers = followers;

    stayUntil = pinned ? now + timing.pin() : now;
    wellPlacedAt = now;
    reviewedAt = now;
  }

  public boolean handingOver() {
    return attempt != null;
  }

  /** An operator's request. Writes pause only once the successor keeps up. */
  public boolean request(String name, long now) {
    if (name.equals(state.origin().member())) {
      attempt = null;
      requested = null;
      stayUntil = now + timing.pin();
      return true;
    }
    for (Progress follower : followers.all()) {
      if (follower.name().equals(name)
          && follower.isVoter()
          && follower.confirmed()
          && !follower.stopping()
          && follower.heardWithin(timing.lease(), now)) {
        requested = follower;
        requestedUntil = now + REQUEST_LEASES * timing.lease();
        beginRequested(now);
        return true;
      }
    }
    return false;
  }

  /** Forgets a request for a member that may be about to lose its vote. */
  public void cancelRequest() {
    requested = null;
  }

  /** Returns the successor once it has been told to stand. The leader must then step down. */
  public @Nullable String advance(long now) {
    if (attempt == null && now - reviewedAt >= timing.hello()) {
      reviewedAt = now;
      review(now);
    }
    if (attempt == null) {
      return null;
    }
    Progress successor = attempt.successor();
    if (log.committed().equals(log.last()) && successor.hasAll()) {
      long term = state.term();
      var handover = new Handover(state.origin(), successor.boot(), term, attempt.pinned());
      host.send(successor.name(), handover);
      return successor.name();
    }
    if (now >= attempt.deadline()) {
      host.note("goes on leading: " + successor.name() + " did not catch up");
      attempt = null;
      stayUntil = Math.max(stayUntil, now + timing.probation());
      reviewedAt = now;
    }
    return null;
  }

  private boolean beginRequested(long now) {
    if (requested == null || now >= requestedUntil || !requested.couldLead(now)) {
      return false;
    }
    begin(requested, true, "an operator asked", now);
    return true;
  }

  private void review(long now) {
    if (beginRequested(now)) {
      return;
    }
    String mustGo = reasonToGo();
    Progress best =
        followers.all().stream()
            .filter(follower -> follower.couldLead(now))
            .filter(follower -> mustGo != null || follower.contact().steady(now))
            .min(Comparator.comparingLong(follower -> follower.contact().distance(now)))
            .orElse(null);
    if (best != null && mustGo != null) {
      begin(best, false, mustGo, now);
    } else if (best == null || now < stayUntil || !clearlyNearer(best, now)) {
      wellPlacedAt = now;
    } else if (now - wellPlacedAt >= timing.settle()) {
      begin(best, false, "that is nearer to a majority", now);
    }
  }

  private @Nullable String reasonToGo() {
    if (health.stopping()) {
      return "it is stopping";
    }
    return health.holdsUpWrites() ? "its storage has stalled" : null;
  }

  private boolean clearlyNearer(Progress follower, long now) {
    long own = roster.distance(now);
    long gain = own - follower.contact().distance(now);
    // If a neighbour seems better placed, that is only this member's own load.
    return gain >= Math.max(LEAST_GAIN_NANOS, own * 3 / 20) && !follower.contact().neighbour();
  }

  private void begin(Progress successor, boolean pinned, String reason, long now) {
    host.note("hands over to " + successor.name() + ": " + reason);
    attempt = new Attempt(successor, pinned, now + timing.patience());
  }
}
