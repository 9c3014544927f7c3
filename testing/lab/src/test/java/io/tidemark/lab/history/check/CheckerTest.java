package io.tidemark.lab.history.check;

import static io.tidemark.api.TxStatus.COMMITTED;
import static io.tidemark.api.TxStatus.INVALID;
import static io.tidemark.api.TxStatus.PENDING;
import static io.tidemark.lab.history.check.Violation.Promise.COMMITTED_IS_FOR_GOOD;
import static io.tidemark.lab.history.check.Violation.Promise.COMMITTED_READS;
import static io.tidemark.lab.history.check.Violation.Promise.CURRENT_READS;
import static io.tidemark.lab.history.check.Violation.Promise.EVERY_ID_BECOMES_FINAL;
import static io.tidemark.lab.history.check.Violation.Promise.EXACTLY_ONCE;
import static io.tidemark.lab.history.check.Violation.Promise.INVALID_IS_GONE;
import static io.tidemark.lab.history.check.Violation.Promise.NO_MAJORITY_NO_COMMIT;
import static io.tidemark.lab.history.check.Violation.Promise.OLD_DISKS_CATCH_UP;
import static io.tidemark.lab.history.check.Violation.Promise.SERIALIZABLE;
import static io.tidemark.lab.history.check.Violation.Promise.STATUS_MOVES_FORWARD;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.lab.history.Event;
import io.tidemark.lab.history.Event.Cell;
import io.tidemark.lab.history.Event.Question;
import io.tidemark.lab.history.Event.Scope;
import io.tidemark.lab.history.Event.Span;
import io.tidemark.lab.history.Event.View;
import io.tidemark.lab.history.Request;
import io.tidemark.lab.history.check.Violation.Promise;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Each test continues one lawful story: node a commits w1 as 1.1, issues w2 as 1.2 and shows it,
 * and is deposed. Node b commits 2.2, which makes 1.2 Invalid, and w3 as 2.3.
 */
class CheckerTest {
  private static final Request W1 = put("w1", "x");
  private static final Request W2 = put("w2", "x");
  private static final Request W3 = put("w3", "y");
  private static final String AT_1_1 = "count=1@1.1 x=w1@1.1";
  private static final String AT_1_2 = "count=2@1.2 x=w2@1.2";
  private static final String AT_2_3 = "count=2@2.3 x=w1@1.1 y=w3@2.3";
  private static final Question CURRENT = view(View.CURRENT);

  private final List<Event> events = new ArrayList<>();
  private long clock;

  @BeforeEach
  void aLeaderIsDeposed() {
    write("a", W1, "1.1", COMMITTED);
    write("a", W2, "1.2", PENDING);
    read("a", CURRENT, "1.2", false, AT_1_2);
    write("b", W3, "2.3", COMMITTED);
    told("b", "1.2", INVALID);
  }

  @Test
  void aLawfulHistoryHasNoViolation() {
    read("a", view(View.COMMITTED), "1.1", true, AT_1_1);
    read("c", view(View.LINEARIZABLE), "2.3", true, AT_2_3);
    read("c", new Question(Scope.REGISTERS, View.CURRENT, id("2.2"), null), "2.2", true, AT_1_1);
    events.add(new Event.Issued(span("c"), W1, id("1.1"), COMMITTED, false, true));
    write("c", W2, "2.4", COMMITTED);
    write("c", edit("w4", Map.of("x", id("2.4"), "z", TxId.ZERO)), "2.5", COMMITTED);
    assertThat(Checker.check(events)).isEmpty();
  }

  @Test
  void answersToRequestsThatBeganEarlyEnoughMayBeOld() {
    events.add(new Event.Told(new Span("a", 5, 100), id("1.2"), PENDING));
    events.add(new Event.Read(new Span("a", 5, 101), CURRENT, id("1.2"), false, rows(AT_1_2)));
    assertThat(Checker.check(events)).isEmpty();
  }

  @Test
  void aReadMayFailForItsCallersWriteOnThatNode() {
    events.add(new Event.Notice(span("a"), id("1.2")));
    assertThat(Checker.check(events)).isEmpty();
  }

  @Test
  void aReadMayFailForAVersionThatIsUndoneWhileItRuns() {
    events.add(new Event.Notice(new Span("b", 5, 100), id("1.2")));
    assertThat(Checker.check(events)).isEmpty();
  }

  @Test
  void catchesAReadFailingForAWriteThatItsCallerDidNotMakeThere() {
    events.add(new Event.Notice(span("b"), id("1.2")));
    assertBroken(CURRENT_READS);
  }

  @Test
  void catchesACommittedWriteTurningInvalid() {
    told("c", "2.3", INVALID);
    assertBroken(COMMITTED_IS_FOR_GOOD);
  }

  @Test
  void catchesTwoCommitsAtOnePlaceInTheLog() {
    told("c", "3.3", COMMITTED);
    assertBroken(COMMITTED_IS_FOR_GOOD);
  }

  @Test
  void catchesReplicasThatDiffer() {
    events.add(new Event.Digest(span("a"), id("2.3"), "aa"));
    events.add(new Event.Digest(span("b"), id("2.3"), "bb"));
    assertBroken(COMMITTED_IS_FOR_GOOD);
  }

  @Test
  void catchesPendingAfterCommittedOnAnotherNode() {
    told("c", "2.3", PENDING);
    assertBroken(STATUS_MOVES_FORWARD);
  }

  @Test
  void catchesPendingAfterInvalid() {
    told("a", "1.2", PENDING);
    assertBroken(STATUS_MOVES_FORWARD);
  }

  @Test
  void catchesCommittedAfterInvalid() {
    told("a", "1.2", COMMITTED);
    assertBroken(STATUS_MOVES_FORWARD);
  }

  @Test
  void catchesAnIssuedIdBeingDenied() {
    events.add(new Event.Denied(span("c"), id("2.3")));
    assertBroken(STATUS_MOVES_FORWARD);
  }

  @Test
  void aWatermarkMayFallOnlyAcrossARestart() {
    events.add(new Event.Watermark(span("c"), id("2.3"), 1000, true));
    events.add(new Event.Watermark(span("c"), id("2.2"), 1, false));
    assertThat(Checker.check(events)).isEmpty();
    events.add(new Event.Watermark(span("c"), id("1.1"), 1000, false));
    assertBroken(STATUS_MOVES_FORWARD);
  }

  @Test
  void catchesARestartedNodeServingBelowItsOldWatermark() {
    events.add(new Event.Watermark(span("c"), id("2.3"), 1000, true));
    events.add(new Event.Watermark(span("c"), id("2.2"), 1, true));
    assertBroken(OLD_DISKS_CATCH_UP);
  }

  @Test
  void catchesACutOffLeaderShowingAnInvalidWrite() {
    read("a", CURRENT, "1.2", false, AT_1_2);
    assertBroken(INVALID_IS_GONE);
  }

  @Test
  void catchesThatEvenIfNobodyHadAskedForTheStatusYet() {
    events.removeLast();
    read("a", CURRENT, "1.2", false, AT_1_2);
    told("b", "1.2", INVALID);
    assertBroken(INVALID_IS_GONE);
  }

  @Test
  void catchesAnIndexEntryThatARollbackMissed() {
    write("b", new Request.Hold("h"), "2.4", PENDING);
    told("c", "2.4", INVALID);
    told("c", "3.4", COMMITTED);
    read("b", new Question(Scope.HOLDS, View.CURRENT, null, null), "3.4", false, "h=h@2.4");
    assertBroken(INVALID_IS_GONE);
  }

  @Test
  void catchesACommittedReadThatIsUndone() {
    read("b", view(View.COMMITTED), "2.4", true, AT_2_3);
    told("c", "2.4", INVALID);
    assertBroken(COMMITTED_READS);
  }

  @Test
  void catchesACommittedReadOfTwoVersions() {
    read("c", view(View.COMMITTED), "2.3", true, "count=1@1.1 x=w1@1.1 y=w3@2.3");
    assertBroken(COMMITTED_READS);
  }

  @Test
  void catchesAFeedWithAGapOrAnInvalidWrite() {
    events.add(new Event.Fed(span("c"), TxId.ZERO, id("2.3"), List.of(id("1.1"), id("2.3"))));
    assertThat(Checker.check(events)).isEmpty();
    events.add(new Event.Fed(span("c"), TxId.ZERO, id("2.3"), List.of(id("2.3"))));
    assertBroken(COMMITTED_READS);
    events.add(new Event.Fed(span("c"), id("1.1"), id("2.3"), List.of(id("1.2"), id("2.3"))));
    assertBroken(INVALID_IS_GONE);
  }

  @Test
  void catchesAStaleLinearizableRead() {
    read("a", view(View.LINEARIZABLE), "1.1", true, AT_1_1);
    assertBroken(COMMITTED_READS);
  }

  @Test
  void catchesAReadThatLacksTheClientsOwnWrite() {
    read("b", CURRENT, "2.2", true, AT_1_1);
    assertBroken(CURRENT_READS);
  }

  @Test
  void catchesASilentStepBackFromAnInvalidWrite() {
    read("a", new Question(Scope.REGISTERS, View.CURRENT, null, id("1.2")), "2.3", true, AT_2_3);
    assertBroken(CURRENT_READS);
  }

  @Test
  void catchesATornReadOfAVersionThatWasLaterUndone() {
    events.add(
        new Event.Read(
            new Span("a", 5, 100), CURRENT, id("1.2"), false, rows("count=2@1.2 x=w1@1.1")));
    assertBroken(CURRENT_READS);
  }

  @Test
  void catchesACommitWithoutAMajority() {
    long start = clock;
    write("b", put("w4", "x"), "2.4", COMMITTED);
    events.add(new Event.NoMajority(new Span("", start, ++clock)));
    assertBroken(NO_MAJORITY_NO_COMMIT);
  }

  @Test
  void catchesARefusedWriteTakingEffect() {
    events.add(new Event.Refused(span("c"), put("w4", "x"), "UNAVAILABLE"));
    read("c", CURRENT, "2.4", true, "count=3@2.4 x=w4@2.4 y=w3@2.3");
    assertBroken(NO_MAJORITY_NO_COMMIT);
  }

  @Test
  void aDuplicateMayNameTheUndoneOfferOfAnAttemptThatIsStillInFlight() {
    Request raced = put("w4", "x");
    events.add(new Event.Issued(new Span("a", 6, 7), raced, id("1.3"), INVALID, false, true));
    var inFlight = new Span("b", 5, ++clock);
    events.add(new Event.Issued(inFlight, raced, id("2.4"), COMMITTED, false, false));
    assertThat(Checker.check(events)).isEmpty();
  }

  @Test
  void catchesADuplicateOfARefusedWrite() {
    Request refused = put("w4", "x");
    events.add(new Event.Refused(new Span("b", 4, 5), refused, "UNAVAILABLE"));
    events.add(new Event.Issued(new Span("a", 6, 7), refused, id("1.3"), INVALID, false, true));
    write("b", refused, "2.4", COMMITTED);
    assertBroken(NO_MAJORITY_NO_COMMIT);
  }

  @Test
  void anInvalidReplyAccountsForItsOwnIdAndNoOther() {
    Request late = put("w4", "x");
    events.add(
        new Event.Read(
            new Span("a", 5, 6), CURRENT, id("1.3"), false, rows("count=3@1.3 x=w4@1.3")));
    write("a", late, "1.3", INVALID);
    assertThat(Checker.check(events)).isEmpty();
    events.add(new Event.Refused(span("b"), late, "OVERLOADED"));
    read("b", CURRENT, "2.4", true, "count=3@2.4 x=w4@2.4 y=w3@2.3");
    assertBroken(NO_MAJORITY_NO_COMMIT);
  }

  @Test
  void catchesALostUpdateOnARolledBackVersion() {
    write("b", edit("w4", Map.of("x", id("1.2"))), "2.4", COMMITTED);
    assertBroken(SERIALIZABLE);
  }

  @Test
  void catchesAPhantom() {
    write("b", edit("w4", Map.of("y", TxId.ZERO)), "2.4", COMMITTED);
    assertBroken(SERIALIZABLE);
  }

  @Test
  void catchesAnOverdraft() {
    for (int i = 0; i <= Request.FUNDS; i++) {
      assertThat(Checker.check(events)).isEmpty();
      write("b", new Request.Hold("h" + i), "2." + (4 + i), COMMITTED);
    }
    assertBroken(SERIALIZABLE);
  }

  @Test
  void catchesOneIdForTwoTransactions() {
    write("b", put("w4", "x"), "2.3", COMMITTED);
    assertBroken(SERIALIZABLE);
  }

  @Test
  void catchesADuplicateTakingEffect() {
    write("c", W1, "2.4", COMMITTED);
    assertBroken(EXACTLY_ONCE);
  }

  @Test
  void catchesADuplicateThatOnlyTheCounterShows() {
    events.add(new Event.Unknown(span("c"), W1, null));
    read("c", CURRENT, "2.4", true, "count=3@2.4 x=w1@1.1 y=w3@2.3");
    assertBroken(COMMITTED_READS);
  }

  @Test
  void catchesADeclineTurningIntoAPayment() {
    var release = new Request.Release("w4", "h");
    events.add(new Event.Issued(span("b"), release, id("2.4"), COMMITTED, true, false));
    write("b", new Request.Hold("h"), "2.5", COMMITTED);
    write("b", release, "2.6", COMMITTED);
    assertBroken(EXACTLY_ONCE);
  }

  @Test
  void catchesADuplicateBeingToldToStartAfresh() {
    events.add(new Event.Refused(span("c"), W3, "CONFLICT"));
    assertBroken(EXACTLY_ONCE);
  }

  @Test
  void catchesAnIdThatStaysPending() {
    write("b", put("w4", "x"), "2.4", PENDING);
    assertBroken(EVERY_ID_BECOMES_FINAL);
  }

  @Test
  void catchesAnOldDiskAnswering() {
    events.add(new Event.OldDisk(span("c")));
    read("c", view(View.COMMITTED), "1.1", true, AT_1_1);
    assertBroken(OLD_DISKS_CATCH_UP);
  }

  private void assertBroken(Promise promise) {
    assertThat(Checker.check(events)).extracting(Violation::promise).contains(promise);
  }

  private void write(String node, Request request, String id, TxStatus status) {
    events.add(new Event.Issued(span(node), request, id(id), status, false, false));
  }

  private void told(String node, String id, TxStatus status) {
    events.add(new Event.Told(span(node), id(id), status));
  }

  private void read(String node, Question question, String asOf, boolean committed, String rows) {
    events.add(new Event.Read(span(node), question, id(asOf), committed, rows(rows)));
  }

  private Span span(String node) {
    return new Span(node, ++clock, ++clock);
  }

  private static Map<String, Cell> rows(String text) {
    var rows = new TreeMap<String, Cell>();
    for (String row : text.split(" ", -1)) {
      String[] parts = row.split("[=@]", -1);
      rows.put(parts[0], new Cell(parts[1], id(parts[2])));
    }
    return rows;
  }

  private static Question view(View view) {
    return new Question(Scope.REGISTERS, view, null, null);
  }

  private static Request put(String name, String key) {
    return new Request.Edit(name, Map.of(), false, Set.of(key), Set.of());
  }

  private static Request edit(String name, Map<String, TxId> read) {
    return new Request.Edit(name, read, false, Set.of("z"), Set.of());
  }

  private static TxId id(String text) {
    return TxId.parse(text);
  }
}
