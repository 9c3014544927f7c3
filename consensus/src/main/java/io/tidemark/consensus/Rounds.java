package io.tidemark.consensus;

import static io.tidemark.consensus.Consensus.NEVER;

import io.tidemark.consensus.message.Message.Heartbeat;

/**
 * A leader's heartbeats. A round is named by the time at which it was sent. Once a majority has
 * acknowledged it, no later leader existed at that time, which confirms the reads that came before;
 * and none can be elected for one lease from then, because that majority has promised not to vote.
 */
final class Rounds {
  private final Member member;
  private final Timing timing;
  private final ReplicatedLog log;
  private final Followers followers;
  private final long firstSeqno;
  private final long electedAt;

  private long sent = NEVER;
  private long acknowledged = NEVER;
  private long announcedSeqno;
  private long announcedAt;
  private boolean urgent;

  Rounds(Member member, Followers followers, long firstSeqno, long now) {
    this.member = member;
    this.followers = followers;
    this.firstSeqno = firstSeqno;
    timing = member.timing();
    log = member.log();
    electedAt = now;
  }

  /** Takes in the acknowledgements received. */
  void count() {
    acknowledged = Math.max(acknowledged, followers.majority(sent, Progress::round));
  }

  long unansweredFor(long now) {
    return now - Math.max(acknowledged, electedAt);
  }

  long leaseUntil() {
    return established() ? acknowledged + timing.lease() : NEVER;
  }

  /** Until its first entry is committed, a leader does not know the watermark. */
  private boolean established() {
    return log.committed().seqno() >= firstSeqno && acknowledged != NEVER;
  }

  /** Returns a ticket that only a round not yet sent will reach. */
  long beginRead() {
    hurry();
    return sent - electedAt + 1;
  }

  long confirmedRead() {
    return established() ? acknowledged - electedAt : 0;
  }

  void hurry() {
    urgent = true;
  }

  /** Takes note that entries have just carried the watermark, which then needs no round. */
  void onAnnounced(long now) {
    announcedSeqno = log.committed().seqno();
    announcedAt = now;
  }

  void sendIfDue(long now) {
    boolean news =
        log.committed().seqno() > announcedSeqno && now - announcedAt >= timing.watermarkRound();
    if (news || now - sent >= (urgent ? timing.urgentRound() : timing.heartbeat())) {
      send(now);
    }
  }

  private void send(long now) {
    sent = now;
    urgent = false;
    onAnnounced(now);
    member.standing().promise(now); // The leader is one of its own majority.
    count();
    long commitTrip = followers.majorityTrip(_ -> true, now);
    for (Progress follower : followers.all()) {
      var heartbeat =
          new Heartbeat(
              member.origin(),
              member.standing().term(),
              now,
              announcedSeqno,
              log.anchorFor(follower.anchorTerm()),
              log.base(),
              member.roster().rank(follower.name(), now),
              follower.grant(
                  leaseUntil(),
                  Math.abs(follower.contact().roundTrip(now) - commitTrip) < timing.ackSlack()));
      member.host().send(follower.name(), heartbeat);
    }
  }
}
