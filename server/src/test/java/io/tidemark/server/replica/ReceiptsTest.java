package io.tidemark.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TidemarkException;
import io.tidemark.store.txn.Outcome;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A proposal is taken once, however late its copies come. */
class ReceiptsTest {
  private final Receipts receipts = new Receipts("follower", 1, 7);

  private static Proposal proposal(long number, long oldest) {
    return new Proposal(1, 7, number, oldest, false, 1, new byte[1], List.of());
  }

  @Test
  void aCopyOfARefusedProposalOnlyHasItsRefusalRepeated() {
    var refused =
        new Sequenced.Decided(1, 0, new Outcome.Refused(TidemarkException.forbidden("no")));
    receipts.admit(proposal(1, 1)).add(refused);
    assertThat(receipts.news(0, 0, 0, 0).answers()).containsExactly(refused);

    assertThat(receipts.admit(proposal(1, 1))).isNull();

    assertThat(receipts.news(0, 0, 0, 0).answers()).containsExactly(refused);
  }

  @Test
  void aCopyThatComesAfterItsReceiptIsForgottenIsDropped() {
    for (long number = 1; number <= 1000; number++) {
      assertThat(receipts.admit(proposal(number, number))).isNotNull();
    }

    assertThat(receipts.admit(proposal(1, 1))).isNull();
  }
}
