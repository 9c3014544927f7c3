package io.tidemark.consensus.replication;

import static io.tidemark.consensus.host.Timing.NEVER;

import io.tidemark.api.Check;
import io.tidemark.consensus.contact.Contact;
import io.tidemark.consensus.contact.Drift;
import io.tidemark.consensus.contact.LagTimer;
import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.consensus.host.Timing;
import io.tidemark.consensus.message.Message.Ack;
import io.tidemark.consensus.message.Message.Grant;
import io.tidemark.consensus.state.ReplicatedLog;
import io.tidemark.log.Membership.Suffrage;
import io.tidemark.log.NodeId;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What one follower has told this leader. All of it belongs to one boot, and goes with that. */
public final class Progress {
  /** A member that falls this far behind has been away from heavy traffic, and so is cold. */
  private static final long COLD_VERSIONS = 20_000;

  /** How many leases it then takes for clients to return to it, and for their work to warm it. */
  private static final int WARMING_LEASES = 8;

  /** No link is taken to be slower than this: 4 Mbit/s. */
  private static final long SLOW_NANOS_PER_BYTE = 2000;

  private final Contact contact;
  private final ReplicatedLog log;
  private final Inflights inflights;
  private final CatchUpLimit catchUp;
  private final UnsentEntries unsent;
  private final FallbackRoute fallback;
  private final Timing timing;
  private final LagTimer lag;
  private final LagTimer applyLag;
  private final LagTimer receiveLag;
  private final LagTimer deliveryLag;
  private final LagTimer syncLag;
  private final LagTimer watermarkLag;

  private Drift drift;
  private Suffrage suffrage = Suffrage.NONVOTER;
  private @Nullable Ack latest;

  private long heardAt = NEVER;
  private long coldAt = NEVER;
  private long slowAt = NEVER;
  private long durable;
  private long bootEntry;
  private long anchorTerm;
  private boolean decisive = true;

  /** Starts from the guess that the follower holds exactly what the new leader does. */
  Progress(Contact contact, ConsensusSettings settings, long term, ReplicatedLog log, long now) {
    this.contact = contact;
    this.log = log;
    timing = settings.timing();
    applyLag = new LagTimer(timing.heartbeat());
    lag = new LagTimer(timing.heartbeat());
    receiveLag = new LagTimer(timing.heartbeat());
    deliveryLag = new LagTimer(timing.heartbeat());
    syncLag = new LagTimer(timing.heartbeat());
    watermarkLag = new LagTimer(timing.heartbeat());
    inflights = new Inflights(contact.name(), log.last().seqno(), settings, now);
    catchUp = new CatchUpLimit(settings, timing);
    unsent = new UnsentEntries(settings.messageBytes());
    fallback = new FallbackRoute(timing);
    drift = new Drift(timing);
    anchorTerm = term - 1;
  }

  /** Takes an acknowledgement of this term, unless a later one has overtaken it. */
  public boolean accept(Ack ack, long now) {
    if (latest != null) {
      // Boot IDs have no order, so it is the leader's own rounds that tell which boot is the later.
      boolean sameBoot = ack.from().boot() == boot();
      boolean later =
          ack.round() > latest.round()
              || (sameBoot && ack.round() == latest.round() && ack.stamp() >= latest.stamp());
      if (!later) {
        return false;
      }
      if (!sameBoot) {
        durable = 0;
        bootEntry = 0;
        inflights.forget();
      }
    }
    drift = contact.driftOf(ack.from().boot());
    if (ack.round() > round()) {
      contact.measure(now - ack.round());
      drift.measure(ack.round(), ack.stamp(), now);
    }
    latest = ack;
    heardAt = now;
    slowAt = ack.slow() ? now : slowAt;
    if (ack.aligned()) {
      Check.that(log.contains(ack.last()), "an aligned log is a prefix", ack, log.last());

      durable = Math.max(durable, ack.durable());
      if (log.committed().seqno() - ack.applied() > COLD_VERSIONS && !hasCaughtUp(now)) {
        coldAt = now;
      }
      lag.update(durable, log.last().seqno(), now);
      applyLag.update(ack.applied(), log.last().seqno(), now);
      receiveLag.update(ack.last().seqno(), log.last().seqno(), now);
      deliveryLag.update(ack.last().seqno(), inflights.furthestSent(), now);
      syncLag.update(durable, ack.last().seqno(), now);
      watermarkLag.update(ack.applied(), log.committed().seqno(), now);
    } else {
      anchorTerm = ack.last().term();
    }
    return true;
  }

  /** The part of a heartbeat that is for this boot, given when the leader's lease ends. */
  @Nullable Grant grant(long leaseUntil) {
    if (latest == null) {
      return null;
    }
    // The follower took its stamp before heardAt, so counting from there errs on the short side.
    long leaseNanos = drift.grantOf(Math.max(0, leaseUntil - heardAt));
    Optional<Long> hash = log.hashAt(durable);
    return new Grant(
        boot(),
        bootEntry,
        latest.stamp(),
        leaseNanos,
        hash.isPresent() ? durable : 0,
        hash.orElse(0L),
        decisive);
  }

  public String name() {
    return contact.name();
  }

  public NodeId node() {
    return contact.node();
  }

  public Suffrage suffrage() {
    return suffrage;
  }

  void setSuffrage(Suffrage listed) {
    suffrage = listed;
  }

  /** Whether commits are likely to be waiting for its acknowledgements. */
  boolean isDecisive() {
    return decisive;
  }

  void setDecisive(boolean waitedFor) {
    decisive = waitedFor;
  }

  public boolean isVoter() {
    return suffrage.votes();
  }

  public Contact contact() {
    return contact;
  }

  Inflights inflights() {
    return inflights;
  }

  FallbackRoute fallback() {
    return fallback;
  }

  UnsentEntries unsent() {
    return unsent;
  }

  CatchUpLimit catchUp() {
    return catchUp;
  }

  public long boot() {
    return latest == null ? 0 : latest.from().boot();
  }

  public boolean confirmed() {
    return latest != null && latest.confirmed();
  }

  /** The latest round that it has acknowledged. */
  long round() {
    return latest == null ? NEVER : latest.round();
  }

  /** Until when that keeps it from voting, on the leader's clock. */
  long backsUntil() {
    return latest == null ? NEVER : latest.round() + drift.backing();
  }

  /** How much of the leader's log is on its disk. */
  public long durable() {
    return durable;
  }

  /** The term that its log is thought to end in. */
  public long anchorTerm() {
    return anchorTerm;
  }

  public boolean awaitsBootEntry() {
    return latest != null && !latest.confirmed() && bootEntry == 0;
  }

  public void admitAt(long seqno) {
    bootEntry = seqno;
  }

  public boolean heardWithin(long nanos, long now) {
    return now - heardAt < nanos;
  }

  /** Whether it is confirmed, and with a disk at most {@code nanos} behind. */
  public boolean keepsUp(long nanos, long now) {
    return confirmed() && lag.behindFor(now) < nanos;
  }

  public boolean stalled() {
    return latest != null && latest.stalled();
  }

  public boolean stopping() {
    return latest != null && latest.stopping();
  }

  /** Whether it has started so lately that it would neither stand for election nor vote. */
  public boolean justStarted() {
    return latest != null && latest.justStarted();
  }

  /** Whether its disk and its store both work, and are less than a lease behind. */
  public boolean hasCaughtUp(long now) {
    return keepsUp(timing.lease(), now) && applyLag.behindFor(now) < timing.lease() && !stalled();
  }

  /** Whether it would be worth pausing writes to hand over to it: it has caught up, and is warm. */
  public boolean couldLead(long now) {
    return isVoter()
        && !stopping()
        && !justStarted()
        && hasCaughtUp(now)
        && now - coldAt >= WARMING_LEASES * timing.lease();
  }

  /** Whether it could lead once the leader's backlog is gone, having little of its own. */
  public boolean couldLeadAfterBacklog(long now) {
    return isVoter()
        && confirmed()
        && !stopping()
        && !justStarted()
        && !stalled()
        && watermarkLag.behindFor(now) < timing.diskStall();
  }

  /** Whether it says that its disk, processor or storage engine is often slow. */
  public boolean isSlow() {
    return latest != null && latest.slow();
  }

  /** For how long the oldest entry that it has not received has been in the leader's log. */
  long receiveLag(long now) {
    return receiveLag.behindFor(now);
  }

  public boolean wasSlowWithin(long nanos, long now) {
    return now - slowAt < nanos;
  }

  /**
   * Whether it answers and its disk keeps up, but an entry has failed to reach it for this long,
   * and for as long again as its size takes on a slow link.
   */
  boolean hasAwaitedEntriesFor(long nanos, long now) {
    Inflights.Flight awaited = inflights.oldest();
    return awaited != null
        && confirmed()
        && !stalled()
        && now - inflights.round() < timing.quorumTimeout()
        && syncLag.behindFor(now) < timing.lease()
        && deliveryLag.behindFor(now) > nanos + SLOW_NANOS_PER_BYTE * awaited.bytes;
  }

  /** Whether it answers, and nothing that was sent to it has been on its way for a lease. */
  public boolean getsEntriesPromptly(long now) {
    return deliveryLag.behindFor(now) < timing.lease();
  }

  /** How much earlier than the latest heartbeat that it has answered a missing entry was sent. */
  public long overtakenByNanos() {
    return inflights.overtakenByNanos();
  }

  /** Whether it says that its proposals queue on their way to this leader. */
  public boolean proposalsQueue() {
    return latest != null && latest.proposalsQueue();
  }

  /** The size of all entries that have reached it from this leader. */
  public long arrivedBytes() {
    return inflights.arrivedBytes();
  }

  /** Whether it has synced and applied the whole log. */
  public boolean hasAll() {
    long last = log.last().seqno();
    return latest != null && latest.confirmed() && durable == last && latest.applied() == last;
  }
}
