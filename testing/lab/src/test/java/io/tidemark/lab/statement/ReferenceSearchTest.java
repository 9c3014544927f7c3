package io.tidemark.lab.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TxId;
import io.tidemark.ledger.Batch;
import io.tidemark.ledger.Capture;
import io.tidemark.ledger.Entry;
import io.tidemark.ledger.Grant;
import io.tidemark.ledger.Hold;
import io.tidemark.ledger.Keys;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.Netting;
import io.tidemark.ledger.Open;
import io.tidemark.ledger.PaymentLookUp;
import io.tidemark.ledger.ReferenceSearch;
import io.tidemark.ledger.ReferenceSearch.Match;
import io.tidemark.ledger.Statements;
import io.tidemark.ledger.Transfer;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.engine.rocks.RocksEngine;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Finding payments by reference, against a plain list of what was paid. */
class ReferenceSearchTest {
  private static final Principal OPERATOR = new Principal("operator", Role.OPERATOR);
  private static final Principal AUDITOR = new Principal("auditor", Role.AUDITOR);
  private static final List<String> ACCOUNTS = List.of("a/1", "a/2", "bb/1", "bb/2", "c/1");
  private static final List<String> REFERENCES = List.of("rent", "Rent", "é#/\n", "x".repeat(255));

  /** A netting's share has its party as both accounts, and no amount. */
  private record Paid(TxId txid, String reference, String from, String to, Long amount) {
    static Paid of(Match match) {
      return match.kind().equals("netting")
          ? share(match.txid(), match.reference(), match.party())
          : new Paid(match.txid(), match.reference(), match.from(), match.to(), match.amount());
    }

    static Paid share(TxId txid, String reference, String party) {
      return new Paid(txid, reference, party + "/", party + "/", null);
    }

    boolean touches(String prefix) {
      return from.startsWith(prefix) || to.startsWith(prefix);
    }
  }

  @TempDir Path folder;
  private final List<Paid> paid = new ArrayList<>();
  private final Random random = new Random(1);
  private IndexedLedger ledger;
  private int pages;

  @AfterEach
  void close() {
    ledger.close();
  }

  @ParameterizedTest
  @CsvSource({"8, false", "300, true", "100000, false"})
  void eachCallerFindsExactlyItsOwnWhereverTheRowsAndTheIndexAre(
      int postingsInRun, boolean onDisk, @TempDir Path state) {
    start(
        onDisk ? RocksEngine.open(state, EngineOptions.DEFAULT) : new MemoryEngine(),
        postingsInRun);
    var _ = ledger.call(member("a"), Ledger.GRANT, new Grant("agent", Grant.Level.READ, null));
    var _ = ledger.call(member("bb"), Ledger.GRANT, new Grant("clerk", Grant.Level.READ, "bb/2"));
    for (int round = 1; round <= 8; round++) {
      trade(150);
      if (round % 3 == 0) {
        ledger.retireThrough(paid.get(paid.size() / 2).txid());
      }
      if (random.nextInt(4) > 0) {
        ledger.index();
      }
      trade(10);
      ledger.archiveDelay = Duration.ofMillis(pick(List.of(0, 0, 50)));
      String reference = pick(REFERENCES);
      List<Paid> all = paid.stream().filter(each -> each.reference.equals(reference)).toList();
      assertFinds(AUDITOR, reference, null, all.stream());
      assertFinds(AUDITOR, reference, "c", all.stream().filter(each -> each.touches("c/")));
      assertFinds(OPERATOR, reference, null, all.stream().filter(each -> each.amount == null));
      assertFinds(member("bb"), reference, null, all.stream().filter(each -> each.touches("bb/")));
      assertFinds(
          member("agent"), reference, null, all.stream().filter(each -> each.touches("a/")));
      assertFinds(
          member("c"),
          reference,
          "a",
          all.stream().filter(each -> each.touches("a/") && each.touches("c/")));
      assertFinds(
          member("clerk"), reference, "bb", all.stream().filter(each -> each.touches("bb/2")));
      assertFinds(member("clerk"), reference, null, Stream.empty());
      assertFinds(member("stranger"), reference, "a", Stream.empty());
    }
  }

  @Test
  void aSearchGoesOnRightlyWhileRowsAreAddedAndRetire() {
    start(new MemoryEngine(), 300);
    trade(300);
    ledger.retireThrough(paid.get(paid.size() / 4).txid());
    trade(900);
    List<Paid> expected = paid.stream().filter(each -> each.reference.equals("rent")).toList();
    TxId before = ledger.store.head();

    List<Paid> found =
        search(
            AUDITOR,
            "rent",
            null,
            () -> {
              if (pages > 1) {
                trade(20);
                ledger.retireThrough(before);
                ledger.index();
              }
              return true;
            });

    assertThat(pages).isGreaterThan(2);
    assertThat(found).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void aCommonReferenceOfOthersCostsNothingAndDoesNotShow() {
    start(new MemoryEngine(), 5000);
    var others =
        new Batch.Call(Ledger.TRANSFER, new Transfer("a/1", "bb/1", 1, "EUR", null, "rent"));
    var own = new Transfer("c/1", "a/1", 7, "EUR", null, "rent");
    TxId old = ledger.call(member("c"), Ledger.TRANSFER, own);
    for (int i = 0; i < 300; i++) {
      var _ = ledger.call(member("a"), Ledger.BATCH, new Batch(Collections.nCopies(10, others)));
    }
    ledger.index();
    ledger.retireThrough(ledger.store.head());
    TxId recent = ledger.call(member("c"), Ledger.TRANSFER, own);
    ledger.index();

    ReferenceSearch.Page first = page(member("c"), "rent", null, null, true);
    assertThat(first.payments()).map(Match::txid).containsExactly(recent);
    assertThat(ledger.archivedReads).isZero();
    ReferenceSearch.Page last = page(member("c"), "rent", null, first.next(), true);
    assertThat(last.payments()).map(Match::txid).containsExactly(old);
    assertThat(last.more()).isFalse();
    assertThat(page(member("stranger"), "rent", "a", null, true))
        .isEqualTo(page(member("stranger"), "unused", "a", null, true))
        .isEqualTo(new ReferenceSearch.Page(List.of(), null, false, null));
    assertThat(ledger.archivedReads).isOne();

    ledger.givenUpSeqno = old.seqno();
    assertThat(page(member("c"), "rent", null, first.next(), true))
        .isEqualTo(new ReferenceSearch.Page(List.of(), null, false, true));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSearchPassesOverAHoleThatWasGivenUpAndItsLastPageSaysSo(boolean withIndex) {
    start(new MemoryEngine(), 5000);
    var rent = new Transfer("c/1", "a/1", 7, "EUR", null, "rent");
    TxId early = ledger.call(member("c"), Ledger.TRANSFER, rent);
    ledger.holeSeqno = ledger.call(member("c"), Ledger.TRANSFER, rent).seqno();
    TxId late = ledger.call(member("c"), Ledger.TRANSFER, rent);
    TxId last = ledger.call(member("c"), Ledger.TRANSFER, rent);
    ledger.index();
    ledger.retireThrough(ledger.store.head());
    ledger.index();
    assertThatThrownBy(() -> page(AUDITOR, "rent", null, null, withIndex))
        .hasMessageContaining("has a hole");

    ledger.isHoleGivenUp = true;
    ledger.archiveDelay = Duration.ofSeconds(2);
    ReferenceSearch.Page page = page(AUDITOR, "rent", null, null, withIndex);
    List<Match> found = new ArrayList<>(page.payments());
    while (page.more()) {
      page = page(AUDITOR, "rent", null, page.next(), withIndex);
      found.addAll(page.payments());
    }

    assertThat(found).map(Match::txid).containsExactly(early, late, last);
    assertThat(page.givenUp()).isTrue();
  }

  @Test
  void aCursorIsRefusedIfItIsAheadOfTheNodeOrIsNone() {
    start(new MemoryEngine(), 300);
    TxId early = ledger.store.head();
    trade(600);
    Bytes next = page(AUDITOR, "rent", null, null, true).next();
    var rest = PaymentLookUp.Query.byReference("rent", next);

    assertThatThrownBy(() -> ledger.query(AUDITOR, Ledger.PAYMENT, rest, early, true))
        .hasMessageContaining("not here yet");
    assertThatThrownBy(() -> page(AUDITOR, "rent", null, next.slice(1, next.length()), true))
        .hasMessageContaining("cursor");
    assertThatThrownBy(() -> page(AUDITOR, "reoU", null, next, true)) // It has the same hashCode.
        .hasMessageContaining("not from this search");
    assertThat(page(AUDITOR, "rent", null, next.slice(0, 5 * Long.BYTES), true))
        .as("as release 0.5.0 issued it")
        .isEqualTo(page(AUDITOR, "rent", null, next, true));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 62, 66, 128, 300, Netting.MAX_LEGS / 2})
  void eachNettingOfABatchIsFoundOnceForEachParty(int count) {
    start(new MemoryEngine(), 300);
    List<Netting.Leg> own = Collections.nCopies(count, new Netting.Leg("a/1", -1));
    List<Netting.Leg> theirs = Collections.nCopies(count, new Netting.Leg("bb/1", 1));
    List<Netting.Leg> legs = Stream.concat(own.stream(), theirs.stream()).toList();
    var net = new Batch.Call(Ledger.NET, new Netting("EUR", legs, null, "rent"));
    var _ = ledger.call(member("a"), Ledger.BATCH, new Batch(List.of(net, net)));

    assertThat(matches(member("a"), "rent")).map(Match::legs).containsExactly(own, own);
    assertThat(matches(AUDITOR, "rent")).map(Match::legs).containsExactly(own, theirs, own, theirs);
  }

  @ParameterizedTest
  @ValueSource(ints = {64, 128, 640})
  void twoNettingsOfOnePartyStayApartThoughTheFirstFillsItsRows(int count) {
    start(new MemoryEngine(), 300);
    List<Netting.Leg> legs =
        IntStream.range(0, count).mapToObj(i -> new Netting.Leg("a/1", i % 2 * 2 - 1)).toList();
    var net = new Batch.Call(Ledger.NET, new Netting("EUR", legs, null, "rent"));
    var _ = ledger.call(member("a"), Ledger.BATCH, new Batch(List.of(net, net)));

    assertThat(matches(member("a"), "rent")).map(Match::legs).containsExactly(legs, legs);
  }

  @Test
  void aShareThatNoPageCanHoldSaysThatItGoesOn() {
    start(new MemoryEngine(), 300);
    String bank = "b".repeat(64);
    String account = bank + "/" + "n".repeat(64);
    var opened = new Open(List.of(new Open.NewAccount(account, "EUR", 0, null)));
    var _ = ledger.call(OPERATOR, Ledger.OPEN, opened);
    List<Netting.Leg> legs =
        IntStream.range(0, Netting.MAX_LEGS)
            .mapToObj(i -> new Netting.Leg(account, (i % 2 == 0 ? 1 : -1) * (1L << 40)))
            .toList();
    var netting = new Netting("EUR", legs, "\u0001".repeat(8192), "rent");
    var _ = ledger.call(member(bank), Ledger.NET, netting);

    List<Match> parts = matches(member(bank), "rent");

    assertThat(parts).map(Match::moreLegs).containsExactly(true, null);
    assertThat(parts).flatMap(Match::legs).isEqualTo(legs);
  }

  private List<Match> matches(Principal caller, String reference) {
    ReferenceSearch.Page page = page(caller, reference, null, null, true);
    List<Match> found = new ArrayList<>(page.payments());
    while (page.more()) {
      page = page(caller, reference, null, page.next(), true);
      found.addAll(page.payments());
    }
    return found;
  }

  @Test
  void theLargestShareFitsAPageAndItsEntriesHaveTheReference() {
    start(new MemoryEngine(), 300);
    String bank = "b".repeat(64);
    String account = bank + "/" + "n".repeat(64);
    String reference = "\u0001".repeat(255);
    var _ =
        ledger.call(
            OPERATOR, Ledger.OPEN, new Open(List.of(new Open.NewAccount(account, "EUR", 0, null))));
    List<Netting.Leg> legs =
        IntStream.range(0, 128)
            .mapToObj(i -> new Netting.Leg(account, (i % 2 == 0 ? 1 : -1) * (1L << 56)))
            .toList();
    var _ =
        ledger.call(
            member(bank), Ledger.NET, new Netting("EUR", legs, "\u0001".repeat(8192), reference));

    assertThat(page(member(bank), reference, null, null, true).payments())
        .map(Match::legs)
        .containsExactly(legs);
    var statement = new Statements.Query(account, null, null, null, null, null, 10_000);
    assertThat(ledger.statement(statement, ledger.store.head(), () -> true).entries())
        .hasSize(128)
        .map(Entry::reference)
        .containsOnly(reference);
  }

  @Test
  void anAuditorOfManyBanksFindsAPaymentByItsIdAlone(@TempDir Path state) {
    start(RocksEngine.open(state, EngineOptions.DEFAULT), 300);
    var many =
        IntStream.range(0, 180).mapToObj(i -> new Open.NewAccount("m" + i + "/1", "EUR", 9, null));
    TxId opened = ledger.call(OPERATOR, Ledger.OPEN, new Open(many.toList()));
    TxId id =
        ledger.call(
            member("m7"), Ledger.TRANSFER, new Transfer("m7/1", "m170/1", 5, "EUR", null, "r"));

    for (Runnable step :
        List.<Runnable>of(() -> {}, ledger::index, () -> ledger.retireThrough(id))) {
      step.run();
      assertThat(Json.read(byId(AUDITOR, id), PaymentLookUp.Found.class))
          .returns("m170/1", PaymentLookUp.Found::to)
          .returns("r", PaymentLookUp.Found::reference)
          .returns(1, PaymentLookUp.Found::count);
      assertThat(byId(member("m170"), id)).isEqualTo(byId(AUDITOR, id));
      assertThat(byId(member("m8"), id).asUtf8()).contains("no_such_payment");
      assertThat(byId(AUDITOR, opened).asUtf8()).contains("no_such_payment");
    }
  }

  private Bytes byId(Principal caller, TxId id) {
    var query = new PaymentLookUp.Query(id, null, null);
    return ledger.query(caller, Ledger.PAYMENT, query, ledger.store.head(), true);
  }

  private void assertFinds(Principal caller, String reference, String bank, Stream<Paid> wanted) {
    long retired;
    try (var head = ledger.store.snapshot()) {
      retired = head.retired().through().seqno();
    }
    List<Paid> expected =
        wanted.sorted(Comparator.comparing(each -> each.txid.seqno() <= retired)).toList();
    for (BooleanSupplier index :
        List.<BooleanSupplier>of(() -> true, () -> false, random::nextBoolean)) {
      assertThat(search(caller, reference, bank, index))
          .as("%s %s", caller, bank)
          .isEqualTo(expected);
    }
  }

  private List<Paid> search(
      Principal caller, String reference, String bank, BooleanSupplier index) {
    List<Paid> found = new ArrayList<>();
    Bytes cursor = null;
    for (pages = 1; ; pages++) {
      ReferenceSearch.Page page = page(caller, reference, bank, cursor, index.getAsBoolean());
      page.payments().forEach(match -> found.add(Paid.of(match)));
      if (!page.more()) {
        return found;
      }
      cursor = page.next();
    }
  }

  private ReferenceSearch.Page page(
      Principal caller, String reference, String bank, Bytes cursor, boolean withIndex) {
    var query = new PaymentLookUp.Query(null, bank, null, reference, cursor);
    Bytes json = ledger.query(caller, Ledger.PAYMENT, query, ledger.store.head(), withIndex);
    return Json.read(json, ReferenceSearch.Page.class);
  }

  private void start(Engine engine, int postingsInRun) {
    ledger = new IndexedLedger(engine, folder, postingsInRun);
    var accounts = ACCOUNTS.stream().map(name -> new Open.NewAccount(name, "EUR", 1L << 40, null));
    var _ = ledger.call(OPERATOR, Ledger.OPEN, new Open(accounts.toList()));
  }

  private void trade(int steps) {
    for (int i = 0; i < steps; i++) {
      String from = pick(ACCOUNTS);
      String to = pick(ACCOUNTS.stream().filter(other -> !other.equals(from)).toList());
      String reference = pick(REFERENCES);
      long amount = 1L + paid.size();
      Principal payer = member(Keys.bankOf(from));
      var transfer = new Transfer(from, to, amount, "EUR", pick(List.of("rent", "")), reference);
      var plain = new Transfer(from, to, amount, "EUR", reference);
      switch (random.nextInt(10)) {
        case 0 -> {
          var _ = ledger.call(payer, Ledger.TRANSFER, plain);
        }
        case 1 -> {
          var legs = List.of(new Netting.Leg(from, -amount), new Netting.Leg(to, amount));
          TxId id = ledger.call(OPERATOR, Ledger.NET, new Netting("EUR", legs, null, reference));
          Stream.of("operator", Keys.bankOf(from), Keys.bankOf(to))
              .distinct()
              .forEach(party -> paid.add(Paid.share(id, reference, party)));
        }
        case 2 -> {
          var calls =
              Stream.of(transfer, plain, transfer)
                  .map(each -> new Batch.Call(Ledger.TRANSFER, each));
          TxId id = ledger.call(payer, Ledger.BATCH, new Batch(calls.toList()));
          paid.addAll(Collections.nCopies(2, new Paid(id, reference, from, to, amount)));
        }
        case 3 -> {
          String hold = Keys.bankOf(from) + "/" + amount;
          String second = pick(REFERENCES);
          var _ =
              ledger.call(
                  payer,
                  Ledger.HOLD,
                  new Hold(hold, from, to, 2, "EUR", null, null, null, reference));
          TxId own = ledger.call(payer, Ledger.CAPTURE, new Capture(hold, 1L, null, null, second));
          TxId rest = ledger.call(payer, Ledger.CAPTURE, new Capture(hold, null, null, null));
          paid.add(new Paid(own, second, from, to, 1L));
          paid.add(new Paid(rest, reference, from, to, 1L));
        }
        default ->
            paid.add(
                new Paid(
                    ledger.call(payer, Ledger.TRANSFER, transfer), reference, from, to, amount));
      }
    }
  }

  private static Principal member(String name) {
    return new Principal(name, Role.MEMBER);
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
