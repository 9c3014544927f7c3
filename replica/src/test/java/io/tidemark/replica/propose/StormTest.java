package io.tidemark.replica.propose;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.log.TermHistory;
import io.tidemark.replica.flow.CommitWaits;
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
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A follower's real gates, in steps of a millisecond, on a processor that makes ten runs in each. A
 * bank needs seven of them, and sixty other identities each keep a hundred writes in flight.
 */
class StormTest {
  private static final long MILLI = 1_000_000;
  private static final int RUNS_PER_MILLI = 10;
  private static final int BANK_PER_MILLI = 7;
  private static final Result RERUN = new Result.Returned(Bytes.utf8("1"));
  private static final Request REQUEST =
      Request.of(new Principal("bank", Role.MEMBER), new Operation.Call("pay", Bytes.EMPTY));

  /** What the leader does with each write of the storm. */
  enum Fate {
    LOSES_RACE,
    CONFLICTS,
    BLOCKS
  }

  private record Proposed(long number, List<Submission> writes) {}

  private final LeaderContact contact = new LeaderContact(statusAt(1));
  private final WriteQueue queue = new WriteQueue(8, new ElectionBacklog());
  private final Replies replies = new Replies(contact, queue);
  private final List<Submission> open = new ArrayList<>();
  private final Queue<Proposed> toLeader = new ArrayDeque<>();
  private final InflightProposals inflight =
      new InflightProposals(7, contact, queue, replies, this::send);
  private final Share bank = new Share(new ElectionBacklog());
  private final List<Share> stormers =
      Stream.generate(() -> new Share(new ElectionBacklog())).limit(60).toList();
  private Fate fate = Fate.LOSES_RACE;
  private int leaderBusyPercent = 30;
  private long nowNanos;
  private long seqno = 1;
  private long longestBankWaitNanos;
  private int stormStarts;

  StormTest() {
    contact.update(statusAt(1), true, 0);
    queue.beginTerm();
  }

  @ParameterizedTest
  @EnumSource(names = {"LOSES_RACE", "CONFLICTS"})
  void aStormOfManyIdentitiesGetsWhatALargeBankLeaves(Fate each) {
    fate = each;
    play(1000, BANK_PER_MILLI);
    beginStorm();
    play(1000, BANK_PER_MILLI);
    longestBankWaitNanos = 0;
    stormStarts = 0;

    play(300_000, BANK_PER_MILLI);

    assertThat(longestBankWaitNanos).isLessThan(100 * MILLI);
    assertThat(stormStarts).isGreaterThan(300_000 * (RUNS_PER_MILLI - BANK_PER_MILLI) / 2);
  }

  @Test
  void aStormWhoseOwnWritesNeverWaitGivesWayToo() {
    stormers.subList(0, 8).forEach(this::keepWriting);
    play(3000, 0);

    play(3000, BANK_PER_MILLI);
    longestBankWaitNanos = 0;
    play(60_000, BANK_PER_MILLI);

    assertThat(longestBankWaitNanos).isLessThan(100 * MILLI);
  }

  @Test
  void aStormIsKnownByItsOvertakenWritesBeforeAnyIsAnswered() {
    fate = Fate.BLOCKS;
    beginStorm();

    play(300, BANK_PER_MILLI);

    assertThat(stormers).allMatch(share -> share.stormSigns.showStorm());
    assertThat(bank.stormSigns.showStorm()).isFalse();
  }

  @Test
  void callsThatBlockSlowNobody() {
    fate = Fate.BLOCKS;
    stormers.subList(0, 5).forEach(this::keepWriting);
    play(100, 1);
    for (int i = 0; i < 1000; i++) {
      stormers.subList(0, 5).forEach(this::keepWriting);
      play(1, 1);
      assertThat(queue.waiting()).isZero();
    }
  }

  @Test
  void aFullLeaderSlowsAStormButNeverStopsItAndThenItRecovers() {
    beginStorm();
    leaderBusyPercent = 100;
    play(2000, 0);
    stormStarts = 0;
    play(1000, 0);
    assertThat(stormStarts).isBetween(90, 1000);

    leaderBusyPercent = 30;
    play(3000, 0);
    stormStarts = 0;
    play(1000, 0);
    assertThat(stormStarts).isEqualTo(1000 * RUNS_PER_MILLI);
  }

  @Test
  void stallsOfTheHostDoNotSlowAStorm() {
    for (int i = 0; i < 1000; i++) {
      keepWriting(stormers.getFirst());
    }
    play(1000, 1);
    stormStarts = 0;

    for (int stall = 0; stall < 100; stall++) {
      for (int i = 0; i < 20; i++) {
        write(bank, _ -> {});
      }
      nowNanos += 20 * MILLI;
      play(80, 1);
    }

    assertThat(stormers.getFirst().stormSigns.showStorm()).isTrue();
    assertThat(stormStarts).isGreaterThan(100 * 80 * RUNS_PER_MILLI * 3 / 4);
  }

  @Test
  void aContendingBankThatKeepsUpIsNotSlowedByALeadersPulses() {
    for (int millis = 0; millis < 10_000; millis++) {
      leaderBusyPercent = millis % 2000 < 1500 ? 30 : 100;
      write(stormers.getFirst(), _ -> {});
      play(1, 1);
      assertThat(queue.waiting()).isZero();
    }
  }

  @Test
  void theWaitThatClientsAreToldIsNotTheStorms() {
    beginStorm();
    play(2000, BANK_PER_MILLI);
    CommitWaits before = queue.commitWaits();

    play(5000, BANK_PER_MILLI);

    CommitWaits after = queue.commitWaits();
    assertThat((after.nanos() - before.nanos()) / (after.count() - before.count()))
        .isLessThan(30 * MILLI);
  }

  private void beginStorm() {
    for (int i = 0; i < 100; i++) {
      stormers.forEach(this::keepWriting);
    }
  }

  private void keepWriting(Share share) {
    write(share, _ -> keepWriting(share));
  }

  private void write(Share share, Consumer<Long> onWaited) {
    queue.add(new Submission(new Call(onWaited), share, Submission.ANY_TERM, nowNanos));
  }

  private void play(int millis, int bankWrites) {
    for (int left = millis; left > 0; left--) {
      nowNanos += MILLI;
      answer();
      for (int i = 0; i < bankWrites; i++) {
        write(bank, nanos -> longestBankWaitNanos = Math.max(longestBankWaitNanos, nanos));
      }
      if (nowNanos % (5 * MILLI) == 0) {
        queue.noteLate(nowNanos);
        queue.stormPace().update(nowNanos);
      }
      Submission next;
      for (int i = 0; i < RUNS_PER_MILLI && (next = queue.start(nowNanos)) != null; i++) {
        stormStarts += next.share.equals(bank) ? 0 : 1;
        next.proposed = Result.NONE;
        queue.ran(next, 0, nowNanos);
        open.add(next);
        inflight.add(new Execution(next, Execution.Mode.EARLY));
      }
      inflight.sendOpen();
    }
  }

  private void send(Proposal proposal) {
    toLeader.add(new Proposed(proposal.number(), List.copyOf(open)));
    open.clear();
  }

  private void answer() {
    List<Sequenced.Answer> answers = new ArrayList<>();
    for (Proposed next = toLeader.poll(); next != null; next = toLeader.poll()) {
      answers.add(new Sequenced.Received(next.number()));
      for (int i = 0; i < next.writes().size(); i++) {
        if (next.writes().get(i).share.equals(bank)) {
          answers.add(new Sequenced.Passed(next.number(), i, 1, ++seqno));
        } else if (fate != Fate.BLOCKS) {
          answers.add(new Sequenced.Decided(next.number(), i, stormOutcome()));
        }
      }
    }
    contact.update(statusAt(seqno), true, nowNanos);
    var message = new Sequenced(1, 7, nowNanos, 9 << 20, leaderBusyPercent, 0, seqno, answers);
    if (contact.hear(message)) {
      queue.setCredit(message.credit(), 0);
    }
    inflight.take(message);
    replies.answer();
  }

  private Outcome stormOutcome() {
    return fate == Fate.CONFLICTS
        ? new Outcome.Refused(new TidemarkException(ErrorCode.CONFLICT, "the key has changed"))
        : new Outcome.Applied(new TxId(1, ++seqno), RERUN, false);
  }

  private static ReplicaStatus statusAt(long seqno) {
    var id = new TxId(1, seqno);
    return new ReplicaStatus(1, "leader", false, true, id, id, TermHistory.EMPTY.with(1, 1), id, 1);
  }

  private final class Call implements Write {
    private final long sentNanos = nowNanos;
    private final Consumer<Long> onWaited;

    Call(Consumer<Long> onWaited) {
      this.onWaited = onWaited;
    }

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
      onWaited.accept(nowNanos - sentNanos);
    }

    @Override
    public void refused(TidemarkException reason) {
      onWaited.accept(nowNanos - sentNanos);
    }
  }
}
