package io.tidemark.consensus.rejoin;

import static io.tidemark.consensus.host.Timing.NEVER;

import io.tidemark.consensus.host.Timing;
import io.tidemark.consensus.message.Message.Origin;
import io.tidemark.consensus.message.Message.Report;
import io.tidemark.consensus.message.Message.Sighting;
import io.tidemark.log.Membership;
import io.tidemark.log.NodeId;
import io.tidemark.log.WitnessState.PeerNote;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Notices that time has passed which this machine did not live through, as when it is resumed from
 * a snapshot. Its member may have made promises in that time.
 *
 * <p>All that the machine holds is part of the snapshot, but its peers' monotonic clocks are not. A
 * peer whose clock has run on by much more than this one's is <em>ahead</em>, and this member makes
 * no majority with it. The fault may be the peer's, so a majority whose clocks have kept step with
 * this one ends the doubt. Otherwise the machine counts as rebooted.
 *
 * <p>A pause of a process, a delayed message and a step of a wall clock move no monotonic clock,
 * and so cause no doubt.
 */
public final class LostTime {
  /**
   * A boot's clock showed {@code theirs} no earlier than this one's showed {@code askedAt}.
   *
   * @param since from when on the two have been compared
   */
  private record Reading(long boot, long theirs, long askedAt, long since) {}

  private final NodeId self;
  private final Timing timing;
  private final Map<NodeId, Reading> readings = new HashMap<>();
  private final Set<NodeId> ahead = new HashSet<>();
  private final Set<NodeId> inStep = new HashSet<>();

  // The time was lost between these two, if any peer is ahead.
  private long soundAt;
  private long doubtedAt;

  public LostTime(NodeId self, Timing timing) {
    this.self = self;
    this.timing = timing;
  }

  /** Takes up what an earlier process of this boot left with the witness. */
  public void recall(NodeId peer, PeerNote note) {
    if (note.askedAt() != NEVER) {
      readings.put(peer, new Reading(note.boot(), note.clock(), note.askedAt(), NEVER));
    }
  }

  /** What the witness should keep of a peer. */
  public PeerNote noteOf(Sighting peer) {
    Reading reading = readingOf(peer.node(), peer.boot());
    return reading == null
        ? new PeerNote(peer.boot(), peer.held(), NEVER, NEVER)
        : new PeerNote(peer.boot(), peer.held(), reading.theirs(), reading.askedAt());
  }

  /** Whether this reading of a peer's clock, or an earlier one, shows it to be ahead. */
  public boolean isAhead(Origin peer, long theirs, long now) {
    Reading last = readingOf(peer.node(), peer.boot());
    if (last != null
        && Timing.discount(theirs - last.theirs()) > now - last.askedAt() + timing.patience()) {
      if (ahead.isEmpty()) {
        soundAt = last.askedAt();
        doubtedAt = now;
        inStep.clear();
        inStep.add(self);
      }
      ahead.add(peer.node());
    }
    return ahead.contains(peer.node());
  }

  /** Takes an answer to a hello of this boot. */
  public void compare(Report report, long now) {
    Origin peer = report.from();
    if (isAhead(peer, report.answeredAt(), now)) {
      return;
    }
    Reading last = readingOf(peer.node(), peer.boot());
    long since = last == null ? report.stamp() : last.since();
    if (!ahead.isEmpty() && since <= soundAt && report.stamp() >= doubtedAt) {
      inStep.add(peer.node());
    }
    // A late answer would hide as much lost time as it took.
    if (last == null || now - report.stamp() <= timing.lease()) {
      readings.put(
          peer.node(), new Reading(peer.boot(), report.answeredAt(), report.stamp(), since));
    }
  }

  /** Ends a doubt that can be decided, and returns whether that was against this machine. */
  public boolean isProved(Membership members, long now) {
    if (ahead.isEmpty()) {
      return false;
    }
    if (inStep.stream().filter(members::isVoter).count() >= members.quorum()) {
      readings.keySet().removeAll(ahead);
      ahead.clear();
      return false;
    }
    long mayVouch = members.voters().stream().filter(voter -> !ahead.contains(voter)).count();
    if (mayVouch >= members.quorum() && now - doubtedAt < timing.patience()) {
      return false;
    }
    readings.clear();
    ahead.clear();
    return true;
  }

  private @Nullable Reading readingOf(NodeId peer, long boot) {
    Reading reading = readings.get(peer);
    return reading != null && reading.boot() == boot ? reading : null;
  }
}
