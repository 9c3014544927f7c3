package io.tidemark.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Principal;
import io.tidemark.api.RequestId;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Sweep;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HoldsTest extends LedgerFixture {
  @Test
  void heldMoneyCannotBeSpentOrHeldAgain() {
    assertThat(hold("a/h", 80, null)).isEqualTo("ok");
    assertThat(transfer(A, "a/1", "c/1", 21)).isEqualTo("insufficient_funds");
    assertThat(hold("a/other", 21, null)).isEqualTo("insufficient_funds");
    assertThat(hold("a/h", 1, null)).isEqualTo("hold_exists");
    assertThat(statement("a/1"))
        .isEqualTo(new Queries.Statement("a/1", "EUR", 100, 20, 80, 1, null, null, null));
  }

  @Test
  void aHoldIsCapturedInPartsUntilNothingIsLeft() {
    hold("a/h", 80, null);
    assertThat(capture(B, 30L, null)).isEqualTo("ok");
    assertThat(openHolds()).extracting(Hold::amount).containsExactly(50L);
    assertThat(capture(B, 51L, null)).isEqualTo("exceeds_hold");
    assertThat(capture(B, null, null)).isEqualTo("ok");
    assertThat(capture(B, 1L, null)).isEqualTo("no_such_hold");
    assertThat(openHolds()).isEmpty();
    assertThat(statement("b/1").available()).isEqualTo(180);
  }

  @Test
  void aFinalCaptureGivesTheRestBack() {
    hold("a/h", 80, null);
    capture(A, 30L, true);
    assertThat(statement("a/1").available()).isEqualTo(70);
    assertThat(openHolds()).isEmpty();
  }

  /** The ledger has no versions, so nothing would build a new index, or rebuild a changed one. */
  @Test
  void theLedgersIndexesAreThoseThatEarlierReleasesFilled() {
    assertThat(
            new Ledger()
                .tables().stream()
                    .flatMap(
                        table ->
                            table.indexes().stream()
                                .map(index -> table.name() + "/" + index.name())))
        .containsExactly("l.ho/l.payee");
    for (Hold hold :
        List.of(
            new Hold("a/h", "a/1", "b/1", 1, "EUR", null, null),
            new Hold("a/i", "a/2", "b/2", 900, "USD", 5L, "rent"))) {
      assertThat(Tables.HOLDS_BY_PAYEE.extractor().indexKey(Bytes.utf8(hold.hold()), hold.encode()))
          .isEqualTo(Bytes.utf8("b/"));
    }
  }

  @Test
  void aHoldIsReleasedOnce() {
    hold("a/h", 80, null);
    assertThat(store.call(B, Ledger.RELEASE, new Release("a/h"))).isEqualTo("ok");
    assertThat(store.call(B, Ledger.RELEASE, new Release("a/h"))).isEqualTo("no_such_hold");
    assertThat(statement("a/1").available()).isEqualTo(100);
  }

  @Test
  void aLateCaptureCannotBePaidFromANewHoldOfTheSameName() {
    hold("a/h", 10, null);
    store.call(A, Ledger.RELEASE, new Release("a/h"));
    assertThat(hold("a/h", 90, null)).isEqualTo("hold_exists");
    assertThat(capture(B, null, null)).isEqualTo("no_such_hold");

    hold("a/paid", 10, null);
    store.call(B, Ledger.CAPTURE, new Capture("a/paid", null, null, null));
    assertThat(hold("a/paid", 10, null)).isEqualTo("hold_exists");
  }

  /** A late capture cannot be paid from a new hold whose name was last used under 0.1.0. */
  @Test
  void aLateCaptureCannotBePaidFromANewHoldNamedAsOneOfTheFirstRelease() {
    hold("a/h", 10, null);
    store.call(A, Ledger.RELEASE, new Release("a/h"));
    store.forgetKeys();

    assertThat(hold("a/h", 90, null)).isEqualTo("hold_exists");
    long nowMs = store.now.toEpochMilli();
    assertThat(hold("a/" + RequestId.uuid7(nowMs - 1, 0, 0).asUtf8(), 9, null))
        .isEqualTo("hold_exists");
    assertThat(hold("a/" + RequestId.uuid7(nowMs + 1, 0, 0).asUtf8(), 9, null)).isEqualTo("ok");
  }

  @Test
  void aLateCaptureOfSuchAHoldTakesNoNewOne() {
    hold("a/h", 10, null);
    store.call(A, Ledger.RELEASE, new Release("a/h"));
    store.forgetKeys();
    hold("a/h", 90, null);

    assertThat(store.call(B, Ledger.CAPTURE, new Capture("a/h", null, null, null)))
        .as("the late capture")
        .isNotEqualTo("ok");
  }

  @Test
  void anOperatorReleasesTheHoldOfARevokedBankButCannotCaptureIt() {
    hold("a/h", 80, null);
    store.revoke("a");
    assertRefused(
        ErrorCode.FORBIDDEN, OPERATOR, Ledger.CAPTURE, new Capture("a/h", 1L, null, null));
    assertThat(store.call(OPERATOR, Ledger.RELEASE, new Release("a/h"))).isEqualTo("ok");
    assertThat(statement("a/1").available()).isEqualTo(100);
  }

  @Test
  void aHoldExpiresAtItsTimeAndNotBefore() {
    hold("a/h", 80, store.now.toEpochMilli() + 10);
    assertThat(store.call(OPERATOR, Ledger.EXPIRE, new Release("a/h")))
        .isEqualTo("hold_not_expired");
    store.now = store.now.plusMillis(10);
    assertThat(capture(B, null, null)).isEqualTo("hold_expired");
    assertThat(store.call(OPERATOR, Ledger.EXPIRE, new Release("a/h"))).isEqualTo("ok");
    assertThat(statement("a/1").available()).isEqualTo(100);
  }

  @Test
  void aSweptHoldLapsesAndAnswersAsExpiredForADay() {
    hold("a/h", 80, store.now.toEpochMilli() + 10);
    hold("a/never", 5, null);
    assertThat(sweep()).isEmpty();
    assertThat(store.call(OPERATOR, Ledger.LAPSE, new Release("a/h")))
        .isEqualTo("hold_not_expired");
    store.now = store.now.plusMillis(10);
    assertRefused(ErrorCode.FORBIDDEN, A, Ledger.LAPSE, new Release("a/h"));

    assertThat(sweep()).containsExactly("ok");
    assertThat(statement("a/1").available()).isEqualTo(95);
    assertThat(capture(B, null, null)).isEqualTo("hold_expired");
    assertThat(capture(C, null, null)).isEqualTo("no_such_hold");
    assertThat(sweep()).isEmpty();

    store.now = store.now.plus(Duration.ofDays(1));
    assertThat(sweep()).containsExactly("ok");
    assertThat(store.rows(Tables.LAPSED_HOLDS)).isEmpty();
    assertThat(hold("a/h", 1, null)).isEqualTo("hold_exists");
  }

  @Test
  void releasingAHoldThatHasLapsedSucceedsOnceAndGivesNothingBackAgain() {
    hold("a/h", 80, store.now.toEpochMilli() + 10);
    store.now = store.now.plusMillis(10);
    sweep();
    assertThat(store.call(A, Ledger.EXPIRE, new Release("a/h"))).isEqualTo("ok");
    assertThat(store.call(A, Ledger.RELEASE, new Release("a/h"))).isEqualTo("no_such_hold");
    assertThat(statement("a/1").available()).isEqualTo(100);
  }

  @Test
  void bothPartiesAndNoOtherSeeHowEachHoldEnded() {
    hold("a/h", 50, null);
    hold("a/released", 20, null);
    hold("a/lapsed", 7, store.now.toEpochMilli() + 10);
    capture(B, 30L, true);
    store.call(B, Ledger.RELEASE, new Release("a/released"));
    store.now = store.now.plusMillis(10);
    sweep();

    var query = new Queries.OfPair("a", "b", null, null);
    for (Principal party : List.of(A, B)) {
      assertThat(((Queries.EndedHolds) store.call(party, Ledger.ENDED_HOLDS, query)).holds())
          .extracting(EndedHold::hold, EndedHold::how, EndedHold::returned)
          .containsExactly(
              tuple("a/h", EndedHold.How.CAPTURED, 20L),
              tuple("a/released", EndedHold.How.RELEASED, 20L),
              tuple("a/lapsed", EndedHold.How.EXPIRED, 7L));
    }
    assertRefused(ErrorCode.FORBIDDEN, C, Ledger.ENDED_HOLDS, query);
  }

  /** One round of the leader's sweeps, and the outcomes of their calls. */
  private List<Object> sweep() {
    List<Object> outcomes = new ArrayList<>();
    for (Sweep sweep : new Ledger().sweeps()) {
      for (var row : Map.copyOf(store.rows(sweep.table())).entrySet()) {
        var found = new Row(row.getKey(), row.getValue(), TxId.ZERO);
        Instant due = sweep.due().at(found);
        if (due != null && !due.isAfter(store.now)) {
          outcomes.add(store.call(OPERATOR, sweep.procedure(), sweep.arguments().apply(found)));
        }
      }
    }
    return outcomes;
  }

  @Test
  void aHoldNeedsAPayeeInItsCurrency() {
    assertThat(store.call(A, Ledger.HOLD, new Hold("a/h", "a/1", "b/usd", 1, "EUR", null, null)))
        .isEqualTo("no_such_account");
  }

  @Test
  void aStrangerCannotTellThatAHoldExists() {
    hold("a/h", 80, null);
    assertThat(capture(C, null, null)).isEqualTo("no_such_hold");
    assertThat(store.call(C, Ledger.RELEASE, new Release("a/h"))).isEqualTo("no_such_hold");
    assertRefused(ErrorCode.FORBIDDEN, C, Ledger.HOLDS, new Queries.OfBank("b"));
  }

  private Object capture(Principal caller, Long amount, Boolean releaseRest) {
    return store.call(caller, Ledger.CAPTURE, new Capture("a/h", amount, releaseRest, null));
  }

  private List<Hold> openHolds() {
    return ((Queries.OpenHolds) store.call(B, Ledger.HOLDS, new Queries.OfBank("b"))).holds();
  }
}
