package io.tidemark.store.txn.sequence;

import static io.tidemark.store.txn.sequence.Leader.call;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Json;
import io.tidemark.api.Principal;
import io.tidemark.api.RequestId;
import io.tidemark.api.Role;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.Snapshot;
import io.tidemark.store.data.Envelope;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.data.RequestKeys;
import io.tidemark.store.data.RequestRow;
import io.tidemark.store.data.Verdict;
import io.tidemark.store.embedded.EmbeddedStore;
import io.tidemark.store.engine.EngineOptions;
import io.tidemark.store.engine.rocks.RocksEngine;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.Result;
import io.tidemark.store.txn.StoredTransaction;
import io.tidemark.store.txn.execute.Prepared;
import io.tidemark.store.txn.request.Fingerprints;
import io.tidemark.store.txn.request.OldSpellings;
import io.tidemark.store.txn.request.QuotedNumbers;
import io.tidemark.store.txn.request.UnfinishedUpgrade;
import io.tidemark.store.txn.sequence.Leader.Reply;
import io.tidemark.store.window.StoredKey;
import io.tidemark.store.window.WindowLimits;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A resend gets its first outcome or a refusal, however late it comes. */
class ResendsTest {
  private static final Table MONEY = Table.of("money", Table.Layout.SMALL);
  private static final Principal ANN = new Principal("ann", Role.MEMBER);
  private static final Bytes KEY = Bytes.utf8("ann/a");
  private static final long DAY = Duration.ofDays(1).toMillis();

  private boolean writes = true;
  private final Leader leader =
      new Leader(
          WindowLimits.defaults(),
          new Leader.App(
              "bank", List.of(MONEY), List.of(new Procedure<>("pay", Integer.class, this::pay))));

  private Object pay(Transaction tx, int resultChars) {
    if (writes) {
      tx.add(MONEY, KEY, 1, Bound.NONE);
    }
    return "x".repeat(resultChars);
  }

  @Test
  void anUndatedIdGetsItsFirstOutcomeYearsLater() {
    List<String> ids =
        List.of(
            "ref-1", "550e8400-e29b-41d4-a716-446655440000", "PHzk2lU-0aBcDeFg", "2027-13-01/x");
    List<TxId> first = ids.stream().map(id -> send(id, 1).applied().id()).toList();
    leader.millis += 1000 * DAY;
    setHorizon(leader.millis, TxId.ZERO);

    assertThat(ids).map(id -> send(id, 1).applied().id()).isEqualTo(first);
    assertThat(paid()).isEqualTo(ids.size());
  }

  @Test
  void aDatedIdIsRefusedOnceForgottenWhateverTheClockSaysThen() {
    String uuid = RequestId.uuid7(leader.millis, 1, 2).asUtf8();
    LocalDate today = LocalDate.ofInstant(Instant.ofEpochMilli(leader.millis), ZoneOffset.UTC);
    List<String> ids = List.of(uuid, uuid.toUpperCase(Locale.ROOT), today + "/ref");
    ids.forEach(id -> send(id, 1));
    leader.millis += 3 * DAY;
    assertThat(ids).allMatch(id -> send(id, 1).applied().duplicate());

    setHorizon(leader.millis - DAY, TxId.ZERO);
    leader.millis -= 3 * DAY;
    assertThat(ids).map(id -> code(send(id, 1))).containsOnly(ErrorCode.REQUEST_EXPIRED);
    assertThat(ids).map(this::lookUpError).containsOnly(ErrorCode.TOO_OLD);
    assertThat(ids).map(id -> code(cancel(id))).containsOnly(ErrorCode.TOO_OLD);
    assertThat(paid()).isEqualTo(ids.size());
  }

  @Test
  void anUndatedIdIsRefusedOnceItsCallersAreForgotten() {
    send("r", 1);
    setHorizon(0, TxId.ZERO, ANN.name());

    assertThat(code(send("r", 1))).isEqualTo(ErrorCode.REQUEST_EXPIRED);
    assertThat(lookUpError("r")).isEqualTo(ErrorCode.TOO_OLD);
    assertThat(code(cancel("r"))).isEqualTo(ErrorCode.TOO_OLD);
    assertThat(paid()).isEqualTo(1);
  }

  @Test
  void aDatedIdIsNewUntilTheRetentionHasPassedAndMayLieInTheFuture() {
    assertThat(code(send(RequestId.uuid7(leader.millis - DAY - 1, 0, 0).asUtf8(), 1)))
        .isEqualTo(ErrorCode.REQUEST_EXPIRED);
    send(RequestId.uuid7(leader.millis - DAY, 0, 0).asUtf8(), 1);
    send("2999-01-01/ref", 1);

    assertThat(paid()).isEqualTo(2);
  }

  @Test
  void aLongResultIsRepeatedUntilItIsRetiredAndThenTheResendIsRefused() {
    Prepared<Reply> inFlight = leader.prepare(request("r", call("pay", 500)));
    Outcome.Applied first = send("r", 500).applied();
    var duplicate = new Outcome.Applied(first.id(), first.result(), true);
    assertThat(leader.submit(inFlight).outcome).isEqualTo(duplicate);
    assertThat(lookUp(ANN, "r")).isEqualTo(duplicate);

    setHorizon(0, first.id());
    assertThat(((Outcome.Refused) send("r", 500).outcome).error().version()).contains(first.id());
    assertThat(paid()).isEqualTo(1);
  }

  @Test
  void aCallThatOnlyReadsStoresNoResultAndItsResendReadsAgainButNeverWrites() {
    writes = false;
    Prepared<Reply> readsToo = leader.prepare(request("r", call("pay", 60_000)));
    writes = true;
    Prepared<Reply> wouldWrite = leader.prepare(request("r", call("pay", 60_000)));
    writes = false;
    Outcome.Applied first = send("r", 60_000).applied();

    assertThat(leader.submit(readsToo).applied().result()).isEqualTo(first.result());
    assertThat(send("r", 60_000).applied().result()).isEqualTo(first.result());
    assertThat(leader.log).allMatch(batch -> batch.payload().length < 100);
    assertThat(lookUpError("r")).isEqualTo(ErrorCode.TOO_OLD);
    assertThat(((Outcome.Refused) cancel("r").outcome).error().version()).contains(first.id());
    writes = true;
    assertThat(code(leader.submit(wouldWrite))).isEqualTo(ErrorCode.REQUEST_EXPIRED);
    assertThat(code(send("r", 60_000))).isEqualTo(ErrorCode.REQUEST_EXPIRED);
    assertThat(leader.get(MONEY, KEY)).isNull();
  }

  @Test
  void aCancelledRequestNeverRunsUnlessTheCancellationIsRolledBack() {
    Prepared<Reply> inFlight = leader.prepare(request("r", call("pay", 1)));
    assertThat(lookUpError("r")).isEqualTo(ErrorCode.NOT_FOUND);
    var cancelled = new Outcome.Applied(cancel("r").applied().id(), Result.CANCELLED, true);

    assertThat(List.of(leader.submit(inFlight), send("r", 1), cancel("r")))
        .map(Reply::applied)
        .containsOnly(cancelled);
    assertThat(lookUp(ANN, "r")).isEqualTo(cancelled);
    assertThat(leader.get(MONEY, KEY)).isNull();

    leader.newTerm(TxId.ZERO);
    assertThat(send("r", 1).applied().duplicate()).isFalse();
  }

  @Test
  void aCancellationThatComesTooLateGetsTheOutcome() {
    Prepared<Reply> inFlight = leader.prepare(request("r", new Operation.Cancel()));
    Outcome.Applied first = send("r", 1).applied();

    assertThat(List.of(leader.submit(inFlight), cancel("r")))
        .map(Reply::applied)
        .containsOnly(new Outcome.Applied(first.id(), first.result(), true));
  }

  @Test
  void theKeysOfRequestsAreFrozen() {
    assertThat(List.of("ref", "2027-01-06/ref", "0194384a-0000-7000-8000-000000000001"))
        .map(id -> HexFormat.of().formatHex(RequestKeys.of("ann", RequestId.pack(Bytes.utf8(id)))))
        .containsExactly(
            "0600616e6e2fd2b85fce7fcaf5ca8f02a475",
            "050001a2ed71fbff827da6c05f0c39db653e1c08616e6e",
            "05000194384a0000a2b9bb53dba2f202d4759780616e6e");
  }

  @Test
  void whatTheFirstReleaseForgotIsStillRefusedUnderALongerRetention(@TempDir Path folder) {
    long floor = System.currentTimeMillis() - 2 * DAY;
    var aWeek = EngineOptions.DEFAULT.withRequestRetention(Duration.ofDays(7));
    try (var engine = RocksEngine.open(folder, aWeek)) {
      engine.raiseRequestFloor(floor);
    }
    var nothing = new Operation.Inline(_ -> {});
    try (var store = EmbeddedStore.open(folder, aWeek)) {
      for (Bytes id : List.of(KEY, RequestId.uuid7(floor, 0, 0))) {
        var resend = new Request(ANN, id, floor, nothing);
        assertThat(
                catchThrowableOfType(TidemarkException.class, () -> store.execute(resend)).code())
            .isEqualTo(ErrorCode.REQUEST_EXPIRED);
      }
      store.finishUpgrade();
      assertThat(store.execute(new Request(ANN, KEY, floor + DAY, nothing)).duplicate()).isFalse();
    }
  }

  @Test
  void whatTheFirstReleaseMayHaveForgottenIsNeitherCalledAbsentNorCancelled(@TempDir Path folder) {
    long floor = System.currentTimeMillis() - 9 * DAY;
    try (var engine = RocksEngine.open(folder, EngineOptions.DEFAULT)) {
      engine.raiseRequestFloor(floor);
    }
    var cancel = new Operation.Cancel();
    try (var store = EmbeddedStore.open(folder, EngineOptions.DEFAULT);
        Snapshot head = store.snapshot()) {
      assertThat(
              List.<ThrowingCallable>of(
                  () -> leader.preparer.lookUp(head, ANN, KEY),
                  () -> store.execute(new Request(ANN, KEY, 0, cancel)),
                  () -> store.execute(new Request(ANN, KEY, floor, cancel))))
          .map(call -> catchThrowableOfType(TidemarkException.class, call).code())
          .containsOnly(ErrorCode.TOO_OLD);
      assertThat(store.execute(new Request(ANN, KEY, floor + DAY, cancel)).result())
          .isEqualTo(Result.CANCELLED);
    }
  }

  @Test
  void aDayInAnIdDoesNotShowThatTheFirstReleaseNeverSawIt(@TempDir Path folder) {
    long now = System.currentTimeMillis();
    leader.millis = now;
    long floor = now - 2 * DAY;
    try (var engine = RocksEngine.open(folder, EngineOptions.DEFAULT)) {
      engine.raiseRequestFloor(floor);
    }
    Bytes id = Bytes.utf8(LocalDate.now(ZoneOffset.UTC).plusDays(3) + "/invoice");
    var nothing = new Operation.Inline(_ -> {});
    var cancel = new Operation.Cancel();
    try (var store = EmbeddedStore.open(folder, EngineOptions.DEFAULT);
        Snapshot head = store.snapshot()) {
      assertThat(
              List.<ThrowingCallable>of(
                  () -> store.execute(new Request(ANN, id, floor, nothing)),
                  () -> leader.preparer.lookUp(head, ANN, id),
                  () -> store.execute(new Request(ANN, id, 0, cancel)),
                  () -> store.execute(new Request(ANN, id, floor, cancel)),
                  () -> leader.preparer.lookUp(head, ANN, RequestId.uuid7(now, 0, 0))))
          .map(call -> catchThrowableOfType(TidemarkException.class, call))
          .doesNotContainNull()
          .map(TidemarkException::code)
          .containsExactly(
              ErrorCode.REQUEST_EXPIRED,
              ErrorCode.TOO_OLD,
              ErrorCode.TOO_OLD,
              ErrorCode.TOO_OLD,
              ErrorCode.NOT_FOUND);
      store.finishUpgrade();
      assertThat(store.execute(new Request(ANN, id, now, nothing)).duplicate()).isFalse();
    }
  }

  @Test
  void whatTheFirstReleaseForgotIsRefusedWithoutAStatedTimeToo(@TempDir Path folder) {
    try (var engine = RocksEngine.open(folder, EngineOptions.DEFAULT)) {
      engine.raiseRequestFloor(System.currentTimeMillis() - 2 * DAY);
    }
    var resend = new Request(ANN, KEY, 0, new Operation.Inline(_ -> {}));
    try (var store = EmbeddedStore.open(folder, EngineOptions.DEFAULT)) {
      assertThat(catchThrowableOfType(TidemarkException.class, () -> store.execute(resend)))
          .isNotNull();
    }
  }

  /** The store and the request are those of the test above. Only the declaration parts them. */
  @Test
  void aNewUndatedIdRunsWhereTheFirstReleaseHasForgottenOthers(@TempDir Path folder) {
    try (var engine = RocksEngine.open(folder, EngineOptions.DEFAULT)) {
      engine.raiseRequestFloor(System.currentTimeMillis() - 2 * DAY);
    }
    var request = new Request(ANN, KEY, 0, new Operation.Inline(_ -> {}));
    try (var store = EmbeddedStore.open(folder, EngineOptions.DEFAULT)) {
      store.finishUpgrade();
      assertThat(store.execute(request).duplicate()).isFalse();
      assertThat(store.execute(request).duplicate()).isTrue();
    }
  }

  @Test
  void whatTheFirstReleaseForgotPassesForNewOnceTheUpgradeIsDeclaredFinished(@TempDir Path folder) {
    try (var engine = RocksEngine.open(folder, EngineOptions.DEFAULT)) {
      engine.raiseRequestFloor(System.currentTimeMillis() - 2 * DAY);
    }
    var resend = new Request(ANN, KEY, 0, new Operation.Inline(_ -> {}));

    try (var store = EmbeddedStore.open(folder, EngineOptions.DEFAULT)) {
      store.finishUpgrade();
      assertThat(catchThrowableOfType(TidemarkException.class, () -> store.execute(resend)))
          .as("the resend's refusal")
          .isNull();
    }
  }

  @Test
  void anIdThatAHeaderWouldShortenIsNeitherRunNorCalledAbsentOrCancelled() {
    send("INV-1", 1);
    List<String> padded = List.of("INV-1   ", " INV-1", "INV-1\t");

    assertThat(padded).map(id -> send(id, 1).outcome).hasOnlyElementsOfType(Outcome.Refused.class);
    assertThat(padded).map(id -> code(cancel(id))).containsOnly(ErrorCode.BAD_REQUEST);
    assertThat(padded).map(this::lookUpError).containsOnly(ErrorCode.BAD_REQUEST);
    assertThat(paid()).isEqualTo(1);

    send("INV 2", 1);
    send("\0\0\0 ", 1);
    assertThat(paid()).isEqualTo(3);
  }

  @Test
  void anIdInQuotesIsNeitherRunNorCalledAbsentOrCancelled() {
    String quoted = "\"pay-1\"";

    assertThat(send(quoted, 1).outcome).isInstanceOf(Outcome.Refused.class);
    assertThat(code(cancel(quoted))).isEqualTo(ErrorCode.BAD_REQUEST);
    assertThat(lookUpError(quoted)).isEqualTo(ErrorCode.BAD_REQUEST);

    List.of("pay-1", "pipe 5\"", "\"\0\0\"").forEach(id -> send(id, 1));
    assertThat(paid()).isEqualTo(3);
  }

  @Test
  void aRequestThatRanInQuotesIsFoundWithThemAndNotCalledAbsentWithout() {
    String quoted = "\"pay-1\"";
    Request old = request(quoted, call("pay", 1));
    TxId ran = storeAsAnEarlierReleaseDid(old);

    assertThat(lookUp(ANN, quoted).id()).isEqualTo(ran);
    for (Reply reply : List.of(leader.execute(old), cancel(quoted))) {
      assertThat(reply.outcome).isEqualTo(new Outcome.Applied(ran, Result.NONE, true));
    }
    assertThat(lookUpError("pay-1")).isEqualTo(ErrorCode.BAD_REQUEST);
    assertThat(((Outcome.Refused) cancel("pay-1").outcome).error().version()).contains(ran);
  }

  @Test
  void aRequestThatRanInAnEarlierSpellingDoesNotRunInThePresentOne() {
    Map.of(
            "pay-1",
            "\"pay-1\"",
            "Müller-1",
            "Müller-1",
            "Müller-2",
            "\"Müller-2\"",
            "Müller-3",
            "M?ller-3",
            "Łukasz-4",
            "?ukasz-4")
        .forEach(
            (id, header) -> {
              TxId ran =
                  storeAsAnEarlierReleaseDid(
                      new Request(ANN, Bytes.wrap(header.getBytes(ISO_8859_1)), 0, call("pay", 1)));

              assertThat(send(id, 1).outcome)
                  .isInstanceOfSatisfying(
                      Outcome.Refused.class,
                      refused -> assertThat(refused.error().version()).contains(ran));
              assertThat(lookUpError(id)).isEqualTo(ErrorCode.BAD_REQUEST);
            });
    assertThat(leader.get(MONEY, KEY)).isNull();
  }

  @Test
  void quotesAroundNumbersMakeNoOtherRequestIfTheNodeDecidedAboutThem() {
    Function<String, Bytes> json = text -> Bytes.utf8(text.replace('\'', '"'));
    Function<Bytes, Request> pay = arguments -> request("r", new Operation.Call("pay", arguments));
    TxId ran =
        storeAsAnEarlierReleaseDid(
            pay.apply(json.apply("{'id':'1','fee':2,'legs':[{'sum':5},{'sum':6}]}")));
    Bytes resent = json.apply("{'id':'1','fee':2,'legs':[{'sum':'5'},{'sum':'6'}]}");
    Bytes other = json.apply("{'id':'1','fee':2,'legs':[{'sum':'5'},{'sum':'7'}]}");

    assertThat(leader.execute(pay.apply(QuotedNumbers.mark(resent))).outcome)
        .isEqualTo(new Outcome.Applied(ran, Result.NONE, true));
    assertThat(List.of(resent, QuotedNumbers.mark(other)))
        .map(each -> code(leader.execute(pay.apply(each))))
        .containsOnly(ErrorCode.REQUEST_ID_REUSED);
  }

  @Test
  void aHistoryThatBeganWithoutOldIdsSaysSo() {
    leader.beginTerm();
    send("pay-1", 1);

    try (Snapshot head = leader.store.snapshot()) {
      assertThat(new UnfinishedUpgrade().spellingsAt(head)).isEqualTo(OldSpellings.NONE);
    }
    assertThat(send("pay-1", 1).applied().duplicate()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anIdInQuotesIsStillFoundAfterTheFirstDate(boolean hasLeftTheWindow) {
    leader.keepsDatesInOrder = false;
    TxId ran = storeAsAnEarlierReleaseDid(request("\"pay-1\"", call("pay", 1)));
    if (hasLeftTheWindow) {
      leader.store.commit(ran);
      var _ = leader.store.drain();
      leader.store.reset();
    }
    leader.keepsDatesInOrder = true;
    leader.newTerm(ran);
    send("pay-2", 1);

    assertThat(((Outcome.Refused) send("pay-1", 1).outcome).error().version()).contains(ran);
    assertThat(paid()).isEqualTo(1);
  }

  /** A node may run requests while it replays the log of release 0.1.0. */
  @Test
  void anIdOfTheFirstReleaseIsFoundThoughItsTermHadNoneAtFirst() {
    leader.keepsDatesInOrder = false;
    leader.beginTerm();
    var _ = leader.prepare(request("pay-2", call("pay", 1)));
    Request old = request("pay-1", call("pay", 1));
    TxId ran = store(old, RequestKeys.frozen(ANN.name(), old.requestId()));

    assertThat(leader.execute(old).outcome).isEqualTo(new Outcome.Applied(ran, Result.NONE, true));

    leader.keepsDatesInOrder = true;
    leader.newTerm(ran);
    send("pay-2", 1);
    assertThat(leader.execute(old).outcome).isEqualTo(new Outcome.Applied(ran, Result.NONE, true));
  }

  private TxId storeAsAnEarlierReleaseDid(Request request) {
    return store(request, RequestKeys.of(ANN.name(), RequestId.pack(request.requestId())));
  }

  private TxId store(Request request, byte[] storedKey) {
    var key = new StoredKey(storedKey);
    var envelope = new Envelope(0, ANN, "pay", Bytes.EMPTY, Fingerprints.of(request));
    byte[] row = RequestRow.of(envelope, Verdict.RETURNED, Bytes.EMPTY, 0).value().array();
    Reply stored =
        leader.execute(new Operation.Inline(tx -> ((StoredTransaction) tx).set(key, row)));
    return ((Outcome.Applied) stored.outcome).id();
  }

  @Test
  void aPaddedRequestOfTheFirstReleaseIsFoundWithItsBlanks(@TempDir Path folder) {
    assertIsFound("INV-1   ", "INV-1   ", folder);
  }

  /**
   * A request that ran under 0.1.0 with a padded ID does not run again when it is resent trimmed.
   */
  @Test
  void aPaddedRequestOfTheFirstReleaseIsFoundWithoutItsBlanks(@TempDir Path folder) {
    assertIsFound("INV-1   ", "INV-1", folder);
  }

  @Test
  void aPaddedRequestOfTheFirstReleaseIsFoundAfterTheUpgradeIsDeclaredFinished(
      @TempDir Path folder) {
    TxId paid = paidUnderTheFirstRelease("INV-1   ", folder);
    Request request = request("INV-1", new Operation.Inline(_ -> {}));

    try (var store = EmbeddedStore.open(folder, EngineOptions.DEFAULT)) {
      store.finishUpgrade();
      assertThatThrownBy(() -> store.execute(request)).hasMessageContaining("ran as " + paid);
    }
  }

  @Test
  void aTrimmedResendIsRefusedWhereverTheBlanksWere(@TempDir Path folder) {
    assertIsFound("  INV-1", "INV-1", folder.resolve("before"));
    assertIsFound("\t INV-1 \t", "INV-1", folder.resolve("around"));
  }

  @Test
  void aTrimmedIdIsNeitherCalledAbsentNorCancelledAndSimilarIdsRun(@TempDir Path folder) {
    var _ = paidUnderTheFirstRelease(" INV 1 ", folder);
    try (var store = EmbeddedStore.open(folder, EngineOptions.DEFAULT);
        Snapshot head = store.snapshot()) {
      assertThat(
              List.<ThrowingCallable>of(
                  () -> leader.preparer.lookUp(head, ANN, Bytes.utf8("INV 1")),
                  () -> store.execute(request("INV 1", new Operation.Cancel()))))
          .map(call -> catchThrowableOfType(TidemarkException.class, call).code())
          .containsOnly(ErrorCode.TOO_OLD);
      assertThat(List.of("INV", "INV 10", "1"))
          .noneMatch(id -> store.execute(request(id, new Operation.Inline(_ -> {}))).duplicate());
    }
  }

  private static TxId paidUnderTheFirstRelease(String id, Path folder) {
    var paid = new TxId(1, 1);
    try (var engine = RocksEngine.open(folder, EngineOptions.DEFAULT)) {
      Bytes key = Bytes.wrap(RequestKeys.frozen(ANN.name(), Bytes.utf8(id)));
      engine.load(List.of(new Row(key, RequestRow.FORGOTTEN.value(), paid)));
      engine.finishLoad(paid);
    }
    return paid;
  }

  private static void assertIsFound(String firstId, String resentId, Path folder) {
    TxId paid = paidUnderTheFirstRelease(firstId, folder);
    Request resend = request(resentId, new Operation.Inline(_ -> {}));
    try (var store = EmbeddedStore.open(folder, EngineOptions.DEFAULT)) {
      var refusal = catchThrowableOfType(TidemarkException.class, () -> store.execute(resend));
      assertThat(refusal).isNotNull();
      assertThat(refusal.version()).contains(paid);
    }
  }

  @Test
  void onlyItsOwnSenderFindsARequest() {
    send("r", 1);

    for (var other : List.of(new Principal("bob", Role.MEMBER), new Principal("ann", Role.ADMIN))) {
      assertThat(catchThrowableOfType(TidemarkException.class, () -> lookUp(other, "r")).code())
          .isEqualTo(ErrorCode.NOT_FOUND);
    }
  }

  private static Request request(String id, Operation operation) {
    return new Request(ANN, Bytes.utf8(id), 0, operation);
  }

  private static ErrorCode code(Reply reply) {
    return ((Outcome.Refused) reply.outcome).error().code();
  }

  private Reply send(String id, int resultChars) {
    return leader.execute(request(id, call("pay", resultChars)));
  }

  private Reply cancel(String id) {
    return leader.execute(request(id, new Operation.Cancel()));
  }

  private long paid() {
    return leader.get(MONEY, KEY).asLong();
  }

  private Outcome.Applied lookUp(Principal caller, String id) {
    try (Snapshot snapshot = leader.store.snapshot()) {
      return leader.preparer.lookUp(snapshot, caller, Bytes.utf8(id));
    }
  }

  private ErrorCode lookUpError(String id) {
    return catchThrowableOfType(TidemarkException.class, () -> lookUp(ANN, id)).code();
  }

  /** Also empties the window, because it is the engine that forgets. */
  private void setHorizon(long forgottenBefore, TxId retired, String... callers) {
    Bytes horizon =
        Json.write(new Horizon(1, 0, forgottenBefore, 0, retired, 0, 0, 0, List.of(callers)));
    leader.execute(new Operation.Inline(tx -> tx.put(Horizon.TABLE, Horizon.KEY, horizon)));
    leader.store.commit(leader.store.head());
    leader.store.drain();
    leader.store.reset();
  }
}
