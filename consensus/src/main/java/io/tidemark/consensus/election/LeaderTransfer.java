package io.tidemark.consensus.election;

import io.tidemark.consensus.contact.Contact;
import io.tidemark.consensus.contact.Health;
import io.tidemark.consensus.contact.Roster;
import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.consensus.host.Host;
import io.tidemark.consensus.host.LeadPreference;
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
 * store has stalled or it is stopping, when it is slow and another member is not, or when another
 * member is preferred by the operator, clearly nearer to a majority, or on a steadier machine.
 *
 * <p>It hands over only once every entry is committed. Followers that are cut off then keep a lease
 * on nothing that could turn Invalid, so the voters need not wait for the leases to run out. The
 * successor must have applied the log too, or clients would wait for that while it leads.
 */
public final class LeaderTransfer {
  /** A move costs a pause and a cold leader, so it must gain this much, and 15%. */
  private static final long LEAST_GAIN_NANOS = Duration.ofMillis(12).toNanos();

  /** A leader that is kept from running leaves only for a member that is so many times less so. */
  private static final int STEADIER_TIMES = 3;

  /**
   * Pauses take this share of the time on a host that withholds about a third of it, as most are
   * too short to count (journal/steady-leaders.md).
   */
  private static final double SHAKY = 0.08;

  /** How many leases an operator's choice has in which to catch up. */
  private static final int REQUEST_LEASES = 20;

  /** Why a hand-over was begun. */
  private enum Cause {
    OPERATOR,
    SLOW,
    DISTANCE,
    OTHER
  }

  /** It ends at {@code deadline}, or sooner if the backlog stops shrinking. */
  private record Attempt(Progress successor, Cause cause, String reason, long deadline) {
    boolean pinned() {
      return cause == Cause.OPERATOR;
    }
  }

  private final Timing timing;
  private final HardState state;
  private final ReplicatedLog log;
  private final Roster roster;
  private final Health health;
  private final Host host;
  private final Followers followers;
  private final LinkCollapse collapse;

  private LeadPreference preference;
  private @Nullable Attempt attempt;
  private @Nullable Progress requested;
  private long requestedUntil;
  private long begunAt;
  private long stayUntil;
  private long wellPlacedAt;
  private long reviewedAt;
  private long commitLag;
  private long progress;
  private long progressedAt;
  private long linkKeptUpAt;
  private @Nullable String slowPart;

  /** A new leader has a backlog and cold code, and may only have inherited too high a load. */
  private long excusedUntil;

  /** Neither of those keeps its process from running, so that is excused more briefly. */
  private long pausesExcusedUntil;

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
    collapse = new LinkCollapse(timing, followers, now);

    preference = host.leadPreference();
    stayUntil =
        pinned && !preference.drained().contains(state.origin().member())
            ? now + timing.pin()
            : now;
    wellPlacedAt = now;
    reviewedAt = now;
    linkKeptUpAt = now;
    excusedUntil = now + timing.commitStall();
    pausesExcusedUntil = now + timing.settle();
  }

  /** What makes this leader slow, such as "link" or "disk", or else null. */
  public @Nullable String slowPart() {
    return slowPart;
  }

  public boolean suspectsOwnLink() {
    return collapse.isSuspected();
  }

  public boolean handingOver() {
    return attempt != null;
  }

  /** Why it is handing over, such as "its own link is slow". Null if it is not. */
  public @Nullable String reason() {
    return attempt == null ? null : attempt.reason();
  }

  /** A starved leader first takes the writes that came while it waited for a processor. */
  public boolean pausesWrites(long now) {
    return handingOver()
        ? now - begunAt >= timing.waking() || !health.isStarved(now)
        : collapse.isSuspected() && now >= excusedUntil;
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
          && follower.heardWithin(timing.lease() + roster.allowance(now), now)) {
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

  /**
   * Returns the successor once it has been told to stand. The leader must then step down.
   *
   * @param commitLagNanos for how long the oldest entry that is not committed has waited
   */
  public @Nullable Progress advance(long commitLagNanos, long now) {
    commitLag = commitLagNanos;
    collapse.update(now);
    long reviewPeriod =
        health.lacksProcessor()
            ? timing.waking()
            : collapse.isCertain() ? timing.heartbeat() : timing.hello();
    if (attempt == null && now - reviewedAt >= reviewPeriod) {
      reviewedAt = now;
      review(now);
    }
    if (attempt == null) {
      return null;
    }
    Progress successor = attempt.successor();
    if (pausesWrites(now) && log.committed().equals(log.last()) && successor.hasAll()) {
      long term = state.term();
      boolean pinned = attempt.pinned() && !health.stopping();
      var handover = new Handover(state.origin(), successor.boot(), term, pinned);
      host.send(successor.name(), handover);
      return successor;
    }
    if (log.committed().seqno() + successor.durable() != progress) {
      progress = log.committed().seqno() + successor.durable();
      progressedAt = now;
    }
    if (now - roster.allowance(now)
        >= Math.min(attempt.deadline(), progressedAt + timing.settle())) {
      host.note("goes on leading: " + successor.name() + " did not catch up");
      attempt = null;
      stayUntil = Math.max(stayUntil, now + timing.probation());
      excusedUntil = now + timing.settle();
      pausesExcusedUntil = excusedUntil;
      reviewedAt = now;
    }
    return null;
  }

  private boolean hasRequest(long now) {
    return requested != null && now < requestedUntil;
  }

  private boolean beginRequested(long now) {
    if (requested == null || now >= requestedUntil || !isWorthAPause(requested, now)) {
      return false;
    }
    // The successor may need the vote of a member that has just started, and it comes within a
    // lease.
    if (followers.all().stream()
        .anyMatch(f -> f.isVoter() && f.justStarted() && f.heardWithin(timing.lease(), now))) {
      return false;
    }
    begin(requested, Cause.OPERATOR, "an operator asked", now);
    return true;
  }

  /** If commits themselves are late, nobody can catch up until the writes pause. */
  private boolean isWorthAPause(Progress successor, long now) {
    boolean late = commitLag > timing.lease() / 2 || roster.allowance(now) > 0;
    return successor.couldLead(now) || (late && successor.couldLeadAfterBacklog(now));
  }

  private boolean beginIfSlow(long now) {
    boolean isPaused = Health.PROCESSOR.equals(slowPart);
    if (slowPart == null || now < (isPaused ? pausesExcusedUntil : excusedUntil)) {
      return false;
    }
    // A member is slow only beside quicker ones. If most are short of time, so would the next be.
    if (isPaused
        && 2 * followers.all().stream().filter(Progress::isSlow).count() > followers.all().size()) {
      return false;
    }
    // Every engine takes the same writes. If two fall behind, the cause is the load, and a follower
    // that keeps up would no longer do so with a leader's work on top.
    if (slowPart.equals(Health.ENGINE) && followers.all().stream().anyMatch(Progress::isSlow)) {
      return false;
    }
    followers.all().stream()
        .filter(follower -> !follower.isSlow() && isWorthAPause(follower, now))
        .filter(follower -> follower.contact().distance(now) < Contact.FAR)
        .filter(follower -> !isPaused || isClearlySteadier(follower.contact(), now))
        .min(bestFirst(now))
        .ifPresent(best -> begin(best, Cause.SLOW, "its own " + slowPart + " is slow", now));
    return attempt != null;
  }

  /**
   * Where every host withholds time, some member is always having a better moment. So it must have
   * been paused far less for some seconds, and less still if it is farther from a majority.
   */
  private boolean isClearlySteadier(Contact other, long now) {
    double farther = (double) (other.distance(now) - roster.distance(now)) / timing.lease();
    return health.lastingPausedShare()
        > STEADIER_TIMES * other.pausedShare() + Math.max(0, farther);
  }

  /**
   * Entries that reach no follower in time, not even a neighbour, are held up at the leader. A
   * backlog that it inherited is no evidence of that.
   */
  private boolean linkIsSlow(long now) {
    return commitLag > timing.patience()
        && log.committed().term() == state.term()
        && followers.all().stream()
            .allMatch(follower -> follower.receiveLag(now) > timing.patience());
  }

  private void review(long now) {
    if (!linkIsSlow(now)) {
      linkKeptUpAt = now;
    }
    boolean blamesLink = collapse.isCertain() || now - linkKeptUpAt >= timing.patience();
    slowPart = blamesLink ? "link" : health.slowPart();
    if (beginRequested(now) || beginIfSlow(now)) {
      return;
    }
    if (!preference.equals(host.leadPreference())) {
      preference = host.leadPreference();
      stayUntil = now; // The operator's later wish outranks an earlier transfer.
    }
    String mustGo = reasonToGo();
    Progress best =
        followers.all().stream()
            .filter(follower -> follower.couldLead(now))
            .filter(follower -> mustGo != null || follower.contact().steady(now))
            .min(bestFirst(now))
            .orElse(null);
    if (best != null && mustGo != null) {
      begin(best, Cause.OTHER, mustGo, now);
    } else if (best == null || now < stayUntil || hasRequest(now) || !isBetterPlaced(best, now)) {
      wellPlacedAt = now;
    } else if (now - wellPlacedAt >= timing.settle()) {
      if (rankOf(best, now) < ownRank()) {
        begin(best, Cause.OTHER, "the operator prefers it", now);
      } else if (best.contact().neighbour()) {
        begin(best, Cause.SLOW, "its own machine keeps it from running more often", now);
      } else {
        begin(best, Cause.DISTANCE, "that is nearer to a majority", now);
      }
    }
  }

  private @Nullable String reasonToGo() {
    if (health.stopping()) {
      return "it is stopping";
    }
    return health.holdsUpWrites() ? "its storage has stalled" : null;
  }

  private Comparator<Progress> bestFirst(long now) {
    return Comparator.<Progress>comparingInt(follower -> rankOf(follower, now))
        .thenComparingLong(follower -> follower.contact().distance(now));
  }

  /** No preference draws the lead to a member that is slow, or was passed over for that. */
  private int rankOf(Progress follower, long now) {
    boolean isUnfit = follower.isSlow() || follower.contact().distance(now) >= Contact.FAR;
    return isUnfit && !preference.equals(LeadPreference.NONE)
        ? Integer.MAX_VALUE
        : preference.rankOf(follower.name());
  }

  private int ownRank() {
    return preference.rankOf(state.origin().member());
  }

  private boolean isBetterPlaced(Progress follower, long now) {
    int rank = rankOf(follower, now);
    if (rank != ownRank()) {
      return rank < ownRank();
    }
    Contact other = follower.contact();
    // If a neighbour seems nearer, that is only this member's own load.
    return other.neighbour()
        ? health.pausedShare() > SHAKY && !follower.isSlow() && isClearlySteadier(other, now)
        : other.pausedShare() < Math.max(SHAKY, health.pausedShare())
            && isClearlyNearer(other, now);
  }

  private boolean isClearlyNearer(Contact other, long now) {
    long own = roster.distance(now);
    return own - other.distance(now) >= Math.max(LEAST_GAIN_NANOS, own * 3 / 20);
  }

  private void begin(Progress successor, Cause cause, String reason, long now) {
    host.note("hands over to " + successor.name() + ": " + reason);
    if (cause == Cause.SLOW) {
      roster.withdraw(now); // Already now, so that the successor never takes it for a relay.
    } else if (cause == Cause.DISTANCE) {
      roster.keepDistance(now);
    }
    boolean drains =
        (cause == Cause.OPERATOR || cause == Cause.SLOW) && commitLag > timing.lease() / 2;
    attempt =
        new Attempt(
            successor, cause, reason, now + (drains ? timing.commitLag() : timing.patience()));
    begunAt = now;
    progressedAt = now;
  }
}
