package io.tidemark.replica.propose;

import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.log.TermHistory;
import io.tidemark.replica.lead.Proposal;
import io.tidemark.replica.message.Sequenced;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.Result;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * A follower's real gates in front of a model of a leader, in steps of a millisecond. One large
 * bank and one small one write, and every third write loses a race. The leader runs 12,000 of those
 * a second, and commits 80 ms later.
 */
final class ModelLeader {
  private static final long MILLI = 1_000_000;
  private static final int RERUNS_PER_MILLI = 12;
  private static final int COMMIT_MILLIS = 80;
  private static final TxId START = new TxId(1, 1);
  private static final Result RERUN = new Result.Returned(Bytes.utf8("1"));
  private static final byte[] RUN = new byte[1500];
  private static final Request REQUEST =
      Request.of(new Principal("bank", Role.MEMBER), new Operation.Call("pay", Bytes.EMPTY));

  private record Timed<T>(int dueMillis, T item) {}

  private record Loser(long proposal, int index) {}

  private final LeaderContact contact = new LeaderContact(statusAt(1));
  private final WriteQueue writeQueue = new WriteQueue(8, new ElectionBacklog());
  private final Replies replies = new Replies(contact, writeQueue);
  private final InflightProposals inflight =
      new InflightProposals(7, contact, writeQueue, replies, this::send);
  private final Share large = new Share(new ElectionBacklog());
  private final Share small = new Share(new ElectionBacklog());
  private final Queue<Timed<Proposal>> toLeader = new ArrayDeque<>();
  private final Queue<Timed<Sequenced>> toFollower = new ArrayDeque<>();
  private final Queue<Timed<Long>> uncommitted = new ArrayDeque<>();
  private final Queue<Loser> losers = new ArrayDeque<>();
  private final List<Integer> excessMillis = new ArrayList<>();
  private final int oneWayMillis;
  private final boolean runsEarly;
  private int nowMillis;
  private long started;
  private long received;
  private long seqno = 1;
  private long committedSeqno = 1;
  private int mostLosers;
  private double load;

  /** Unless {@code runsEarly}, the losers are calls that only the leader can run. */
  ModelLeader(int roundTripMillis, boolean runsEarly) {
    oneWayMillis = roundTripMillis / 2;
    this.runsEarly = runsEarly;
    contact.update(statusAt(1), true, 0);
    writeQueue.beginTerm();
  }

  /** Has the large bank write at this rate for a time. */
  void offer(int perMilli, int millis) {
    for (int i = 0; i < millis; i++) {
      lead(RERUNS_PER_MILLI);
      follow(perMilli);
    }
  }

  /** The same, while the leader gets no rerun done. */
  void stall(int perMilli, int millis) {
    for (int i = 0; i < millis; i++) {
      lead(0);
      follow(perMilli);
    }
  }

  /** The longest wait beyond the links and the commit, since the last call. */
  int takeLongestExcessMillis() {
    int longest = excessMillis.stream().max(Integer::compare).orElseThrow();
    excessMillis.clear();
    return longest;
  }

  /** The most calls that have waited at the leader at once, since the last call. */
  int takeLongestLine() {
    int most = mostLosers;
    mostLosers = 0;
    return most;
  }

  int backlog() {
    return writeQueue.waiting() + losers.size();
  }

  private static ReplicaStatus statusAt(long appliedSeqno) {
    var applied = new TxId(1, appliedSeqno);
    return new ReplicaStatus(
        1, "leader", false, true, applied, START, TermHistory.EMPTY.with(1, 1), applied, 1);
  }

  private void send(Proposal proposal) {
    toLeader.add(new Timed<>(nowMillis + oneWayMillis, proposal));
  }

  private <T> List<T> takeDue(Queue<Timed<T>> queue) {
    List<T> due = new ArrayList<>();
    while (!queue.isEmpty() && queue.element().dueMillis() <= nowMillis) {
      due.add(queue.remove().item());
    }
    return due;
  }

  private void lead(int reruns) {
    nowMillis++;
    List<Sequenced.Answer> answers = new ArrayList<>();
    for (Proposal proposal : takeDue(toLeader)) {
      answers.add(new Sequenced.Received(proposal.number()));
      for (int i = 0; i < proposal.count(); i++) {
        if (received++ % 3 == 0) {
          losers.add(new Loser(proposal.number(), i));
        } else {
          answers.add(new Sequenced.Passed(proposal.number(), i, 1, ++seqno));
        }
      }
    }
    mostLosers = Math.max(mostLosers, losers.size());
    int ran = Math.min(reruns, losers.size());
    for (int i = 0; i < ran; i++) {
      Loser loser = losers.remove();
      var outcome = new Outcome.Applied(new TxId(1, ++seqno), RERUN, false);
      answers.add(new Sequenced.Decided(loser.proposal(), loser.index(), outcome));
    }
    uncommitted.add(new Timed<>(nowMillis + COMMIT_MILLIS, seqno));
    takeDue(uncommitted).forEach(through -> committedSeqno = through);
    // The core thread is 35% busy without reruns, and 85% when they never pause.
    load += ((double) ran / RERUNS_PER_MILLI - load) / 20;
    int busyPercent = (int) (35 + 50 * load);
    var message = new Sequenced(1, 7, nowMillis, 9 << 20, busyPercent, 0, committedSeqno, answers);
    toFollower.add(new Timed<>(nowMillis + oneWayMillis, message));
  }

  private void follow(int writes) {
    long nowNanos = nowMillis * MILLI;
    contact.update(statusAt(committedSeqno), true, nowNanos);
    for (Sequenced message : takeDue(toFollower)) {
      if (contact.hear(message)) {
        writeQueue.setCredit(message.credit(), inflight.leastRoundTripNanos());
      }
      inflight.take(message);
      replies.answer();
    }
    for (int i = 0; i <= writes; i++) {
      writeQueue.add(
          new Submission(new Payment(), i == 0 ? small : large, Submission.ANY_TERM, nowNanos));
    }
    // The follower's executors make 100,000 runs a second.
    for (int i = 0; i < 100 && inflight.closedGate() == null; i++) {
      Submission next = writeQueue.start(nowNanos);
      if (next != null) {
        boolean loses = started++ % 3 == 0;
        var run = new Execution(next, Execution.Mode.EARLY);
        run.array = RUN;
        run.length = loses ? RUN.length : RUN.length / 10;
        next.proposed = loses && !runsEarly ? null : Result.NONE;
        writeQueue.charge(next, run.length);
        inflight.add(run);
      }
    }
    inflight.sendOpen();
  }

  private final class Payment implements Write {
    private final int sentMillis = nowMillis;

    @Override
    public Request request() {
      return REQUEST;
    }

    @Override
    public Wait waitsFor() {
      return Wait.FINAL_AHEAD_OF_READS;
    }

    @Override
    public void settled(Outcome.Applied outcome, TxStatus status) {
      excessMillis.add(nowMillis - sentMillis - 2 * oneWayMillis - COMMIT_MILLIS);
    }

    @Override
    public void refused(TidemarkException reason) {
      throw reason;
    }
  }
}
