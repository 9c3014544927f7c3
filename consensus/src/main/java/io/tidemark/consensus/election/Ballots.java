package io.tidemark.consensus.election;

import io.tidemark.consensus.host.Host;
import io.tidemark.consensus.message.Message.Poll;
import io.tidemark.consensus.message.Message.VoteGranted;
import io.tidemark.consensus.message.Message.VoteRequest;
import io.tidemark.consensus.state.Floors;
import io.tidemark.consensus.state.HardState;
import io.tidemark.consensus.state.ReplicatedLog;
import org.jspecify.annotations.Nullable;

/**
 * Decides on requests for a vote (Raft 5.2 and 5.4.1, with pre-vote and leases). It ignores this
 * log's list of members, which may be out of date: the candidate decides whose votes count.
 */
public final class Ballots {
  private final HardState state;
  private final ReplicatedLog log;
  private final Host host;

  // Granted, and to be answered once the vote is on disk.
  private @Nullable VoteRequest unanswered;

  public Ballots(HardState state, ReplicatedLog log, Host host) {
    this.state = state;
    this.log = log;
    this.host = host;
  }

  /**
   * Whether the request may have any effect, even on the term. A handover waives the promise made
   * to the old leader: with all of its entries committed, its lease protects nothing any more.
   */
  public boolean listensTo(VoteRequest request, long now) {
    return request.poll() == Poll.HANDOVER
        ? state.confirmed() && !state.justStarted(now)
        : state.mayVote(now);
  }

  /** Grants a request that it listens to, if the candidate's log may have every commit. */
  public boolean grant(VoteRequest request, long now) {
    Floors floors = state.floors();
    boolean isBehind = request.last().compareTo(log.last()) < 0;
    if (floors.isAbove(request.last())
        || (isBehind && !floors.isRefutedBy(request.last(), request.from().termHash()))) {
      return false;
    }
    if (request.poll() == Poll.PRE_VOTE) {
      // With a full or stalled disk it could not deliver the vote, and would only lure candidates
      // into raising their terms, again and again.
      if (state.voteIsDurable()) {
        answer(request, now);
      }
      return state.voteIsDurable();
    }
    if (!state.voteFor(request.from().node())) {
      return false;
    }
    unanswered = request;
    return true;
  }

  public void advance(long now) {
    if (unanswered != null && state.voteIsDurable()) {
      if (unanswered.term() == state.term() && state.confirmed()) {
        answer(unanswered, now);
      }
      unanswered = null;
    }
  }

  private void answer(VoteRequest request, long now) {
    var vote =
        new VoteGranted(
            state.origin(),
            request.from().boot(),
            request.term(),
            request.poll(),
            now,
            state.isCold(),
            host.date(),
            state.sightings(),
            state.floors().proofs());
    host.send(request.from().member(), vote);
  }
}
