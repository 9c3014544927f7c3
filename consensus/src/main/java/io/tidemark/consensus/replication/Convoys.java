package io.tidemark.consensus.replication;

import io.tidemark.consensus.host.Timing;
import io.tidemark.consensus.pace.Pacer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps the lagging followers of a region in step, so that the log which they all lack is read once
 * and crosses the long link once. One that is a little ahead waits for the others, but a slow
 * neighbour can take only a bounded share of its time. See journal/a-region-returns.md.
 */
final class Convoys {
  /** A follower waits only for one that lacks at most a quarter more than itself. */
  private static final int LACKED_FOR_EACH_AWAITED = 4;

  /** The share of its time that a follower may stand idle, once it has done so for 5 s. */
  private static final double IDLE_SHARE = 0.25;

  /**
   * Followers that are at the same place, and share the next message.
   *
   * @param members empty if the follower must wait
   * @param through where the message must end at the latest, since a neighbour waits there
   */
  record Convoy(List<Progress> members, long through) {
    static final Convoy WAITING = new Convoy(List.of(), 0);
  }

  private final Timing timing;
  private final Followers followers;
  private final Paths paths;
  private final DiskReads reads;
  private final Map<String, Patience> patience = new HashMap<>();

  Convoys(Timing timing, Followers followers, Paths paths, DiskReads reads) {
    this.timing = timing;
    this.followers = followers;
    this.paths = paths;
    this.reads = reads;
  }

  /** Whether it is more than a moment behind, and takes the entries that it is sent. */
  boolean isCatchingUp(Progress follower, long now) {
    return follower.receiveLag(now) > timing.patience()
        && paths.answers(follower, now)
        && follower.inflights().sent() >= reads.baseFor(follower.name());
  }

  /** The convoy of a follower that is catching up and has room for a message. */
  Convoy of(Progress follower, long committed, long now) {
    long sent = follower.inflights().sent();
    long farthest = (committed - sent) / LACKED_FOR_EACH_AWAITED;
    var members = new ArrayList<Progress>();
    long through = Long.MAX_VALUE;
    boolean isAnyLate = false;
    for (Progress other : followers.all()) {
      if (other.contact().region().equals(follower.contact().region())
          && isCatchingUp(other, now)) {
        long theirs = other.inflights().sent();
        if (theirs > sent) {
          through = Math.min(through, theirs);
        } else if (theirs == sent && other.inflights().hasRoom()) {
          members.add(other);
        } else {
          isAnyLate |= sent - theirs <= farthest;
        }
      }
    }
    // The first member's reads serve them all.
    boolean waits =
        !members.getFirst().equals(follower)
            || (isAnyLate
                && patience
                    .computeIfAbsent(follower.name(), _ -> new Patience())
                    .lasts(follower.inflights(), now));
    return waits ? Convoy.WAITING : new Convoy(members, through);
  }

  /** How much longer one follower may stand idle for its neighbours. */
  private final class Patience {
    private final Pacer idleNanos =
        new Pacer(IDLE_SHARE * 1e9, timing.backlog(), Duration.ofNanos(timing.patience()));
    private long waitedAt = Timing.NEVER;

    /** Waiting costs nothing while much is still on its way, as it is when the link is full. */
    boolean lasts(Inflights inflights, long now) {
      boolean wasIdle = now - waitedAt < timing.heartbeat() && !inflights.isHalfFull();
      boolean lasts = idleNanos.delayNanos(wasIdle ? now - waitedAt : 0, now) == 0;
      waitedAt = lasts ? now : Timing.NEVER;
      return lasts;
    }
  }
}
