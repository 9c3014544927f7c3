package io.tidemark.lab.load.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.lab.load.traffic.Account;
import io.tidemark.lab.load.traffic.Order;
import io.tidemark.ledger.LedgerEvent;
import java.util.List;
import org.junit.jupiter.api.Test;

class EventTallyTest {
  private static final Account PAYER = new Account(0, 1);
  private static final Account PAYEE = new Account(1, 1);
  private static final TxId ID = new TxId(1, 7);

  @Test
  void aPaymentMustReachExactlyItsTwoBanksOnceAndUnchanged() {
    assertThat(errorsAfterHearing(5, 0, 1)).isEmpty();
    assertThat(errorsAfterHearing(5, 0)).singleElement().asString().contains("too few");
    assertThat(errorsAfterHearing(5, 0, 1, 1)).singleElement().asString().contains("too many");
    assertThat(errorsAfterHearing(5, 0, 1, 2)).singleElement().asString().contains("too many");
    assertThat(errorsAfterHearing(6, 0, 1))
        .hasSize(2)
        .allMatch(error -> error.contains("not what"));
  }

  /** One driver pays 5, and on another these banks hear of this amount. */
  private static List<String> errorsAfterHearing(long amount, int... banks) {
    var sender = new EventTally(3);
    sender.expect(new Order.Transfer(PAYER, PAYEE, 5, ""), ID);
    var listener = new EventTally(3);
    var paid =
        new LedgerEvent.Paid(
            PAYER.name(), PAYEE.name(), amount, "EUR", null, null, 0, "", null, null);
    for (int bank : banks) {
      listener.hear(bank, paid, ID);
    }
    return EventTally.errors(List.of(sender.unheard(), listener.unheard()));
  }
}
