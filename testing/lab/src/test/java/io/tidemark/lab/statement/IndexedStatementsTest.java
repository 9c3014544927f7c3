package io.tidemark.lab.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.io.MoreFiles;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Json;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.ledger.Batch;
import io.tidemark.ledger.Capture;
import io.tidemark.ledger.Close;
import io.tidemark.ledger.Fund;
import io.tidemark.ledger.Hold;
import io.tidemark.ledger.Keys;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.Limit;
import io.tidemark.ledger.Netting;
import io.tidemark.ledger.Open;
import io.tidemark.ledger.PaymentLookUp;
import io.tidemark.ledger.Statements;
import io.tidemark.ledger.Transfer;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.engine.rocks.RocksEngine;
import io.tidemark.store.txn.Mutation;
import io.tidemark.store.txn.Operation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A statement must be the same whether its rows are found by the index or by scanning them all. */
class IndexedStatementsTest {
  private static final Principal OPERATOR = new Principal("operator", Role.OPERATOR);
  private static final List<String> BANKS = List.of("a", "bb", "c");
  private static final List<String> CURRENCIES = List.of("EUR", "USD");
  private static final int ACCOUNTS = 6;

  @TempDir Path folder;
  private IndexedLedger ledger;
  private Random random;
  private Instant begin;
  private int cycles;
  private int holds;

  @AfterEach
  void close() {
    ledger.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 300, 100_000})
  void anyStatementIsTheSameAtAnyVersionThoughTheIndexLagsOrRestarts(int postingsInRun) {
    start(postingsInRun, postingsInRun);
    List<TxId> versions = new ArrayList<>();
    for (int round = 0; round < 25; round++) {
      trade(60);
      versions.add(ledger.store.head());
      if (random.nextInt(5) == 0) {
        ledger.indexes.close();
        ledger.openIndex();
      }
      if (random.nextInt(4) > 0) {
        ledger.index();
      }
      for (int i = 0; i < 10; i++) {
        assertSame(anyQuery(), i % 2 == 0 ? versions.getLast() : pick(versions));
      }
    }
  }

  @Test
  void aStatementThatRunsOutOfTimeMayBeAskedAgainUntilTheIndexIsBuilt() {
    start(1, 100);
    trade(300);
    assertThat(refusalOfASlowStatement()).as("not opened").isEqualTo(ErrorCode.UNAVAILABLE);

    // These commits have not reached the engine, from which a new index is built.
    ledger.indexes.close();
    ledger.openIndex();
    var _ = ledger.indexes.step();
    assertThat(refusalOfASlowStatement()).as("behind").isEqualTo(ErrorCode.UNAVAILABLE);

    ledger.index();
    assertThat(refusalOfASlowStatement()).as("built").isEqualTo(ErrorCode.PROCEDURE_FAILED);
  }

  private ErrorCode refusalOfASlowStatement() {
    var query = new Statements.Query(null, "a", null, null, null, null, null);
    ledger.slowness = Duration.ofSeconds(1);
    TidemarkException refusal =
        catchThrowableOfType(
            TidemarkException.class, () -> ledger.page(query, ledger.store.head(), true));
    ledger.slowness = Duration.ZERO;
    return refusal.code();
  }

  @Test
  void aLastPagesCursorGoesOnRightlyWithOrWithoutTheIndex() {
    start(1, 100);
    for (int round = 0; round < 40; round++) {
      Statements.Query query = anyQuery();
      Statements.Page page = ledger.page(query, ledger.store.head(), true);
      int listed = page.entries().size();
      for (; page.more(); listed += page.entries().size()) {
        page = ledger.page(query.at(page.next()), ledger.store.head(), true);
      }
      trade(30);
      ledger.index();

      var all = ledger.statement(query, ledger.store.head(), () -> false);
      var rest = ledger.statement(query.at(page.next()), ledger.store.head(), random::nextBoolean);
      assertThat(rest)
          .isEqualTo(
              new IndexedLedger.Whole(
                  all.entries().subList(listed, all.entries().size()),
                  all.opening(),
                  all.closing()));
    }
  }

  @Test
  void aQuietAccountsCursorNamesTheRowOfAnotherAccountThatItPassed(@TempDir Path state) {
    start(3, 100, RocksEngine.open(state, EngineOptions.DEFAULT));
    ledger.index();
    TxId backup = ledger.store.head();
    ledger.now = ledger.now.plusSeconds(60);
    var busy = new Transfer("a/EUR0", "c/EUR0", 1, "EUR", null);
    var _ = ledger.call(member("a/"), Ledger.TRANSFER, busy);
    TxId passed = ledger.call(member("a/"), Ledger.TRANSFER, busy);
    ledger.index();
    Statements.Query quiet = query("a/EUR1", null, ledger.now.plusSeconds(1), null, 100);
    Statements.Query rest = quiet.at(ledger.page(quiet, passed, true).next());

    assertThatThrownBy(() -> ledger.page(rest, backup, true))
        .hasMessageContaining(passed + " is not here yet");
  }

  @Test
  void whatFollowsACycleIsTheRestOfTheWholeStatement() {
    start(8, 100);
    trade(200);
    TxId close = ledger.call(OPERATOR, Ledger.CLOSE, new Close("cut"));
    trade(200);
    ledger.index();
    ledger.retireThrough(new TxId(close.term(), close.seqno() + 50));

    for (String name : List.of("a", "a/EUR0")) {
      TxId head = ledger.store.head();
      Statements.Query whole = query(name, null, null, null, 17);
      var rest =
          new Statements.Query(whole.account(), whole.bank(), null, null, null, null, 17, "cut");
      var after = ledger.statement(rest, head, random::nextBoolean);

      assertThat(after.entries())
          .isNotEmpty()
          .isEqualTo(
              ledger.statement(whole, head, () -> true).entries().stream()
                  .filter(entry -> entry.txid().compareTo(close) > 0)
                  .toList());
      assertThat(after.opening())
          .isEqualTo(
              ledger.statement(query(name, "cut", null, null, 17), head, () -> true).closing());
    }
  }

  @Test
  void aCyclesStatementIsProvisionalUntilItsCloseIsCommitted() {
    start(3, 100);
    TxId close =
        ledger.apply(OPERATOR, new Operation.Call(Ledger.CLOSE, Json.write(new Close("today"))));
    Statements.Query query = query("a", "today", null, null, 100);
    assertThat(ledger.page(query, close, true).provisional()).isTrue();
    ledger.store.commit(close);
    assertThat(ledger.page(query, close, true).provisional()).isNull();
  }

  @Test
  void anIndexWhoseQueueHasOverflowedCatchesUpFromTheLog() {
    start(9, 100);
    ledger.index();
    var filler = new Mutation.Put("filler", Bytes.utf8("key"), Bytes.wrap(new byte[1 << 20]));
    for (int i = 0; i < 33; i++) {
      var _ =
          ledger.commit(
              new Principal("node", Role.NODE), new Operation.ServerWrite(List.of(filler)));
    }
    for (int i = 1; i <= 200; i++) {
      var _ =
          ledger.call(
              member("a/"), Ledger.TRANSFER, new Transfer("a/EUR0", "c/EUR0", i, "EUR", null));
    }

    // Nothing is drained, so the engine has none of these payments.
    while (ledger.indexes.step()) {
      // More is left to catch up on.
    }

    assertThat(ledger.indexedThrough()).isEqualTo(ledger.store.head().seqno());
    assertSame(query("a/EUR0", "0", null, null, 100), ledger.store.head());
  }

  @Test
  void aClosedCycleTakesOnePageHoweverManyPaymentsFollowedIt() {
    start(2, 5_000);
    for (int i = 0; i < 25; i++) {
      var busy = new Batch.Call(Ledger.TRANSFER, new Transfer("a/EUR0", "c/EUR0", 1, "EUR", null));
      var _ = ledger.call(member("a/"), Ledger.BATCH, new Batch(Collections.nCopies(1000, busy)));
    }
    ledger.index();

    for (String name : List.of("a/EUR0", "a/EUR1", "a")) {
      Statements.Query query = query(name, "0", null, null, 100);
      var scanned = ledger.statement(query, ledger.store.head(), () -> false);
      assertThat(ledger.pagesOfLastStatement).isGreaterThan(1);
      assertThat(ledger.statement(query, ledger.store.head(), () -> true)).isEqualTo(scanned);
      assertThat(ledger.pagesOfLastStatement).isOne();
    }
  }

  @Test
  void aDamagedFileGivesNoAnswerAndIsMadeAgain() throws IOException {
    start(3, 300);
    trade(300);
    ledger.index();
    for (Path file : MoreFiles.listFiles(folder.resolve(Ledger.NAME))) {
      byte[] bytes = Files.readAllBytes(file);
      bytes[100]++;
      Files.write(file, bytes);
    }
    Statements.Query query = query("a/EUR0", "0", null, null, 100);
    assertThatThrownBy(() -> ledger.page(query, ledger.store.head(), true))
        .hasMessageContaining("could not read its index");

    ledger.index(); // This notices the damage, and the next opens the index again.
    ledger.index();
    assertSame(query, ledger.store.head());
    assertThat(folder.resolve(Ledger.NAME)).isNotEmptyDirectory();
  }

  @Test
  void aLostIndexIsMadeAgainFromTheRecordsFiles(@TempDir Path state) throws IOException {
    start(11, 100, RocksEngine.open(state, EngineOptions.DEFAULT));
    trade(300);
    ledger.index();
    long through = ledger.indexedThrough();
    ledger.indexes.close();
    MoreFiles.deleteDirectoryContents(folder);

    ledger.openIndex();
    ledger.index();

    assertThat(ledger.indexedThrough()).isEqualTo(through);
    assertSame(query("a/EUR0", "0", null, null, 100), ledger.store.head());
  }

  @Test
  void theFilesOfAnotherHistoryAreNotUsed() {
    start(4, 100);
    trade(300);
    ledger.index();
    ledger.close();

    start(5, 100);
    trade(600);
    ledger.index();
    for (int i = 0; i < 30; i++) {
      assertSame(anyQuery(), ledger.store.head());
    }
  }

  @Test
  void filesAreMergedAsTheyAgeAndLeaveWithTheirRows() throws IOException {
    start(6, 8);
    for (int i = 0; i < 60; i++) {
      trade(15);
      ledger.index();
    }
    List<Path> files = MoreFiles.listFiles(folder.resolve(Ledger.NAME));
    assertThat(files).hasSizeBetween(1, 35);

    ledger.retireThrough(ledger.store.head());
    Instant since = ledger.now.plusSeconds(30);
    trade(100);
    ledger.index();

    assertThat(MoreFiles.listFiles(folder.resolve(Ledger.NAME))).doesNotContainAnyElementsOf(files);
    assertSame(query("a/EUR0", null, since, since.plusSeconds(30), 100), ledger.store.head());
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 300, 100_000})
  void anyStatementIsTheSameAfterItsRowsHaveRetired(int postingsInRun) {
    start(postingsInRun, postingsInRun);
    for (int round = 0; round < 20; round++) {
      trade(40);
      ledger.index();
    }
    TxId before = ledger.store.head();
    for (int quarter = 1; quarter <= 4; quarter++) {
      ledger.retireThrough(new TxId(before.term(), before.seqno() * quarter / 4));
      ledger.index();
      for (int i = 0; i < 40; i++) {
        Statements.Query query = anyQuery();
        ledger.archiveDelay = Duration.ofMillis(pick(List.of(0, 300, 2000)));
        var kept = ledger.statement(query, before, () -> false);
        assertThat(ledger.statement(query, ledger.store.head(), () -> true))
            .as("%s", query)
            .isEqualTo(kept);
        assertSame(query, ledger.store.head());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 1_000_000})
  void aRetiredStatementOrPaymentReadsFewTransactionsButItsOwn(int postingsInRun) {
    start(7, postingsInRun);
    TxId paid =
        ledger.call(
            member("a/"), Ledger.TRANSFER, new Transfer("a/EUR0", "c/EUR0", 7, "EUR", null));
    var _ = ledger.call(OPERATOR, Ledger.CLOSE, new Close("" + cycles++));
    for (int round = 0; round < 200; round++) {
      trade(10);
      ledger.index();
    }
    ledger.retireThrough(ledger.store.head());
    trade(200);
    ledger.index();

    for (String name : List.of("a/EUR0", "a")) {
      ledger.archivedReads = 0;
      assertThat(
              ledger
                  .statement(query(name, "1", null, null, 100), ledger.store.head(), () -> true)
                  .entries())
          .hasSize(1);
      assertThat(ledger.pagesOfLastStatement).isOne();
      assertThat(ledger.archivedReads).isBetween(1L, 200L);
    }
    ledger.archivedReads = 0;
    var found =
        ledger.query(
            Ledger.PAYMENT, new PaymentLookUp.Query(paid, null, null), ledger.store.head(), true);
    assertThat(Json.read(found, PaymentLookUp.Found.class).amount()).isEqualTo(7);
    assertThat(ledger.archivedReads).isOne();
  }

  private void assertSame(Statements.Query query, TxId version) {
    // A later cycle does not exist at an earlier version.
    TxId at = query.cycle() == null ? version : ledger.store.head();
    var scanned = ledger.statement(query, at, () -> false);
    assertThat(ledger.statement(query, at, () -> true)).as("%s", query).isEqualTo(scanned);
    assertThat(ledger.statement(query, at, random::nextBoolean)).as("%s", query).isEqualTo(scanned);
  }

  private void start(int seed, int postingsInRun) {
    start(seed, postingsInRun, new MemoryEngine());
  }

  private void start(int seed, int postingsInRun, Engine engine) {
    random = new Random(seed);
    ledger = new IndexedLedger(engine, folder, postingsInRun);
    ledger.now = ledger.now.plusMillis(seed);
    begin = ledger.now;
    List<Open.NewAccount> accounts = new ArrayList<>();
    for (String bank : BANKS) {
      for (String currency : CURRENCIES) {
        for (int i = 0; i < ACCOUNTS; i++) {
          accounts.add(
              new Open.NewAccount(
                  bank + "/" + currency + i, currency, i == 4 ? 0 : 1_000_000, null));
        }
      }
    }
    var _ = ledger.call(OPERATOR, Ledger.OPEN, new Open(accounts));
    var _ = ledger.call(OPERATOR, Ledger.CLOSE, new Close("0"));
    cycles = 1;
  }

  private void trade(int steps) {
    for (int i = 0; i < steps; i++) {
      ledger.now = ledger.now.plusSeconds(random.nextInt(3));
      String currency = pick(CURRENCIES);
      String from = anyAccount(currency);
      String to =
          Stream.generate(() -> anyAccount(currency))
              .filter(other -> !other.equals(from))
              .findFirst()
              .orElseThrow();
      var transfer = new Transfer(from, to, 1 + random.nextInt(500), currency, null);
      var _ =
          switch (random.nextInt(30)) {
            case 0 -> ledger.call(OPERATOR, Ledger.CLOSE, new Close("" + cycles++));
            case 1 -> ledger.call(OPERATOR, Ledger.FUND, new Fund(from, 70, currency, null));
            case 2 -> ledger.call(OPERATOR, Ledger.LIMIT, new Limit(from, random.nextInt(100)));
            case 3 -> {
              var legs = new ArrayList<>(Collections.nCopies(70, new Netting.Leg(to, 1)));
              legs.add(new Netting.Leg(from, -70));
              yield ledger.call(OPERATOR, Ledger.NET, new Netting(currency, legs, null));
            }
            case 4, 5 -> {
              var calls = Collections.nCopies(3, new Batch.Call(Ledger.TRANSFER, transfer));
              yield ledger.call(member(from), Ledger.BATCH, new Batch(calls));
            }
            case 6, 7 -> {
              String hold = Keys.bankOf(from) + "/" + holds++;
              var _ =
                  ledger.call(
                      member(from), Ledger.HOLD, new Hold(hold, from, to, 9, currency, null, null));
              yield ledger.call(
                  member(to), Ledger.CAPTURE, new Capture(hold, 4L, random.nextBoolean(), null));
            }
            default -> ledger.call(member(from), Ledger.TRANSFER, transfer);
          };
    }
  }

  private Statements.Query anyQuery() {
    String name = random.nextInt(3) == 0 ? pick(BANKS) : anyAccount(pick(CURRENCIES));
    int limit = pick(List.of(17, 200, 10_000));
    if (random.nextInt(3) == 0) {
      return query(name, "" + random.nextInt(cycles), null, null, limit);
    }
    long seconds = begin.until(ledger.now).toSeconds();
    Instant since = begin.plusSeconds(random.nextInt(5) == 0 ? 2 : random.nextLong(seconds + 20));
    Instant until = since.plusSeconds(random.nextInt(200));
    return query(
        name,
        null,
        random.nextInt(4) == 0 ? null : since,
        random.nextInt(4) == 0 ? null : until,
        limit);
  }

  private static Statements.Query query(
      String name, String cycle, Instant since, Instant until, int limit) {
    boolean isAccount = name.contains("/");
    return new Statements.Query(
        isAccount ? name : null, isAccount ? null : name, cycle, since, until, null, limit);
  }

  /** The first accounts are busy, and the last ones quiet. */
  private String anyAccount(String currency) {
    return pick(BANKS) + "/" + currency + random.nextInt(1 + random.nextInt(ACCOUNTS));
  }

  private static Principal member(String account) {
    return new Principal(Keys.bankOf(account), Role.MEMBER);
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
