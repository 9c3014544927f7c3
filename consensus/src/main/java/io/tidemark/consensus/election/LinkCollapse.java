package io.tidemark.consensus.election;

import io.tidemark.consensus.host.Timing;
import io.tidemark.consensus.replication.Followers;
import io.tidemark.consensus.replication.Progress;
import java.util.List;

/**
 * Notices within a fraction of a second that a leader's own link has lost most of its bandwidth.
 *
 * <p>Haste matters, because a hand-over must first get every entry through that link. On a tenth of
 * the bandwidth, each second of doubt costs up to ten.
 *
 * <p>There are two signs, and neither is enough alone. The first shows that a queue stands at the
 * leader: heartbeats overtake entries on the way to every follower, or the proposals of even its
 * neighbours queue. The second shows that the cause is no new load, which would only follow the
 * lead: the neighbours receive under half as much as they did. A smaller fall must last longer. So
 * must a link on which nothing arrives in time, whatever its rate. A leader that has no neighbour
 * goes by all of its followers.
 */
final class LinkCollapse {
  private final Timing timing;
  private final Followers followers;
  private long updatedAt;
  private long arrivedBytes;

  // What the neighbours receive, in bytes a nanosecond, over a short time and over a long one.
  private double recentRate;
  private double usualRate;

  /** For how much longer a follower has kept up than none has. */
  private long clearNanos;

  private long doubtedAt;
  private boolean suspected;

  // For how long a queue has stood of late, with the rate below a half and below four fifths.
  private long halvedNanos;
  private long narrowedNanos;

  LinkCollapse(Timing timing, Followers followers, long now) {
    this.timing = timing;
    this.followers = followers;
    updatedAt = now;
  }

  void update(long now) {
    long elapsed = now - updatedAt;
    if (elapsed < timing.waking()) {
      return;
    }
    long arrived = 0;
    List<Progress> nearest = nearestOf(followers.all());
    for (Progress follower : nearest) {
      arrived += follower.arrivedBytes();
    }
    double rate = (double) Math.max(0, arrived - arrivedBytes) / elapsed;
    recentRate += Math.min(1, (double) elapsed / timing.slow()) * (rate - recentRate);
    long memory = recentRate > usualRate ? timing.patience() : timing.backlog();
    usualRate += Math.min(1, (double) elapsed / memory) * (recentRate - usualRate);
    // A load that fills the links between regions looks much like this. If those of a leader with
    // no neighbour have mostly been full, they were so for its predecessor too.
    boolean isClear = nearest.stream().anyMatch(each -> each.keepsUp(timing.lease(), now));
    clearNanos =
        Math.clamp(
            clearNanos + (isClear ? elapsed : -elapsed),
            -timing.withdrawal(),
            timing.commitStall());
    boolean canTell =
        clearNanos > 0 || nearest.stream().anyMatch(each -> each.contact().neighbour());
    boolean halved = canTell && 2 * recentRate < usualRate;
    // News from a far follower is a round trip old, so a pause does not wait for all of it.
    suspected = halved && queuesAtTheLeader(timing.slow(), 0, now);
    boolean queues = queuesAtTheLeader(timing.lease() / 4, timing.lease() / 4, now);
    halvedNanos = lasted(halvedNanos, queues && halved, elapsed, timing.lease());
    boolean narrowed = (queues && 5 * recentRate < 4 * usualRate) || nothingArrivesInTime(now);
    narrowedNanos = lasted(narrowedNanos, canTell && narrowed, elapsed, timing.patience());
    doubtedAt = isCertain() ? doubtedAt : now;
    arrivedBytes = arrived;
    updatedAt = now;
  }

  /** A pause may clear the queue for a moment, so the time fades and does not start again. */
  private long lasted(long nanos, boolean holds, long elapsed, long most) {
    long change = holds ? Math.min(elapsed, timing.heartbeat()) : -elapsed / 4;
    return Math.clamp(nanos + change, 0, most);
  }

  private boolean nothingArrivesInTime(long now) {
    return followers.all().stream().noneMatch(each -> each.getsEntriesPromptly(now))
        && followers.areAwaitingEntries(timing.quorumTimeout(), now);
  }

  private static List<Progress> nearestOf(List<Progress> all) {
    List<Progress> neighbours = all.stream().filter(each -> each.contact().neighbour()).toList();
    return neighbours.isEmpty() ? all : neighbours;
  }

  private boolean queuesAtTheLeader(long nearNanos, long farNanos, long now) {
    List<Progress> heard =
        followers.all().stream().filter(each -> each.heardWithin(timing.lease(), now)).toList();
    List<Progress> neighbours =
        nearestOf(followers.all()).stream().filter(heard::contains).toList();
    boolean outward =
        heard.stream().allMatch(each -> each.overtakenByNanos() > farNanos)
            && neighbours.stream().allMatch(each -> each.overtakenByNanos() > nearNanos);
    // A far follower may have no clients, and one neighbour alone may have a narrow link itself.
    boolean inward =
        neighbours.stream().allMatch(Progress::proposalsQueue)
            && heard.stream().filter(Progress::proposalsQueue).count() > 1;
    return !neighbours.isEmpty() && (outward || inward);
  }

  /** Whether writes should pause, which costs little even if the link is only stalled. */
  boolean isSuspected() {
    return suspected;
  }

  /** About how much longer banks wait because of it. It grows for as long as it lasts. */
  long delayNanos(long now) {
    return isCertain() ? timing.patience() + now - doubtedAt : 0;
  }

  /** Whether it has lasted for longer than one retransmission by TCP can explain. */
  boolean isCertain() {
    return halvedNanos > timing.poll() || narrowedNanos > 2 * timing.lease();
  }
}
