package io.tidemark.consensus.message;

import io.tidemark.api.TxId;
import io.tidemark.api.history.Head;
import io.tidemark.log.Floor;
import io.tidemark.log.LogEntry;
import io.tidemark.log.Membership;
import io.tidemark.log.NodeId;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One message between members. Any message may be lost, delayed, duplicated or reordered.
 *
 * <p>A <em>round</em> or <em>stamp</em> is a reading of its author's monotonic clock. Others only
 * compare it with the same author's, and echo it.
 */
public sealed interface Message {
  /** Who wrote the message; not a member that relayed it. */
  Origin from();

  /**
   * A machine, and the start of it that is speaking.
   *
   * @param incarnation where its history was last restored, or null while its log is empty
   * @param termHash that of its log's last term, which tells two elections of one term apart; or 0
   * @param recoveryTerm the term that a recovery has jumped to, until it knows of a commit from
   *     then on; or 0
   */
  record Origin(
      NodeId node, long boot, @Nullable TxId incarnation, long termHash, long recoveryTerm) {
    public Origin(NodeId node, long boot, @Nullable TxId incarnation) {
      this(node, boot, incarnation, 0, 0);
    }

    /** A founding member with an empty log. */
    public Origin(String member, long boot) {
      this(new NodeId(member, 0), boot, null);
    }

    public String member() {
      return node.name();
    }

    public boolean sharesHistoryWith(Origin other) {
      return incarnation == null
          || other.incarnation == null
          || incarnation.equals(other.incarnation);
    }

    @Override
    public String toString() {
      return node + "/" + Long.toHexString(boot & 0xffff);
    }
  }

  /**
   * The latest boot of a member that the sender has heard of.
   *
   * @param held that boot has said, once confirmed, that its disk has the commits through this one
   */
  record Sighting(NodeId node, long boot, long held) {}

  /** Passes on what its sender knows of every member's boots, and of commits. */
  interface Gossip {
    List<Sighting> sightings();

    Proofs proofs();
  }

  /** Helps to make a majority, and so says what its sender's clock shows. */
  interface Stamped {
    long stamp();
  }

  /** Small and urgent: must never queue behind {@link Bulk} messages. */
  sealed interface Control extends Message {}

  /** Carries entries. May be striped over several streams, or relayed by another member. */
  sealed interface Bulk extends Message {
    /** Consecutive entries. */
    List<LogEntry> entries();
  }

  /** Entries of the leader's log. It says nothing about the receiver, so one copy serves all. */
  record Append(Origin from, long term, long committed, List<LogEntry> entries) implements Bulk {}

  /**
   * The leader's claim to its term. Acknowledging it promises not to vote for one lease.
   *
   * @param anchor lets the follower cut its log back to a prefix of the leader's
   * @param base the leader can only send entries after this sequence number
   * @param rank the follower's place in the order of succession, from 0
   * @param grant absent until the leader has heard from the follower
   */
  record Heartbeat(
      Origin from,
      long term,
      long round,
      long committed,
      Anchor anchor,
      long base,
      int rank,
      @Nullable Grant grant,
      List<Sighting> sightings,
      Proofs proofs)
      implements Control, Gossip {}

  /**
   * In its author's log, the last entry whose term is at most {@code term} ends at {@code end}.
   *
   * @param termHash that of the term of {@code end}, or 0
   */
  record Anchor(long term, TxId end, long termHash) {}

  /**
   * The part of a heartbeat that holds for one boot of the follower only.
   *
   * @param bootEntry the sequence number of the entry that names this boot, or 0
   * @param leaseNanos the leader's lease lasts at least this long after {@code stamp}; 0 for none
   * @param hash the leader's running hash at {@code hashSeqno}, unless that is 0
   * @param decisive whether commits are likely to be waiting for this follower's acknowledgements
   */
  record Grant(
      long boot,
      long bootEntry,
      long stamp,
      long leaseNanos,
      long hashSeqno,
      long hash,
      boolean decisive) {}

  /**
   * A follower's whole state, so that only the latest acknowledgement matters.
   *
   * @param round the latest heartbeat that it has seen
   * @param aligned whether its log is known to be a prefix of the leader's
   * @param applied how much of its log its store shows
   * @param stalled whether its disk has stopped taking writes
   * @param stopping whether it is about to stop, and so must not be handed the lead
   * @param justStarted whether it would ignore a hand-over, as its last process may back a lease
   * @param slow whether its disk, processor or storage engine has often been slow of late
   * @param proposalsQueue whether its proposals queue on their way to the leader
   * @param gaps what it lacks, oldest first, if it holds back entries that came early
   */
  record Ack(
      Origin from,
      long term,
      long round,
      long stamp,
      boolean confirmed,
      boolean aligned,
      TxId last,
      long durable,
      long applied,
      boolean stalled,
      boolean stopping,
      boolean justStarted,
      boolean slow,
      boolean proposalsQueue,
      List<Gap> gaps)
      implements Control, Stamped {}

  /** The sequence numbers above {@code after}, through {@code through}. */
  record Gap(long after, long through) {}

  /** An aligned follower asks a neighbour to relay what it holds of these gaps. */
  record GapRequest(Origin from, long term, List<Gap> gaps) implements Control {}

  /** Tells a leader or candidate that a later term has begun. */
  record LaterTerm(Origin from, long term) implements Control {}

  /** Why a vote is asked for. */
  enum Poll {
    /** Would you vote for me? Changes nothing at the voter. */
    PRE_VOTE,
    /** An election after the leader fell silent. */
    ELECTION,
    /** An election that the previous term's leader asked for, with all of its IDs Committed. */
    HANDOVER
  }

  /** Asks for a vote in {@code term}. A refusal is silent. */
  record VoteRequest(
      Origin from,
      long term,
      Poll poll,
      TxId last,
      long stamp,
      List<Sighting> sightings,
      Proofs proofs)
      implements Control, Gossip, Stamped {}

  /**
   * Grants what a {@link VoteRequest} asked.
   *
   * @param cold whether the voter has held no lease since it started or woke
   * @param date by its wall clock
   */
  record VoteGranted(
      Origin from,
      long toBoot,
      long term,
      Poll poll,
      long stamp,
      boolean cold,
      Instant date,
      List<Sighting> sightings,
      Proofs proofs)
      implements Control, Gossip, Stamped {}

  /**
   * The leader of {@code term} has stepped down in the receiver's favour.
   *
   * @param pinned an operator chose the successor, so it should not move leadership on by itself
   */
  record Handover(Origin from, long toBoot, long term, boolean pinned) implements Control {}

  /** Asks any member for a {@link Report}: to time the round trip, and to call the roll. */
  record Hello(Origin from, long stamp, List<Sighting> sightings, Proofs proofs)
      implements Control, Gossip {}

  /** What a member knows of its own disk. */
  enum DiskState {
    /**
     * The member has been confirmed on it, or a founding order names it, and it has found no loss
     * since. It may still be old.
     */
    INTACT,

    /** It was found empty, damaged or copied, and has not caught up since. */
    LOST
  }

  /**
   * The term that a member has chosen for a recovery.
   *
   * @param starts a hash of the voters' starts that the recovery goes on with
   */
  record Jump(long starts, long term) {
    public static final Jump NONE = new Jump(0, 0);
  }

  /**
   * Answers a {@link Hello}.
   *
   * @param stamp the hello's, on the asker's clock
   * @param answeredAt on the clock of the member that answers
   * @param date the same moment on its wall clock
   * @param distanceNanos how far the member is from its nearest majority, its pauses included
   * @param pausedPermille for how much of the last seconds its process was kept from running
   * @param members the last two lists in its log, the later last
   * @param formerMembers the last machine of each name that earlier lists had, and the last lacks
   * @param newcomers the machines that it is configured for or was called by, and its log has never
   *     listed
   * @param founded false if its log has no list, and {@code members} is from its configuration
   * @param protocol the newest version of the peer protocol that it speaks
   * @param remembers whether it has {@code toBoot} on its disk
   * @param priorBoot the asker's boot before {@code toBoot}, as far as it knows; zero if it does
   *     not
   * @param stopping whether its process is about to end
   * @param unreached the names of the members that do not answer it
   * @param jump that of the last recovery which this process was ordered to make
   */
  record Report(
      Origin from,
      long toBoot,
      long stamp,
      long answeredAt,
      Instant date,
      long term,
      TxId last,
      long durable,
      boolean confirmed,
      DiskState disk,
      boolean stalled,
      long distanceNanos,
      int pausedPermille,
      List<Membership> members,
      List<NodeId> formerMembers,
      List<NodeId> newcomers,
      boolean founded,
      String region,
      int protocol,
      boolean remembers,
      long priorBoot,
      boolean stopping,
      List<String> unreached,
      Jump jump,
      List<Sighting> sightings,
      Proofs proofs)
      implements Control, Gossip {
    /** Whether its log lacks a floor of its own history, which it has been told of. */
    public boolean lacks(Floor floor) {
      Head head = floor.head();
      return last.compareTo(floor.id()) < 0 || (head != null && proofs.refuting().contains(head));
    }

    /** Whether a leader has written to its log since that was made, or last restored. */
    public boolean hasBegun() {
      return last.term() > Objects.requireNonNullElse(from.incarnation(), TxId.ZERO).term();
    }

    /** Whether its log is ahead of a member's, which ends at {@code theirs}, and has dropped it. */
    public boolean hasDropped(NodeId member, TxId theirs) {
      return last.compareTo(theirs) > 0
          && founded
          && members.stream().noneMatch(list -> list.contains(member));
    }

    /** Whether a member has this machine's name, or it has left, as far as its log goes. */
    public boolean knows(NodeId node) {
      return members.getLast().named(node.name()).isPresent()
          || formerMembers.stream()
              .anyMatch(f -> f.name().equals(node.name()) && f.generation() >= node.generation());
    }
  }

  /** After a roll call, asks for what lies between the sender's {@code last} and {@code target}. */
  record CopyRequest(Origin from, TxId target, TxId last) implements Control {}

  /**
   * Answers a {@link CopyRequest}, which it repeats.
   *
   * @param base the sender can only send entries after this sequence number
   * @param entries those after {@code last}; none if the logs have forked or they were trimmed
   */
  record CopyReply(
      Origin from,
      long toBoot,
      TxId target,
      TxId last,
      Anchor anchor,
      long base,
      long committed,
      List<LogEntry> entries)
      implements Bulk {}
}
