package io.tidemark.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.procedure.RecordKey;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatementsTest extends LedgerFixture {
  private static final Statements.Query OF_A1 =
      new Statements.Query("a/1", null, null, null, null, null, null);

  @Test
  void aCycleHasItsOwnEntriesAndBalancesWhateverFollowed() {
    transfer(A, "a/1", "b/1", 10);
    store.call(OPERATOR, Ledger.CLOSE, new Close("first"));
    transfer(C, "c/1", "a/1", 5);
    transfer(A, "a/2", "a/1", 1);
    store.call(OPERATOR, Ledger.FUND, new Fund("a/1", 50, "EUR", "wire"));
    var legs = List.of(new Netting.Leg("a/1", -7), new Netting.Leg("b/1", 7));
    store.call(OPERATOR, Ledger.NET, new Netting("EUR", legs, null));
    store.call(OPERATOR, Ledger.CLOSE, new Close("second"));
    transfer(A, "a/1", "b/1", 20);

    var account = whole(A, new Statements.Query("a/1", null, "second", null, null, null, null));
    assertThat(account.entries())
        .extracting(Entry::kind, Entry::counterparty, Entry::amount)
        .containsExactly(
            tuple("transfer", "c/1", 5L),
            tuple("transfer", "a/2", 1L),
            tuple("funding", null, 50L),
            tuple("netting", null, -7L));
    assertThat(account.opening()).isEqualTo(Map.of("EUR", 90L));
    assertThat(account.closing()).isEqualTo(Map.of("EUR", 139L));

    var bank = whole(AUDITOR, new Statements.Query(null, "a", "second", null, null, null, null));
    assertThat(bank.entries()).extracting(Entry::amount).containsExactly(5L, -1L, 1L, 50L, -7L);
    assertThat(bank.opening()).isEqualTo(Map.of("EUR", 190L));
    assertThat(bank.closing()).isEqualTo(Map.of("EUR", 238L));
  }

  @Test
  void anAccountThatIsOpenedLaterChangesNoClosedCycle() {
    transfer(A, "a/1", "b/1", 10);
    store.call(OPERATOR, Ledger.CLOSE, new Close("first"));
    var first = new Statements.Query(null, "a", "first", null, null, null, null);
    Statements.Page before = whole(A, first);
    store.call(ADMIN, Ledger.OPEN, open("a/new", "EUR", 5000));
    store.call(OPERATOR, Ledger.CLOSE, new Close("second"));

    assertThat(whole(A, first).opening()).isEqualTo(before.opening());
    assertThat(whole(A, first).closing()).isEqualTo(before.closing());
    var second = whole(A, new Statements.Query(null, "a", "second", null, null, null, null));
    assertThat(second.opening()).isEqualTo(before.closing());
    assertThat(second.entries())
        .extracting(Entry::kind, Entry::account, Entry::amount)
        .containsExactly(tuple("opening", "a/new", 5000L));
    assertThat(
            whole(A, new Statements.Query("a/new", null, "first", null, null, null, null))
                .closing())
        .isEqualTo(Map.of("EUR", 0L));
  }

  @Test
  void adjacentSpansOfTimeShareOutEveryEntryThoughArrivalsAreOutOfOrder() {
    store.call(OPERATOR, Ledger.LIMIT, new Limit("a/1", 1_000_000));
    var random = new Random(1);
    Instant start = store.now.plusMillis(1); // After the accounts were opened.
    for (int i = 0; i < 1200; i++) {
      store.now = start.plusMillis(50L * i + random.nextInt(2000));
      transfer(A, "a/1", random.nextBoolean() ? "b/1" : "c/1", 1 + random.nextInt(9));
    }
    List<Entry> joined = new ArrayList<>();
    Map<String, Long> balance = Map.of("EUR", 100L);
    for (int second = 0; second < 80; second += 20) {
      Instant since = start.plusSeconds(second);
      var span =
          whole(
              A, new Statements.Query("a/1", null, null, since, since.plusSeconds(20), null, null));
      assertThat(span.opening()).isEqualTo(balance);
      balance = span.closing();
      joined.addAll(span.entries());
    }
    assertThat(joined).hasSize(1200).isEqualTo(whole(A, OF_A1).entries());
    assertThat(balance).isEqualTo(Map.of("EUR", statement("a/1").balance()));
  }

  @Test
  void adjacentSpansShareOutEveryEntryThoughTheClocksWentBack() {
    Instant start = store.now;
    payAt(start, 1, 2, 12, 13, 14, 1, 1, 2, 2, 3, 3);
    Instant edge = start.plusSeconds(10);
    var before = whole(A, new Statements.Query("a/1", null, null, null, edge, null, null));
    var after = whole(A, new Statements.Query("a/1", null, null, edge, null, null, null));
    assertThat(before.entries().size() + after.entries().size()).isEqualTo(11);
    assertThat(before.closing()).isEqualTo(after.opening());
  }

  @Test
  void theEdgeOfASpanStaysWhereItWasThoughTheClocksGoBack() {
    Instant start = store.now;
    var query = new Statements.Query("a/1", null, null, null, start.plusSeconds(10), null, null);
    payAt(start, 1, 2, 12, 13, 14);
    List<Entry> first = whole(A, query).entries();
    payAt(start, 1, 1, 2, 2, 3, 3);
    assertThat(whole(A, query).entries()).isEqualTo(first);
  }

  @Test
  void aSpanIsProvisionalUntilTheVersionHasADateAtItsEnd() {
    Instant start = store.now;
    var query = new Statements.Query("a/1", null, null, null, start.plusSeconds(10), null, null);
    store.now = start.plusMillis(9_999);
    transfer(B, "b/1", "c/1", 1);
    assertThat(whole(A, query).provisional()).isTrue();
    store.now = start.plusSeconds(10);
    transfer(B, "b/1", "c/1", 1);
    assertThat(whole(A, query).provisional()).isNull();
  }

  @Test
  void spansOverMisdatedEntriesOfAnEarlierReleaseStayAsTheyWereThroughTheUpgrade() {
    store.runEarlierRelease();
    Instant start = store.now;
    var before = new Statements.Query("a/1", null, null, null, start.plusSeconds(10), null, null);
    payAt(start, 1, 2, 12, 13, 14);
    List<Entry> first = whole(A, before).entries();
    payAt(start, 1, 1, 2, 2, 3, 3, 1_000_000);
    assertThat(whole(A, before).entries()).hasSize(2).isEqualTo(first);

    store.keepsDatesInOrder = true;
    payAt(start, 20, 30, 40, 50);
    assertThat(whole(A, before).entries()).isEqualTo(first);
    var later =
        new Statements.Query(
            "a/1", null, null, start.plusSeconds(30), start.plusSeconds(50), null, null);
    assertThat(whole(A, later).entries()).hasSize(2);
  }

  @Test
  void whileAnEarlierReleaseMayLeadNoSpanIsFinal() {
    store.runEarlierRelease();
    Instant start = store.now;
    var query = new Statements.Query("a/1", null, null, null, start.plusSeconds(10), null, null);
    payAt(start, 1);
    store.now = start.plusSeconds(11);
    var _ = store.seal();
    Statements.Page early = whole(A, query);
    assertThat(early.provisional()).isTrue();

    store.now = start.plusSeconds(60);
    var _ = store.seal();
    assertThat(whole(A, query).provisional()).isTrue();

    payAt(start, 9);
    store.keepsDatesInOrder = true;
    store.now = start.plusSeconds(61);
    var _ = store.seal();
    Statements.Page rest = whole(A, query.at(early.next()));
    assertThat(rest.provisional()).isNull();
    assertThat(rest.entries()).hasSize(1);
    assertThat(rest.closing()).isEqualTo(Map.of("EUR", 98L));
  }

  @Test
  void aClosedCyclesStatementLacksACurrencyThatWasOpenedLater() {
    store.call(ADMIN, Ledger.CLOSE, new Close("monday"));
    var query = new Statements.Query(null, "a", "monday", null, null, null, null);
    Map<String, Long> closing = whole(A, query).closing();
    store.call(A, Ledger.OPEN, open("a/usd", "USD", 0));

    assertThat(whole(A, query).closing()).as("the final balances").isEqualTo(closing);
  }

  @Test
  void aStatementOfATimeLacksACurrencyThatWasOpenedLaterWithMoney() {
    Instant start = store.now;
    var query = new Statements.Query(null, "a", null, null, start.plusSeconds(10), null, null);
    payAt(start, 1, 10);
    Statements.Page before = whole(A, query);
    store.call(ADMIN, Ledger.OPEN, open("a/usd", "USD", 7));

    assertThat(whole(A, query).opening()).isEqualTo(before.opening()).containsOnlyKeys("EUR");
    assertThat(whole(A, query).closing()).isEqualTo(before.closing());
  }

  @Test
  void aSpanIsFinalOnceALaterEntryHasEndedIt() {
    Instant start = store.now;
    var query = new Statements.Query("a/1", null, null, null, start.plusSeconds(10), null, null);
    payAt(start, 1, 10);
    assertThat(whole(A, query).provisional()).isNull();
    assertThat(whole(A, OF_A1).provisional()).isNull();
  }

  @Test
  void aFinalSpanStaysAsItWasThoughAPaymentWasHeldUp() {
    Instant start = store.now;
    var query = new Statements.Query("a/1", null, null, null, start.plusSeconds(10), null, null);
    store.now = start.plusSeconds(16);
    var _ = store.seal();
    List<Entry> first = whole(A, query).entries();
    payAt(start, 9);
    assertThat(whole(A, query).entries()).isEqualTo(first);
  }

  /** An edge that stayed where it was during the jump would put these into the wrong span. */
  @Test
  void paymentsAfterAJumpOfAnEarlierReleasesClocksAndItsRepairAreInTheSpanOfTheirTime() {
    store.runEarlierRelease();
    Instant start = store.now;
    store.call(OPERATOR, Ledger.LIMIT, new Limit("a/1", 1000));
    payAndSealAtJumps(start, 1, 2, 1_000_000);
    payAndSealAtJumps(start, IntStream.range(100, 300).toArray());
    var query =
        new Statements.Query(
            "a/1", null, null, start.plusSeconds(200), start.plusSeconds(210), null, null);
    assertThat(whole(A, query).entries()).hasSize(10);
  }

  @Test
  void misdatedPaymentsDoNotEmptyTheSpansThatAreReadFromTheArchive() {
    Instant start = store.now;
    store.runEarlierRelease();
    payAndSealAtJumps(
        start, 10, 20, 1_000_000, 30, 40, 110, 120, 130, -1_000_000, 140, 150, 210, 220, 230);
    store.rows(Tables.FUNDINGS).clear(); // Only the payments are of interest.
    store.retire(store.seal());
    store.hasArchive = true;

    List<Integer> sizes = new ArrayList<>();
    Map<String, Long> balance = Map.of("EUR", 100L);
    for (int second = 0; second < 300; second += 100) {
      Instant since = start.plusSeconds(second);
      var query =
          new Statements.Query("a/1", null, null, since, since.plusSeconds(100), null, null);
      var rest = whole(A, query);
      sizes.add(rest.entries().size());
      assertThat(rest.opening()).isEqualTo(balance);
      balance = rest.closing();
    }
    assertThat(sizes).containsExactly(5, 6, 3);
  }

  @Test
  void aCyclesCursorDoesNotOutliveItsClose() {
    transfer(A, "a/1", "b/1", 1);
    transfer(A, "a/1", "b/1", 1);
    ModelStore.Backup beforeClose = store.backup();
    store.call(OPERATOR, Ledger.CLOSE, new Close("monday"));
    var query = new Statements.Query("a/1", null, "monday", null, null, null, 1);
    Bytes next = ((Statements.Page) store.call(A, Ledger.STATEMENT, query)).next();

    beforeClose.restore().run();
    assertRefused(ErrorCode.UNAVAILABLE, A, Ledger.STATEMENT, query.at(next));
    transfer(A, "a/1", "b/1", 50);
    store.call(OPERATOR, Ledger.CLOSE, new Close("monday"));
    assertRefused(ErrorCode.UNAVAILABLE, A, Ledger.STATEMENT, query.at(next));
  }

  /** A leader seals the open period within a second of a jump of the clocks, either way. */
  private void payAndSealAtJumps(Instant start, int... seconds) {
    for (int second : seconds) {
      boolean jumps = Duration.between(store.now, start.plusSeconds(second)).abs().toHours() > 0;
      payAt(start, second);
      if (jumps) {
        var _ = store.seal();
      }
    }
  }

  private void payAt(Instant start, int... seconds) {
    for (int second : seconds) {
      store.now = start.plusSeconds(second);
      transfer(A, "a/1", "b/1", 1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void entriesOfTheFirstReleaseAreInEverySpanThatCoversThem(boolean laterOnesHaveRetired) {
    Instant old = store.now.minusSeconds(60);
    store.rows(Tables.FUNDINGS).clear(); // That release kept no record of an opening.
    // Rows under different owners may have the same time and request ID.
    paidByFirstRelease("b", "a", old, 1);
    paidByFirstRelease("c", "a", old, 2);
    paidByFirstRelease("a", "c", old.plusSeconds(1), 4);
    paidByFirstRelease("b", "a", old.plusSeconds(2), 8);
    transfer(A, "a/1", "b/1", 16);
    store.call(OPERATOR, Ledger.CLOSE, new Close("first"));
    if (laterOnesHaveRetired) {
      store.retire(store.seal());
      store.hasArchive = true;
    }

    for (String cycle : Arrays.asList(null, "first")) {
      var all = whole(A, new Statements.Query("a/1", null, cycle, null, null, null, 1));
      assertThat(all.entries()).extracting(Entry::amount).containsExactly(1L, 2L, -4L, 8L, -16L);
      assertThat(all.opening()).isEqualTo(Map.of("EUR", 100L));
    }
    var middle =
        whole(
            A,
            new Statements.Query(null, "a", null, old.plusSeconds(1), old.plusSeconds(2), null, 1));
    assertThat(middle.entries()).extracting(Entry::amount).containsExactly(-4L);
    assertThat(middle.opening()).isEqualTo(Map.of("EUR", 203L));
    assertThat(middle.closing()).isEqualTo(Map.of("EUR", 199L));
  }

  /** Pays, and then turns the record into the one that release 0.1.0 would have written. */
  private void paidByFirstRelease(String payer, String payee, Instant at, long amount) {
    transfer(new Principal(payer, Role.MEMBER), payer + "/1", payee + "/1", amount);
    Bytes owner = Keys.payments(payer, payee);
    var rows = store.rows(Tables.PAYMENTS);
    rows.remove(rows.ceilingKey(RecordKey.after(owner, 0).from()));
    rows.put(
        Origin.firstKeyAt(owner, at.toEpochMilli()).concat(Bytes.utf8("/id")),
        new Encoder().name("1").name("1").number(amount).name("EUR").name("").finish(null));
  }

  @Test
  void aPageCanEndWithinOneNettingsLegs() {
    List<Netting.Leg> legs = new ArrayList<>(List.of(new Netting.Leg("a/2", -70)));
    for (int i = 0; i < 70; i++) {
      legs.add(new Netting.Leg("a/1", 1));
    }
    store.call(A, Ledger.NET, new Netting("EUR", legs, "\u0001".repeat(Require.TEXT_BYTES)));
    assertThat(whole(A, OF_A1).entries()).hasSize(70);
  }

  @Test
  void theLastCursorGivesWhatHasHappenedSince() {
    transfer(A, "a/1", "b/1", 10);
    Bytes cursor = whole(A, OF_A1).next();
    transfer(B, "b/1", "a/1", 3);

    var later = whole(A, OF_A1.at(cursor));
    assertThat(later.entries()).extracting(Entry::amount).containsExactly(3L);
    assertThat(later.closing()).isEqualTo(Map.of("EUR", 93L));
  }

  @Test
  void aCursorAfterATransactionThatWasRolledBackIsRefused() {
    transfer(A, "a/1", "b/1", 10);
    Bytes cursor = whole(A, OF_A1).next();
    var listing = new Queries.Between("a", "b", null, null, true);
    Bytes listed = ((Queries.Payments) store.call(A, Ledger.PAYMENTS, listing)).next();

    store.moveToTerm(2);

    assertRefused(ErrorCode.UNAVAILABLE, A, Ledger.STATEMENT, OF_A1.at(cursor));
    assertRefused(
        ErrorCode.UNAVAILABLE,
        A,
        Ledger.PAYMENTS,
        new Queries.Between("a", "b", null, listed, true));
  }

  @Test
  void aMemberGetsOnlyWhatItMayRead() {
    transfer(A, "a/2", "b/1", 10);
    var ofBank = new Statements.Query(null, "a", null, null, null, null, null);
    assertRefused(ErrorCode.FORBIDDEN, C, Ledger.STATEMENT, OF_A1);
    assertRefused(ErrorCode.FORBIDDEN, OPERATOR, Ledger.STATEMENT, ofBank);

    store.call(A, Ledger.GRANT, new Grant("c", Grant.Level.READ, "a/1"));
    assertRefused(ErrorCode.FORBIDDEN, C, Ledger.STATEMENT, OF_A1);
    store.call(A, Ledger.GRANT, new Grant("c", Grant.Level.READ, null));
    assertThat(whole(C, ofBank).entries())
        .extracting(Entry::account)
        .containsExactly("a/1", "a/2", "a/2");
    assertRefused(ErrorCode.BAD_REQUEST, A, Ledger.STATEMENT, ofBank.at(whole(A, OF_A1).next()));
    assertRefused(ErrorCode.BAD_REQUEST, A, Ledger.STATEMENT, OF_A1.at(Bytes.utf8("{}")));
  }

  /** All the pages as one. */
  private Statements.Page whole(Principal caller, Statements.Query query) {
    List<Entry> entries = new ArrayList<>();
    while (true) {
      var page = (Statements.Page) store.call(caller, Ledger.STATEMENT, query);
      entries.addAll(page.entries());
      if (!page.more()) {
        return new Statements.Page(
            entries, page.next(), false, page.opening(), page.closing(), page.provisional());
      }
      query = query.at(page.next());
    }
  }
}
