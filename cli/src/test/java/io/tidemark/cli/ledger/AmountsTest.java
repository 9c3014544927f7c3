package io.tidemark.cli.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AmountsTest {
  private static final Amounts ANY = new Amounts(null, false);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          1234.5       | EUR | 123450
          1,234.50     | EUR | 123450
          1.234,50 €   | EUR | 123450
          EUR 1 234,5  | EUR | 123450
          1'234.50     | CHF | 123450
          $1,234,567   | USD | 123456700
          1,23,456.00  | INR | 12345600
          +.5          | EUR | 50
          1234.500     | EUR | 123450
          $-           | USD | 0
          -   €        | EUR | 0
          -            | EUR | 0
          €.5          | EUR | 50
          1.234,50 kr. | DKK | 123450
          kr. 500      | DKK | 50000
          12,50 лв.    | BGN | 1250
          Rs.1,250.00  | LKR | 125000
          1234         | JPY | 1234
          1.234,-      | EUR | 123400
          1.234,-- €   | EUR | 123400
          CHF 1'234.–  | CHF | 123400
          0.125        | KWD | 125
          """)
  void readsWhatSpreadsheetsShow(String cell, String currency, long minorUnits) {
    assertThat(ANY.parse(cell, currency)).isEqualTo(minorUnits);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1,234                | ambiguous
          1.234                | ambiguous
          001,250              | ambiguous
          000.250              | ambiguous
          0.125                | whole number
          1.23E+15             | exponent
          -5                   | negative
          -5,-                 | negative
          5,00-                | negative
          5-                   | negative
          (5.00)               | negative
          $5                   | not an amount in EUR
          $-                   | not an amount in EUR
          (-)                  | negative
          5%                   | not an amount in EUR
          5k                   | not an amount in EUR
          12,34.5              | not an amount
          01.02.2024           | not an amount
          n/a                  | not an amount
          92233720368547758.08 | too large
          """)
  void refusesWhatItWouldHaveToGuess(String cell, String why) {
    assertThatThrownBy(() -> ANY.parse(cell, "EUR")).hasMessageContainingAll(cell, why);
  }

  @ParameterizedTest
  @CsvSource({"kr.500,DKK", "Rs.25000,LKR", "S/.800,PEN", "Rp.750000,IDR", "EUR.50,EUR"})
  void aDotAfterASymbolIsNotTakenForTheDecimalPoint(String cell, String currency) {
    assertThatThrownBy(() -> ANY.parse(cell, currency)).hasMessageContaining("ambiguous");
    assertThatThrownBy(() -> new Amounts('.', false).parse(cell, currency))
        .hasMessageContaining("ambiguous");
    assertThat(new Amounts(',', false).parse(cell, currency))
        .isEqualTo(100 * Long.parseLong(cell.replaceAll("\\D", "")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"€1,250.00", "1250.00", "1250 EUR", "1.250,-"})
  void whatIsWrittenAsEurosIsNotReadAsCents(String cell) {
    assertThatThrownBy(() -> new Amounts(null, true).parse(cell, "EUR"))
        .hasMessageContaining("--minor-units");
  }

  @Test
  void aStatedDecimalMarkSettlesTheAmbiguity() {
    assertThat(new Amounts('.', false).parse("1,234", "EUR")).isEqualTo(123400);
    assertThat(new Amounts('.', false).parse("001,250", "EUR")).isEqualTo(125000);
    assertThat(new Amounts(',', false).parse("1,234", "KWD")).isEqualTo(1234);
    assertThatThrownBy(() -> new Amounts('.', false).parse("12,50", "EUR"))
        .hasMessageContaining("--decimal");
  }
}
