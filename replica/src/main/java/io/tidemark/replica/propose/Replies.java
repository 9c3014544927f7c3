package io.tidemark.replica.propose;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.replica.status.Waiters;
import io.tidemark.replica.status.WriteStage;
import io.tidemark.store.txn.Outcome;
import java.util.ArrayList;
import java.util.List;

/**
 * All that a proposer tells its writers: Pending, Committed, Invalid, refused or unknown. Writes
 * that have an ID wait here until it is final. Only this node's own replica status can say Invalid,
 * so the answers outlive the leader.
 */
final class Replies {
  private static final TidemarkException IN_DOUBT =
      new TidemarkException(
          ErrorCode.UNKNOWN,
          "a leader did not answer, and the write may still take effect;"
              + " send it again with the same request ID");

  private static final TidemarkException UNFOLLOWED =
      new TidemarkException(
          ErrorCode.UNKNOWN,
          "this node cannot follow the write; send it to another with the same request ID");

  private final LeaderContact contact;
  private final WriteQueue writeQueue;
  private final Waiters forVisible = new Waiters();
  private final Waiters forFinal = new Waiters();
  private final Waiters forLeadersWord = new Waiters();
  private boolean addedSinceGivingUp;

  /** One for each thread that has been left answers in this step. */
  private final List<Runnable> wakeUps = new ArrayList<>();

  Replies(LeaderContact contact, WriteQueue writeQueue) {
    this.contact = contact;
    this.writeQueue = writeQueue;
  }

  /** Takes a write's outcome from the leader of a term, whose watermark then stood as given. */
  void decided(Submission write, Outcome outcome, long term, long committedSeqno) {
    switch (outcome) {
      case Outcome.Refused(var error) -> fail(write, error);
      case Outcome.Applied(var id, _, var duplicate)
          when duplicate && id.term() >= write.mayHaveCommittedIn ->
          // Its own earlier offer, or another attempt's? Only a resend is a duplicate for certain.
          fail(write, IN_DOUBT);
      case Outcome.Applied applied when write.write instanceof Guest guest -> {
        writeQueue.end(write); // Its own proposer follows the ID.
        guest.answer(applied);
      }
      case Outcome.Applied applied -> {
        write.issuedNanos = contact.nowNanos();
        writeQueue.answered(write);
        writeQueue.holdResult(write, applied.result().body().length());
        if (applied.isToldByStatus()) {
          write.write.issued(applied.id());
        }
        add(new Waiter(write, applied, term, applied.id().seqno() <= committedSeqno));
      }
    }
  }

  /**
   * Ends a write that has no ID. It is refused only if no leader left an offer of it unanswered.
   */
  void fail(Submission write, TidemarkException reason) {
    writeQueue.end(write);
    write.tellDelay(contact.nowNanos(), true);
    if (write.inDoubt || reason.code() == ErrorCode.UNKNOWN) {
      tell(write).unknown(write.inDoubt ? IN_DOUBT : reason);
    } else {
      // Advice to wait for an ID that will never arrive becomes LOST or ROLLED_BACK.
      tell(write).refused(contact.replicaStatus().finalForm(reason));
    }
  }

  /** Tells those whom the replica status or the leader's watermark has settled. */
  void answer() {
    forVisible.answer(contact.replicaStatus(), contact.nowNanos());
    forFinal.answer(contact.replicaStatus(), contact.nowNanos());
    forLeadersWord.answer(contact.replicaStatus(), contact.nowNanos());
  }

  /** Tells each writer who has been told nothing yet that the outcome is unknown. */
  void giveUpOnUntold() {
    // Those that were told Pending stay, and may be many, so they are not searched again and again.
    if (addedSinceGivingUp) {
      addedSinceGivingUp = false;
      for (Waiters waiters : List.of(forVisible, forFinal, forLeadersWord)) {
        waiters.removeIf(each -> each instanceof Waiter w && !w.toldPending && w.giveUp());
      }
    }
  }

  /** Gives up the wake-ups that the answers so far call for, each once. */
  void moveWakeUpsTo(List<Runnable> calls) {
    calls.addAll(wakeUps);
    wakeUps.clear();
  }

  /** Returns the writer for one answer, and notes that it must be woken. */
  private Write tell(Submission write) {
    Runnable wakeUp = write.wakeUp;
    if (wakeUp != null && !wakeUps.contains(wakeUp)) {
      wakeUps.add(wakeUp);
    }
    return write.write;
  }

  private void add(Waiter waiter) {
    addedSinceGivingUp = true;
    if (!waiter.tryAnswer(contact.replicaStatus(), contact.nowNanos())) {
      switch (waiter.wait) {
        case PENDING -> forVisible.add(waiter);
        case FINAL -> forFinal.add(waiter);
        case FINAL_AHEAD_OF_READS -> forLeadersWord.add(waiter);
      }
    }
  }

  private final class Waiter implements Waiters.Waiter {
    private final Submission write;
    private final Write.Wait wait;
    private final Outcome.Applied outcome;
    private final long answeredTerm;
    private final boolean committedWhenAnswered;
    private boolean toldPending;

    Waiter(Submission write, Outcome.Applied outcome, long answeredTerm, boolean committed) {
      this.write = write;
      // A later leader may have called a duplicate's ID Invalid before this resend began. Only a
      // majority could rule that out without clocks, and its answer is the commit.
      Write.Wait asked = write.wait;
      this.wait = outcome.duplicate() && asked == Write.Wait.PENDING ? Write.Wait.FINAL : asked;
      this.outcome = outcome;
      this.answeredTerm = answeredTerm;
      this.committedWhenAnswered = committed;
    }

    @Override
    public TxId id() {
      return outcome.id();
    }

    @Override
    public boolean tryAnswer(ReplicaStatus replicaStatus, long nowNanos) {
      // Until its own watermark is in the leader's term, this node could sign no head for the
      // reply.
      boolean canSign = replicaStatus.committed().term() >= contact.heard().term();
      if (wait == Write.Wait.FINAL_AHEAD_OF_READS && canSign && leaderSaysCommitted()) {
        return settle(TxStatus.COMMITTED);
      }
      if (!replicaStatus.serving()) {
        return false;
      }
      TxStatus status = replicaStatus.finalStatus(id());
      if (status != null) {
        return settle(status);
      }
      if (replicaStatus.unanswerable(id()) != null) {
        return giveUp();
      }
      if (wait != Write.Wait.PENDING
          || toldPending
          || leaderSaysCommitted()
          || !replicaStatus.mayShow(id(), nowNanos)) {
        return false;
      }
      toldPending = true;
      tell(write).pending(outcome);
      forFinal.add(this);
      return true;
    }

    /** A watermark settles only the log of its own term: another may have other entries there. */
    private boolean leaderSaysCommitted() {
      TxId heard = contact.heard();
      return committedWhenAnswered
          || (answeredTerm == heard.term() && id().seqno() <= heard.seqno());
    }

    private boolean settle(TxStatus status) {
      if (status == TxStatus.COMMITTED && !outcome.duplicate()) {
        writeQueue.committed(write, contact.nowNanos());
        if (write.proposedNanos != Submission.UNTIMED) {
          WriteStage.PROPOSED.record(contact.nowNanos() - write.proposedNanos);
        }
      }
      writeQueue.end(write);
      write.tellDelay(contact.nowNanos(), false);
      tell(write).settled(outcome, status);
      return true;
    }

    private boolean giveUp() {
      writeQueue.end(write);
      write.tellDelay(contact.nowNanos(), true);
      String message = "the write is " + id() + ", but this node cannot follow it; ask another";
      tell(write)
          .unknown(
              outcome.isToldByStatus()
                  ? TidemarkException.about(ErrorCode.UNKNOWN, id(), message)
                  : UNFOLLOWED);
      return true;
    }
  }
}
