package io.tidemark.store.txn.request;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.store.data.Envelope;
import io.tidemark.store.data.RequestRow;
import io.tidemark.store.data.Verdict;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.Result;
import io.tidemark.store.txn.sequence.Leader;
import io.tidemark.store.window.WindowLimits;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which attempts under one request ID are the same request. */
class FingerprintsTest {
  private static final Bytes ID = Bytes.utf8("id");
  private static final String FIRST = "{'to':'b','legs':[1,2],'note':{'x':1,'y':'2'}}";

  private final Leader leader =
      new Leader(
          WindowLimits.defaults(),
          new Leader.App(
              "app", List.of(), List.of(new Procedure<>("pay", Object.class, (_, _) -> "paid"))));

  private static Request request(String json) {
    var call = new Operation.Call("pay", Bytes.utf8(json.replace('\'', '"')));
    return new Request(Leader.ADMIN, ID, 0, call);
  }

  @Test
  void aResendMayBeSpacedEscapedAndOrderedOtherwise() {
    Outcome.Applied first = leader.execute(request(FIRST)).applied();

    Request resend = request(" { 'note': {'y': '2', 'x': 1},\n 'legs': [1, 2], 'to': '\\u0062' }");

    assertThat(leader.execute(resend).outcome)
        .isEqualTo(new Outcome.Applied(first.id(), first.result(), true));
  }

  @Test
  void anyOtherDifferenceMakesAnotherRequest() {
    leader.execute(request(FIRST));

    assertThat(
            List.of(
                "{'to':'c','legs':[1,2],'note':{'x':1,'y':'2'}}",
                "{'to':'b','legs':[2,1],'note':{'x':1,'y':'2'}}",
                "{'to':'b','legs':[[1],2],'note':{'x':1,'y':'2'}}",
                "{'to':'b','legs':[1,2],'note':{'y':1,'x':'2'}}",
                "{'to':'b','legs':[1,2],'note':{'x':1,'y':2}}",
                "{'to':'b','legs':[1,2],'note':{'x':1},'y':'2'}",
                FIRST + "1",
                "{'to':",
                "[".repeat(100_000),
                ""))
        .map(json -> ((Outcome.Refused) leader.execute(request(json)).outcome).error().code())
        .containsOnly(ErrorCode.REQUEST_ID_REUSED);
  }

  @Test
  void aRowOfTheFirstReleaseMatchesTheSameBytes() {
    Request resend = request(FIRST);
    byte[] arguments = ((Operation.Call) resend.operation()).arguments().array();
    long call =
        31 * Hashing.farmHashFingerprint64().hashBytes(arguments).asLong() + "pay".hashCode();
    var stored = new Envelope(0, Leader.ADMIN, "pay", ID, 31 * call + "ADMIN".hashCode());
    byte[] row = RequestRow.of(stored, Verdict.RETURNED, Bytes.EMPTY, 7).value().array();

    Outcome answer =
        RequestRecord.of(resend, 0).answerIn(_ -> new Versioned(1, 7, row), ID, OldSpellings.ANY);

    assertThat(answer).isEqualTo(new Outcome.Applied(new TxId(1, 7), Result.NONE, true));
  }

  @Test
  void theFingerprintOfACallIsFrozen() {
    assertThat(RequestRecord.of(request(FIRST), 0).envelope().fingerprint())
        .isEqualTo(1860276787687563257L);
  }
}
