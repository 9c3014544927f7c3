package io.tidemark.consensus.election;

import io.tidemark.consensus.contact.Contact;
import io.tidemark.consensus.contact.Health;
import io.tidemark.consensus.contact.Roster;
import io.tidemark.consensus.host.Timing;
import io.tidemark.consensus.replication.Followers;
import io.tidemark.consensus.replication.Progress;

/**
 * A leader's estimate of how much less banks would wait under each other member.
 *
 * <p>Under any leader they wait for its distance from a majority. Under this one they also wait for
 * whatever holds it up. But a move saves none of that if the cause would follow the lead, as a load
 * does, or would pass by itself, as a host's bad moment does. The figures are in
 * journal/one-estimate-of-the-wait.md.
 */
final class ExpectedWaits {
  /** A delay lasts for seconds and a distance for minutes, so a distance counts so many times. */
  private static final int DISTANCE_WEIGHT = 10;

  /** A host that pauses its process for no more than this share of the time has no bad spells. */
  private static final double CALM_SHARE = 0.12;

  /** The share that a spell of three seconds leaves. */
  private static final double ROUGH_SHARE = 0.4;

  /**
   * A leader that is paused for a tenth of the time adds about 20 ms to each wait, since its host
   * then holds up its packets too, and most of its pauses are too short to count.
   */
  private static final double NANOS_PER_SHARE = 200e6;

  private final Timing timing;
  private final Roster roster;
  private final Health health;
  private final Followers followers;

  ExpectedWaits(Timing timing, Roster roster, Health health, Followers followers) {
    this.timing = timing;
    this.roster = roster;
    this.health = health;
    this.followers = followers;
  }

  /** By how much another member is nearer to a majority, which is negative if it is farther. */
  long nearerBy(Progress other, long now) {
    return roster.distance(now) - roster.distanceOf(other.contact(), now);
  }

  /**
   * How much less banks would wait under it for pauses that go on and on. It must have been the
   * steadier one even in its worst spell, so hosts that all stall by turns gain nothing.
   */
  long steadierBy(Progress other, long now) {
    double own = health.pausedShare();
    double gain = Math.max(0, own - other.contact().worstShare(now));
    return delayAt(gain - Math.max(0, other.contact().pausedShare() - own));
  }

  /** What a member would cost as the leader, by which to rank several. */
  static long costOf(Progress member, long now) {
    return member.contact().distance(now) + delayAt(member.contact().worstShare(now));
  }

  private static long delayAt(double pausedShare) {
    return (long) (pausedShare * NANOS_PER_SHARE);
  }

  /** Whether a move to it would end enough of this leader's delay to make up for its distance. */
  boolean isCuredBy(Progress other, long linkDelay, long now) {
    long cured = Math.max(linkDelay, curableDelay(other.contact(), now));
    long itsOwn = other.isSlow() ? timing.diskStall() : 0;
    return cured > itsOwn && cured - itsOwn + DISTANCE_WEIGHT * nearerBy(other, now) > 0;
  }

  private long curableDelay(Contact other, long now) {
    long delay = health.delayNanos() - timing.movePrice();
    if (delay <= 0 || followsTheLead()) {
      return 0;
    }
    return Health.PROCESSOR.equals(health.slowPart())
        ? Math.max(0, delay - passingDelay(other, now))
        : delay;
  }

  /**
   * If most followers are slow too, any leader would wait for them. And every engine takes the same
   * writes, so one more that is behind shows that the cause is the load.
   */
  private boolean followsTheLead() {
    long slow = followers.all().stream().filter(Progress::isSlow).count();
    return Health.ENGINE.equals(health.slowPart()) ? slow > 0 : 2 * slow > followers.all().size();
  }

  /**
   * What the hosts have lately done to most members, they may do to the next leader, and then stop.
   * So twice the time that those lost in their worst spells is no reason to move.
   */
  private long passingDelay(Contact other, long now) {
    double[] worst =
        followers.all().stream().mapToDouble(f -> f.contact().worstShare(now)).sorted().toArray();
    double share = Math.max(worst[worst.length / 2], other.pausedShare());
    if (followers.all().stream().anyMatch(f -> isOutOfTheRunning(f.contact(), now))) {
      share = Math.max(share, ROUGH_SHARE);
    }
    return (long) (2 * timing.pauseMemory() * Math.max(0, share - CALM_SHARE));
  }

  /** Such a member, like a predecessor that left for its pauses, makes this one no lone case. */
  private static boolean isOutOfTheRunning(Contact other, long now) {
    return other.reachable(now)
        && other.distance(now) >= Contact.FAR
        && other.worstShare(now) > CALM_SHARE;
  }
}
