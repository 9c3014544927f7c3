package io.tidemark.consensus.role;

import static io.tidemark.consensus.host.Timing.NEVER;

import io.tidemark.api.TxId;
import io.tidemark.consensus.contact.Contact;
import io.tidemark.consensus.contact.Roster;
import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.consensus.host.Host;
import io.tidemark.consensus.host.Timing;
import io.tidemark.consensus.message.Message.Poll;
import io.tidemark.consensus.message.Message.VoteGranted;
import io.tidemark.consensus.message.Message.VoteRequest;
import io.tidemark.consensus.state.HardState;
import io.tidemark.consensus.state.ReplicatedLog;
import io.tidemark.log.Membership;
import io.tidemark.log.NodeId;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;

/**
 * Runs one poll. An election follows only a successful pre-vote, so a member that is cut off or
 * flapping never raises its term, and deposes nobody when it returns. Nor does one whose voters are
 * still syncing their votes, as they grant no pre-vote meanwhile; see {@link #hasWon}.
 */
final class Candidate implements RaftRole {
  private final Timing timing;
  private final HardState state;
  private final Roster roster;
  private final Host host;
  private final Transitions next;
  private final Membership voters;
  private final long term;
  private final Poll poll;
  private final TxId last;
  private final boolean pinned;
  private final Map<NodeId, VoteGranted> backers = new HashMap<>();
  private long deadline;
  private long askedAt = NEVER;

  Candidate(
      ConsensusSettings settings,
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
    this.poll = poll;
    term = state.term() + 1;
    if (poll != Poll.PRE_VOTE) {
      state.enter(term);
      state.voteFor(settings.self());
    }
    last = log.last();
    deadline = now + timing.poll();
  }

  void onVote(VoteGranted vote) {
    if (vote.term() == term && vote.poll() == poll && voters.isVoter(vote.from().node())) {
      backers.put(vote.from().node(), vote);
    }
  }

  /** Votes count for as long as the term lasts, also after this role has timed out. */
  boolean hasWon() {
    // One voter may know that another has been superseded.
    backers.values().removeIf(vote -> state.boots().isSuperseded(vote.from()));
    return backers.size() + 1 >= voters.quorum() && state.voteIsDurable();
  }

  long term() {
    return term;
  }

  RaftRole win(long now) {
    if (poll != Poll.PRE_VOTE) {
      return next.leader(pinned, now);
    }
    if (state.isCold() || backers.values().stream().anyMatch(VoteGranted::cold)) {
      state.passTermsBefore(medianDate(now));
    }
    return next.candidate(Poll.ELECTION, false, now);
  }

  /**
   * Of all voters in reach, so that no one wrong clock decides. Between two it takes the later: a
   * slow clock could bring a term back now, while a fast one only uses up those of the future.
   */
  private Instant medianDate(long now) {
    var dates = new HashMap<NodeId, Instant>();
    for (Contact voter : roster.otherVoters()) {
      voter.date(now).ifPresent(date -> dates.put(voter.node(), date));
    }
    backers.forEach((node, vote) -> dates.put(node, vote.date()));
    dates.put(state.origin().node(), host.date());
    return dates.values().stream().sorted().toList().get(dates.size() / 2);
  }

  @Override
  public RaftRole advance(long now) {
    if (poll != Poll.PRE_VOTE && askedAt == NEVER) {
      deadline = now + timing.poll(); // Its own vote's syncs take nothing from the voters' time.
    }
    if (now >= deadline + roster.allowance(now)) {
      return next.unattached(now + roster.turn(now));
    }
    if (!state.voteIsDurable()) {
      return this;
    }
    if (hasWon()) {
      return win(now);
    }
    // Asking again covers both a lost message and a voter whose promise had not quite run out.
    if (now - askedAt >= timing.heartbeat() / 2) {
      askedAt = now;
      var request =
          new VoteRequest(
              state.origin(), term, poll, last, now, state.sightings(), state.floors().proofs());
      for (Contact other : roster.otherVoters()) {
        if (!backers.containsKey(other.node())) {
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
