package io.tidemark.consensus;

import static io.tidemark.consensus.Timing.NEVER;

import io.tidemark.consensus.message.Message.Poll;
import io.tidemark.consensus.message.Message.VoteGranted;
import io.tidemark.consensus.message.Message.VoteRequest;
import io.tidemark.log.Membership;
import io.tidemark.log.NodeId;
import java.util.HashSet;
import java.util.Set;

/**
 * Runs one poll. An election follows only a successful pre-vote, so a member that is cut off or
 * flapping never raises its term, and deposes nobody when it returns.
 */
final class Candidate implements Role {
  private final Timing timing;
  private final HardState state;
  private final Roster roster;
  private final Host host;
  private final Transitions next;
  private final Membership voters;
  private final VoteRequest request;
  private final boolean pinned;
  private final long deadline;
  private final Set<NodeId> backers = new HashSet<>();
  private long askedAt = NEVER;

  Candidate(
      Settings settings,
      HardState state,
      ReplicatedLog log,
      Roster roster,
      Host host,
      Transitions next,
      Poll poll,
      boolean pinned,
      long now) {
    timing = settings.timing();
    this.state = state;
    this.roster = roster;
    this.host = host;
    this.next = next;
    this.pinned = pinned;
    voters = log.membership();
    long term = state.term() + 1;
    if (poll != Poll.PRE_VOTE) {
      state.enter(term);
      state.voteFor(settings.self());
    }
    request = new VoteRequest(state.origin(), term, poll, log.last());
    deadline = now + timing.poll();
  }

  void onVote(VoteGranted vote) {
    if (vote.term() == request.term()
        && vote.poll() == request.poll()
        && voters.isVoter(vote.from().node())) {
      backers.add(vote.from().node());
    }
  }

  @Override
  public Role advance(long now) {
    if (now >= deadline) {
      return next.unattached(now + roster.turn(now));
    }
    if (!state.voteIsDurable()) {
      return this;
    }
    if (backers.size() + 1 >= voters.quorum()) {
      return request.poll() == Poll.PRE_VOTE
          ? next.candidate(Poll.ELECTION, false, now)
          : next.leader(pinned, now);
    }
    // Asking again covers both a lost message and a voter whose promise had not quite run out.
    if (now - askedAt >= timing.heartbeat() / 2) {
      askedAt = now;
      for (Contact other : roster.otherVoters()) {
        if (!backers.contains(other.node())) {
          host.send(other.name(), request);
        }
      }
    }
    return this;
  }

  @Override
  public String name() {
    return "candidate";
  }

  @Override
  public String waitingFor(long now) {
    return roster.obstacle(now);
  }
}
