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
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a leader hands over, and to whom: at an operator's wish, when it is stopping or its
 * storage has stalled, or when {@link ExpectedWaits} says that banks would wait less.
 *
 * <p>It hands over only once every entry is committed. Followers that are cut off then keep a lease
 * on nothing that could turn Invalid, so the voters need not wait for the leases to run out. The
 * successor must have applied the log too, or clients would wait for that while it leads.
 */
public final class LeaderTransfer {
  /** A move for the sake of distance must gain this much. */
  private static final long LEAST_GAIN_NANOS = Duration.ofMillis(12).toNanos();

  /** How many leases an operator's choice has in which to catch up. */
  private static final int REQUEST_LEASES = 20;

  /** Why a hand-over was begun. */
  private enum Cause {
    OPERATOR,
    SLOW,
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
  private final ExpectedWaits waits;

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
  private long reviewedSeqno;
  private long writtenAt;

  /** A new leader's backlog, or that of a hand-over which failed, looks like a narrow link. */
  private long excusedUntil;

  private long retryAt;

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
    waits = new ExpectedWaits(timing, roster, health, followers);

    preference = host.leadPreference();
    stayUntil =
        pinned && !preference.drained().contains(state.origin().member())
            ? now + timing.pin()
            : now;
    wellPlacedAt = now;
    reviewedAt = now;
    writtenAt = now;
    retryAt = now;
    excusedUntil = now + timing.commitStall();
  }

  /** What makes this leader slow, such as "link" or "disk", or else null. */
  public @Nullable String slowPart() {
    return collapse.isCertain() ? "link" : health.slowPart();
  }

  public boolean suspectsOwnLink() {
    return collapse.isSuspected();
  }

  public boolean handingOver() {
    return attempt != null;
  }

  public boolean isLeavingAsSlow() {
    return attempt != null && attempt.cause() == Cause.SLOW;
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
    boolean isHeldUp = collapse.isCertain() || health.delayNanos() > timing.movePrice();
    long reviewPeriod = isHeldUp ? timing.waking() : timing.hello();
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
      retryAt = excusedUntil;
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

  private void review(long now) {
    if (log.last().seqno() != reviewedSeqno) {
      reviewedSeqno = log.last().seqno();
      writtenAt = now;
    }
    if (beginRequested(now)) {
      return;
    }
    if (!preference.equals(host.leadPreference())) {
      preference = host.leadPreference();
      stayUntil = now; // The operator's later wish outranks an earlier transfer.
    }
    String mustGo = reasonToGo();
    Progress cure =
        best(each -> each.contact().distance(now) < Contact.FAR && isWorthAPause(each, now), now);
    long linkDelay = now >= excusedUntil || commitLag == 0 ? collapse.delayNanos(now) : 0;
    Progress fit = mustGo == null ? null : best(follower -> follower.couldLead(now), now);
    Progress placed =
        best(follower -> follower.couldLead(now) && follower.contact().steady(now), now);
    if (cure != null && now >= retryAt && waits.isCuredBy(cure, linkDelay, now)) {
      begin(cure, Cause.SLOW, "its own " + slowPart() + " is slow", now);
    } else if (mustGo != null && fit != null) {
      begin(fit, Cause.OTHER, mustGo, now);
    } else if (placed == null
        || now < stayUntil
        || hasRequest(now)
        || !isBetterPlaced(placed, now)) {
      wellPlacedAt = now;
    } else if (rankOf(placed, now) < ownRank()) {
      if (now - wellPlacedAt >= timing.settle()) {
        begin(placed, Cause.OTHER, "the operator prefers it", now);
      }
    } else if (waits.steadierBy(placed, now) > Math.max(0, waits.nearerBy(placed, now))) {
      if (now - wellPlacedAt >= timing.pauseMemory()) {
        begin(placed, Cause.OTHER, "that is on a steadier machine", now);
      }
    } else if (now - wellPlacedAt >= (isIdle(now) ? timing.settle() : timing.probation())) {
      begin(placed, Cause.OTHER, "that is nearer to a majority", now);
    }
  }

  /**
   * A distance leaves out the banks that are far from the majority, so a small gain may be none. It
   * is taken only while the move costs nothing.
   */
  private boolean isBetterPlaced(Progress follower, long now) {
    int rank = rankOf(follower, now);
    if (rank != ownRank()) {
      return rank < ownRank();
    }
    long least = roster.distance(now) * (isIdle(now) ? 6 : 15) / 40;
    return !follower.wasSlowWithin(timing.withdrawal(), now)
        && waits.nearerBy(follower, now) + waits.steadierBy(follower, now)
            >= Math.max(LEAST_GAIN_NANOS, least);
  }

  private boolean isIdle(long now) {
    return now - writtenAt >= timing.patience();
  }

  private @Nullable String reasonToGo() {
    if (health.stopping()) {
      return "it is stopping";
    }
    return health.holdsUpWrites() ? "its storage has stalled" : null;
  }

  private @Nullable Progress best(Predicate<Progress> isWanted, long now) {
    return followers.all().stream()
        .filter(isWanted)
        .min(
            Comparator.<Progress>comparingInt(follower -> rankOf(follower, now))
                .thenComparing(Progress::isSlow)
                .thenComparingLong(follower -> ExpectedWaits.costOf(follower, now)))
        .orElse(null);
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

  private void begin(Progress successor, Cause cause, String reason, long now) {
    host.note("hands over to " + successor.name() + ": " + reason);
    if (cause == Cause.SLOW) {
      roster.withdraw(now); // Already now, so that the successor never takes it for a relay.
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
