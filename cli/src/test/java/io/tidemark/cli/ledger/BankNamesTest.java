package io.tidemark.cli.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class BankNamesTest {
  private final BankNames names = new BankNames(List.of("bank-010", "north"));

  @Test
  void aSlipResemblesTheBankThatWasMeant() {
    assertThat(List.of("bank-01", "bank-0100", "Bank_010", "bank-O10", "bank010"))
        .allSatisfy(slip -> assertThat(names.resembling(slip)).contains("bank-010"));
  }

  @Test
  void theNextBankInASeriesIsNoSlip() {
    assertThat(List.of("bank-011", "south"))
        .allSatisfy(bank -> assertThat(names.resembling(bank)).isEmpty());
  }
}
