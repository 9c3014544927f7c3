package io.tidemark.replica.propose;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.Limits;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.known.KnownIssue;
import io.tidemark.log.TermHistory;
import io.tidemark.replica.lead.Proposal;
import io.tidemark.replica.message.Sequenced;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How many calls a follower leaves to the leader at once. */
class InflightProposalsTest {
  private static final TxId HEAD = new TxId(1, 1);

  private record Call(Request request, boolean isBackedUp) implements Write {
    @Override
    public void settled(Outcome.Applied outcome, TxStatus status) {}

    @Override
    public void refused(TidemarkException reason) {
      throw reason;
    }
  }

  private final ReplicaStatus replicaStatus =
      new ReplicaStatus(
          1, "leader", false, true, HEAD, HEAD, TermHistory.EMPTY.with(1, 1), HEAD, 1);
  private final LeaderContact contact = new LeaderContact(replicaStatus);
  private final ElectionBacklog backlog = new ElectionBacklog();
  private final WriteQueue writeQueue = new WriteQueue(8, backlog);
  private final List<Proposal> sent = new ArrayList<>();
  private final InflightProposals inflight =
      new InflightProposals(7, contact, writeQueue, new Replies(contact, writeQueue), sent::add);

  InflightProposalsTest() {
    contact.update(replicaStatus, true, 0);
    writeQueue.beginTerm();
  }

  private Share queue(String bank, int calls) {
    return queue(bank, calls, false);
  }

  private Share queue(String bank, int calls, boolean backedUp) {
    var share = new Share(new ElectionBacklog());
    var request =
        Request.of(new Principal(bank, Role.MEMBER), new Operation.Call("list", Bytes.EMPTY));
    for (int i = 0; i < calls; i++) {
      writeQueue.add(new Submission(new Call(request, backedUp), share, Submission.ANY_TERM, 0));
    }
    return share;
  }

  /** Proposes all that may start, and returns how many that was. */
  private int propose() {
    int proposed = 0;
    for (Submission next = writeQueue.start(0); next != null; next = writeQueue.start(0)) {
      proposed++;
      writeQueue.ran(next, 0, contact.nowNanos());
      inflight.add(new Execution(next, Execution.Mode.UNRUN));
    }
    inflight.sendOpen();
    return proposed;
  }

  private void answerWith(int resultBytes) {
    answerWith(resultBytes, HEAD);
  }

  private void answerWith(int resultBytes, TxId id) {
    Proposal last = sent.getLast();
    var outcome =
        new Outcome.Applied(id, new Result.Returned(Bytes.utf8("1".repeat(resultBytes))), false);
    List<Sequenced.Answer> answers =
        IntStream.range(0, last.count())
            .<Sequenced.Answer>mapToObj(i -> new Sequenced.Decided(last.number(), i, outcome))
            .toList();
    inflight.take(new Sequenced(1, 7, last.number(), 1 << 20, 0, 0, 1, answers));
  }

  @Test
  void aBankAwaitsOnlyAMegabyteOfResultsAndOthersPassIt() {
    queue("north", 4000);
    assertThat(propose()).isEqualTo(16);
    answerWith(Limits.RESULT_BYTES);
    assertThat(propose()).isEqualTo(16);

    queue("south", 1);
    assertThat(propose()).isEqualTo(1);
  }

  @Test
  void resultsThatWaitForTheirCommitAreBounded() {
    queue("north", 4000);
    long calls = 0;
    for (int more = propose(); more > 0; more = propose()) {
      calls += more;
      answerWith(Limits.RESULT_BYTES, new TxId(1, 2));
    }
    assertThat(calls * Limits.RESULT_BYTES).isBetween(8L << 20, 32L << 20);

    queue("south", 1);
    assertThat(propose()).isEqualTo(1);
  }

  @Test
  void aBankThatTakesNoRepliesStartsNoWrite() {
    queue("north", 10, true);
    queue("south", 1);

    assertThat(propose()).isEqualTo(1);
  }

  @Test
  @KnownIssue(
      value = "A write that waits for its connection holds up its identity's other connections",
      failsWith = "the other connection's write")
  void aWriteOfAnotherConnectionPassesOneThatIsBackedUp() {
    Share north = queue("north", 1, true);
    var request =
        Request.of(new Principal("north", Role.MEMBER), new Operation.Call("list", Bytes.EMPTY));
    writeQueue.add(new Submission(new Call(request, false), north, Submission.ANY_TERM, 0));

    assertThat(propose()).as("the other connection's write").isEqualTo(1);
  }

  @Test
  void noRunOfSmallResultsLetsABankAskForMegabytesOfLargeOnes() {
    Share north = queue("north", 4000);
    for (int round = 0; round < 2; round++) {
      propose();
      answerWith(10);
    }
    for (int payments = 0; payments < 2000; payments++) {
      north.raceWindow.onPassed();
    }

    assertThat((long) propose() * Limits.RESULT_BYTES).isLessThanOrEqualTo(16 << 20);
  }

  @Test
  void onlyAMessageWithLargeResultsIsConfirmed() {
    queue("north", 20);
    propose();
    answerWith(Limits.RESULT_BYTES);
    assertThat(sent.getLast().confirmed()).isEqualTo(1);

    propose();
    answerWith(10);
    assertThat(sent.getLast().confirmed()).isZero();
  }

  @Test
  void callsWithSmallResultsSoonGoInLargerNumbers() {
    queue("north", 4000);
    propose();
    answerWith(10);

    assertThat(propose()).isGreaterThan(100);
  }

  @Test
  void aWindowThatASickLeaderNarrowedDoesNotHoldTheBacklogBackFromItsSuccessor() {
    long second = 1_000_000_000;
    Share share = queue("bank", 100, false);
    for (int i = 0; i < 256; i++) {
      share.raceWindow.onRunByLeader(1, 100, second, 1_000_000, i * 1_000_000L);
    }
    backlog.onNewLeader(0);
    writeQueue.beginTerm();
    for (int i = 0; i < 50; i++) {
      var _ = writeQueue.start(second);
    }
    assertThat(writeQueue.underWay()).isLessThan(10);

    backlog.onNewLeader(second);
    for (int i = 0; i < 50; i++) {
      assertThat(writeQueue.start(second)).isNotNull();
    }

    assertThat(writeQueue.start(4 * second)).as("a backlog that lasts is a crowd").isNull();
  }
}
