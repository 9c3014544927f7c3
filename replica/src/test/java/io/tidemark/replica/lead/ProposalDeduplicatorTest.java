package io.tidemark.replica.lead;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.Limits;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.replica.message.Sequenced;
import io.tidemark.store.data.ByteSlice;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Result;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A proposal is taken once, however late its copies come, and large answers are paced. */
class ProposalDeduplicatorTest {
  private static final int WINDOW = LargeAnswers.WINDOW_BYTES / Limits.RESULT_BYTES;

  private final ProposalDeduplicator deduplicator = new ProposalDeduplicator("follower", 1, 7);
  private long lastLargeSerial;

  private static Proposal proposal(long number, long oldest) {
    return new Proposal(1, 7, number, oldest, 0, false, 1, ByteSlice.of(new byte[1]), List.of());
  }

  /** Admits a proposal whose calls all end with results of this size. */
  private void decide(long number, String bank, int calls, int resultBytes) {
    var result = new Result.Returned(Bytes.utf8("1".repeat(resultBytes)));
    ProposalDeduplicator.Answers proposalAnswers = deduplicator.admit(proposal(number, 1));
    for (int i = 0; i < calls; i++) {
      proposalAnswers.decide(
          i, new Principal(bank, Role.MEMBER), new Outcome.Applied(new TxId(1, 1), result, true));
    }
  }

  /** The outcomes in all the messages that are due. */
  private List<Sequenced.Answer> send(long nowNanos) {
    List<Sequenced.Answer> outcomes = new ArrayList<>();
    Sequenced message;
    while ((message = deduplicator.news(0, 0, 0, 0, nowNanos)) != null) {
      message.answers().stream().filter(Sequenced.Decided.class::isInstance).forEach(outcomes::add);
      if (message.answers().stream().anyMatch(LargeAnswers::isLarge)) {
        lastLargeSerial = message.serial();
      }
    }
    return outcomes;
  }

  private void confirm() {
    Proposal confirmation = Proposal.confirmation(1, 7, 1, lastLargeSerial);
    deduplicator.admit(ProposalCodec.decode(ProposalCodec.encode(confirmation)));
  }

  @Test
  void largeResultsLeaveAsTheyAreConfirmedAndAnotherBanksPassThem() {
    decide(1, "north", 256, Limits.RESULT_BYTES);
    assertThat(send(0)).hasSize(WINDOW);

    decide(2, "south", 1, 10);
    decide(3, "south", 1, Limits.RESULT_BYTES);
    assertThat(send(0)).extracting(Sequenced.Answer::number).containsExactly(2L);

    confirm();
    assertThat(send(0)).hasSize(WINDOW).extracting(Sequenced.Answer::number).contains(3L);
  }

  @Test
  void aBankWithSixteenMebibytesOfUnsentResultsGetsNoRunUntilSomeLeave() {
    ProposalDeduplicator.Answers later = deduplicator.admit(proposal(2, 1));
    var north = later.backedUp(new Principal("north", Role.MEMBER));
    var south = later.backedUp(new Principal("south", Role.MEMBER));

    decide(1, "north", 256 + WINDOW, Limits.RESULT_BYTES);
    send(0);
    assertThat(north.getAsBoolean()).isTrue();
    assertThat(south.getAsBoolean()).isFalse();

    confirm();
    send(0);
    assertThat(north.getAsBoolean()).isFalse();
  }

  @Test
  void aQuestionRepeatsOnlyTheLargeResultsThatAreOverdue() {
    decide(1, "north", 2 * WINDOW, Limits.RESULT_BYTES);
    send(0);
    confirm();
    List<Sequenced.Answer> lost = send(0);

    deduplicator.admit(Proposal.question(1, 7, 1, 1));
    assertThat(send(LargeAnswers.OVERDUE_NANOS - 1)).isEmpty();
    assertThat(send(LargeAnswers.OVERDUE_NANOS)).as("to a proposer that may be gone").isEmpty();

    deduplicator.admit(Proposal.question(1, 7, 1, 1));
    assertThat(send(LargeAnswers.OVERDUE_NANOS)).hasSize(WINDOW).isEqualTo(lost);
  }

  @Test
  void aLeaderThatHandsOverSendsAllTheResultsThatItOwes() {
    decide(1, "north", 256, Limits.RESULT_BYTES);
    send(0);

    deduplicator.close();

    assertThat(send(0)).hasSize(256 - WINDOW);
  }

  @Test
  void whatIsOwedToAProcessThatHasGoneIsLetGoAndItsLateCopyStillDropped() {
    decide(1, "north", 256, Limits.RESULT_BYTES);
    send(0);

    send(ProposalDeduplicator.GONE_NANOS + 1);

    assertThat(deduplicator.admit(proposal(1, 1))).isNull();
    assertThat(send(ProposalDeduplicator.GONE_NANOS + 2)).isEmpty();
    assertThat(deduplicator.admit(proposal(2, 1))).isNotNull();
  }

  @Test
  void aCopyOfARefusedProposalOnlyHasItsRefusalRepeated() {
    var refused =
        new Sequenced.Decided(1, 0, new Outcome.Refused(TidemarkException.forbidden("no")));
    deduplicator.admit(proposal(1, 1)).add(refused);
    assertThat(deduplicator.news(0, 0, 0, 0, 0).answers()).containsExactly(refused);

    assertThat(deduplicator.admit(proposal(1, 1))).isNull();

    assertThat(deduplicator.news(0, 0, 0, 0, 0).answers()).containsExactly(refused);
  }

  @Test
  void aCopyThatComesAfterItsReceiptIsForgottenIsDropped() {
    for (long number = 1; number <= 1000; number++) {
      assertThat(deduplicator.admit(proposal(number, number))).isNotNull();
    }

    assertThat(deduplicator.admit(proposal(1, 1))).isNull();
  }
}
