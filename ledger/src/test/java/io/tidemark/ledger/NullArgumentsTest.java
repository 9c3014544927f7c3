package io.tidemark.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.TidemarkException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NullArgumentsTest extends LedgerFixture {
  private static final String HOLD =
      "'hold':'a/h2','from':'a/1','to':'b/1','amount':1,'currency':'EUR'";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "capture | amount | {'hold':'a/h','amount':null}",
        "hold | expires_at_ms | {" + HOLD + ",'expires_at_ms':null}",
        "hold | controller | {'controller':null," + HOLD + "}",
        "grant | account | {'grantee':'b','level':'spend','account':null}",
        "amend | if_revision | {'changes':[{'account':'a/1','details':'','if_revision':null}]}",
        "cutoff | at_ms | {'at_ms':null}",
        "cutoff | until_ms | {'at_ms':1900000000000,'until_ms':null}",
        "policy | procedure | {'procedure':null}"
      })
  void nullIsRefusedWhereLeavingTheFieldOutMeansAllOrNoLimit(
      String procedure, String field, String arguments) {
    hold("a/h", 10, null);
    String json = arguments.replace('\'', '"');
    String batch =
        "{\"calls\":[{\"procedure\":\"ledger.%s\",\"arguments\":%s}]}".formatted(procedure, json);

    assertThatThrownBy(() -> store.call(A, "ledger." + procedure, json))
        .isInstanceOf(TidemarkException.class)
        .hasMessageContaining(field + ": null is no value");
    assertThatThrownBy(() -> store.call(A, Ledger.BATCH, batch))
        .hasMessageContaining(field + ": null is no value");
  }

  @Test
  void aCaptureThatLeavesOutItsAmountPaysAllAndMayHaveANullMessage() {
    hold("a/h", 10, null);

    assertThat(store.call(A, Ledger.CAPTURE, "{\"hold\":\"a/h\",\"message\":null}"))
        .isEqualTo("ok");

    assertThat(statement("b/1").balance()).isEqualTo(110);
  }
}
