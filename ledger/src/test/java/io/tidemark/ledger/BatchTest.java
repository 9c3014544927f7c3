package io.tidemark.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.util.RawValue;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Json;
import io.tidemark.ledger.Batch.Call;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BatchTest extends LedgerFixture {
  @Test
  void aHoldThatABatchPlacesAndEndsIsRecorded() {
    Call hold = new Call(Ledger.HOLD, new Hold("a/h", "a/1", "b/1", 5, "EUR", null, null));
    Call capture = new Call(Ledger.CAPTURE, new Capture("a/h", null, null, null));

    assertThat(store.call(A, Ledger.BATCH, batch(hold, capture))).isEqualTo("ok");

    assertThat(store.rows(Tables.PASSING_HOLDS)).hasSize(1);
  }

  @Test
  void eachPaymentOfABatchKeepsItsOwnRecord() {
    assertThat(store.call(A, Ledger.BATCH, batch(pay("a/1", 10), pay("a/1", 10)))).isEqualTo("ok");
    assertThat(store.rows(Tables.PAYMENTS)).hasSize(2);
    assertThat(statement("b/1").balance()).isEqualTo(120);
  }

  @Test
  void oneDeclineUndoesAll() {
    assertThat(store.call(A, Ledger.BATCH, batch(pay("a/2", 1), pay("a/1", 60), pay("a/1", 60))))
        .isEqualTo("insufficient_funds");
    assertThat(statement("a/2").balance()).isEqualTo(100);
  }

  @Test
  void aCallSeesThoseBeforeIt() {
    Call hold = new Call(Ledger.HOLD, new Hold("a/h", "a/1", "b/1", 5, "EUR", null, null));
    Call capture = new Call(Ledger.CAPTURE, new Capture("a/h", null, null, null));
    assertThat(store.call(A, Ledger.BATCH, batch(hold, capture, capture)))
        .isEqualTo("no_such_hold");
    assertThat(store.call(A, Ledger.BATCH, batch(hold, capture))).isEqualTo("ok");
  }

  @Test
  void eachCallIsCheckedAsIfItCameAlone() {
    assertThatThrownBy(() -> store.call(A, Ledger.BATCH, batch(pay("a/1", 1), pay("c/1", 1))))
        .hasMessage("calls.1: a may not act for c/1");
    var fraction = Map.of("from", "a/1", "to", "b/1", "amount", 1.0, "currency", "EUR");
    for (Call bad :
        List.of(
            new Call(Ledger.TRANSFER, fraction),
            new Call(Ledger.BATCH, batch(pay("a/1", 1))),
            new Call("other.call", Map.of()))) {
      assertRefused(ErrorCode.BAD_REQUEST, A, Ledger.BATCH, batch(bad));
    }
  }

  private static Batch batch(Call... calls) {
    return new Batch(List.of(calls));
  }

  private static Call pay(String from, long amount) {
    return new Call(Ledger.TRANSFER, new Transfer(from, "b/1", amount, "EUR", null));
  }

  @Test
  void aCallsArgumentsAreKeptAsTextSinceATreeTakesFiftyTimesTheSpace() {
    String json = "{\"calls\":[{\"procedure\":\"p\",\"arguments\":[[[]],1.10,\"\\uD83D\"]}]}";
    Batch batch = Json.read(Bytes.utf8(json), Batch.class);
    assertThat(batch.calls().get(0).arguments()).isInstanceOf(RawValue.class);
    assertThat(Json.write(batch).asUtf8()).isEqualTo(json);
  }
}
