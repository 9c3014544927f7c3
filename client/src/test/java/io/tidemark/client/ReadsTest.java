package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.AdminReply;
import io.tidemark.wire.v1.GetReply;
import io.tidemark.wire.v1.HistoryRequest;
import io.tidemark.wire.v1.Page;
import io.tidemark.wire.v1.PinReply;
import io.tidemark.wire.v1.ReadPoint;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.ServerMessage;
import io.tidemark.wire.v1.TablesRequest;
import io.tidemark.wire.v1.Value;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ReadsTest extends ClientFixture {
  private static final TxId VERSION = new TxId(1, 9);
  private static final ReadPoint POINT =
      ReadPoint.newBuilder().setAsOf(Wire.version(VERSION)).build();

  @BeforeEach
  void connectToAll() throws InterruptedException {
    connect(allNodes());
  }

  @Test
  void aReadStaysInTheRegionAndWaitsForTheClientsOwnWrite() throws Exception {
    var outcome = client.writeAsync(put());
    n3.answer(n3.take(), "1.5", TxStatus.COMMITTED);
    outcome.get();
    var read = client.getAsync("t", KEY, View.CURRENT);
    Request request = n3.take();
    assertThat(Wire.txId(request.getGet().getOptions().getAfter())).isEqualTo(new TxId(1, 5));
    n3.reply(request, absent());
    assertThat(read.get()).isEqualTo(new Read<>(Optional.empty(), VERSION, false));
  }

  @Test
  void eachAttemptOfAnActHasItsIdAndTheNextActAnother() throws Exception {
    Runnable report = () -> client.admin().reportAct("cert_issue", "{}");
    var _ = CompletableFuture.runAsync(report);
    Request first = n3.take();
    n3.refuse(first, TidemarkException.overloaded("busy", Duration.ZERO));
    assertThat(takeLater(n3).getActId()).isNotEmpty().isEqualTo(first.getActId());

    var _ = CompletableFuture.runAsync(report);
    assertThat(n3.take().getActId()).isNotEqualTo(first.getActId());
  }

  @Test
  void theStepsOfAnExportAreOneAct() throws Exception {
    var exported =
        CompletableFuture.supplyAsync(
            () -> client.admin().reportExport("{}", client.pin(VERSION), TxId.ZERO, VERSION));
    var pin = PinReply.newBuilder().setPinId(1).setAt(Wire.version(VERSION));
    n3.reply(n3.take(), Reply.newBuilder().setPin(pin));

    Request first = n3.take();
    n3.reply(first, Reply.newBuilder().setAdmin(AdminReply.newBuilder().setProgress("half")));
    Request second = n3.take();
    n3.reply(second, Reply.newBuilder().setAdmin(AdminReply.newBuilder().setNote("signed")));

    assertThat(exported.get()).isEqualTo("signed");
    assertThat(second.getActId()).isNotEmpty().isEqualTo(first.getActId());
  }

  @Test
  void aRelayedHistoryOrListOfTablesIsOfAVersionWithTheClientsOwnWrite() throws Exception {
    var outcome = client.writeAsync(put());
    n3.answer(n3.take(), "1.5", TxStatus.COMMITTED);
    outcome.get();
    Reply.Builder version = Reply.newBuilder().setGet(GetReply.newBuilder().setPoint(POINT));

    var history = Request.newBuilder().setHistory(HistoryRequest.getDefaultInstance());
    var _ = client.relay().send(history.build());
    Request first = n3.take();
    assertThat(Wire.txId(first.getGet().getOptions().getAfter())).isEqualTo(new TxId(1, 5));
    n3.reply(first, version);
    assertThat(Wire.txId(n3.take().getHistory().getAt())).isEqualTo(VERSION);

    var tables = Request.newBuilder().setTables(TablesRequest.getDefaultInstance());
    var _ = client.relay().send(tables.build());
    first = n3.take();
    assertThat(first.getGet().getOptions()).isEqualTo(View.LINEARIZABLE.options());
    n3.reply(first, version);
    assertThat(Wire.txId(n3.take().getTables().getAt())).isEqualTo(VERSION);
  }

  @Test
  void theFirstCurrentReadAfterAnInvalidWriteSaysSo() throws Exception {
    var submitted = client.submitAsync(put());
    n3.answer(n3.take(), "1.5", TxStatus.PENDING);
    n3.push(ServerMessage.newBuilder().addFinals(FakeNode.status("1.5", TxStatus.INVALID)));
    submitted.get().whenFinal().get();

    var first = client.getAsync("t", KEY, View.CURRENT);
    n3.reply(n3.take(), absent());
    assertThat(failure(first)).isEqualTo(ErrorCode.ROLLED_BACK);
    var second = client.getAsync("t", KEY, View.CURRENT);
    n3.reply(n3.take(), absent());
    assertThat(second.get().value()).isEmpty();
  }

  @Test
  void theNoticeNamesTheFirstLostWriteThoughANodeNamesALaterOne() throws Exception {
    for (String id : List.of("1.4", "1.5", "1.6")) {
      var submitted = client.submitAsync(put());
      n3.answer(n3.take(), id, TxStatus.PENDING);
      submitted.get();
    }
    n1.close();
    n2.close();
    var read = client.getAsync("t", KEY, View.CURRENT);
    n3.refuse(n3.take(), TidemarkException.about(ErrorCode.ROLLED_BACK, new TxId(1, 6), "undone"));
    n3.push(
        ServerMessage.newBuilder()
            .addFinals(FakeNode.status("1.4", TxStatus.COMMITTED))
            .addFinals(FakeNode.status("1.5", TxStatus.INVALID)));
    n3.reply(takeLater(n3), absent());

    assertThat(failure(read)).isEqualTo(ErrorCode.ROLLED_BACK);
    assertThat(read.exceptionNow()).hasMessageContaining("your write 1.5 is Invalid");
    var next = client.getAsync("t", KEY, View.CURRENT);
    n3.reply(n3.take(), absent());
    assertThat(next.get().value()).isEmpty();
  }

  @Test
  void aTransactionDoesNotSwallowTheNoticeOfAnInvalidWrite() throws Exception {
    var submitted = client.submitAsync(put());
    n3.answer(n3.take(), "1.5", TxStatus.PENDING);
    n3.push(ServerMessage.newBuilder().addFinals(FakeNode.status("1.5", TxStatus.INVALID)));
    submitted.get().whenFinal().get();

    var outcome = CompletableFuture.supplyAsync(() -> client.transact(tx -> tx.get("t", KEY)));
    n3.reply(n3.take(), absent());

    assertThat(failure(outcome)).isEqualTo(ErrorCode.ROLLED_BACK);
  }

  @Test
  void aTransactionThatReadsThroughTheClientDoesNotSwallowTheNoticeOfAnInvalidWrite()
      throws Exception {
    loseWrite("1.5");
    var runs = new AtomicInteger();

    var outcome =
        CompletableFuture.supplyAsync(
            () ->
                client.transact(
                    tx -> {
                      assertThat(runs.incrementAndGet()).isOne();
                      client.get("t", KEY, View.CURRENT);
                    }));
    n3.reply(n3.take(), absent());

    assertThatThrownBy(outcome::join).hasMessageContaining("your write 1.5 is Invalid");
  }

  @Test
  void aTransactionThatEndsUnknownLeavesTheNoticeForTheNextRead() throws Exception {
    n1.close();
    n2.close();
    var submitted = client.submitAsync(put());
    n3.answer(n3.take(), "1.5", TxStatus.PENDING);
    submitted.get();
    var outcome = CompletableFuture.supplyAsync(() -> client.transact(tx -> tx.get("t", KEY)));
    n3.reply(n3.take(), absent());
    n3.refuse(n3.take(), new TidemarkException(ErrorCode.UNKNOWN, "the leader is gone"));
    n3.push(ServerMessage.newBuilder().addFinals(FakeNode.status("1.5", TxStatus.INVALID)));
    n3.refuse(takeLater(n3), new TidemarkException(ErrorCode.CONFLICT, "it has changed"));
    n3.reply(n3.take(), absent());

    assertThat(failure(outcome)).isEqualTo(ErrorCode.UNKNOWN);
    assertThat(failure(answered(View.CURRENT))).isEqualTo(ErrorCode.ROLLED_BACK);
    assertThat(answered(View.CURRENT).get().value()).isEmpty();
  }

  @Test
  void aReadAfterAWriteOfALaterTermDoesNotHideThatAnEarlierOneIsInvalid() throws Exception {
    n2.close();
    var doomed = client.submitAsync(put());
    n3.answer(n3.take(), "1.5", TxStatus.PENDING);
    doomed.get();
    var later = client.writeAsync(put());
    n3.answer(n3.take(), "2.6", TxStatus.COMMITTED);
    later.get();

    var read = client.getAsync("t", KEY, View.CURRENT);
    n3.reply(n3.take(), absent());
    Request again = takeLater(n1);
    n3.push(ServerMessage.newBuilder().addFinals(FakeNode.status("1.5", TxStatus.INVALID)));
    doomed.get().whenFinal().get();
    n1.reply(again, absent());

    assertThat(failure(read)).isEqualTo(ErrorCode.ROLLED_BACK);
  }

  @Test
  void aScanCarriesOnFromItsVersionAndLastKeyWhenItsNodeGoesSilent() throws Exception {
    n2.close();
    var keys =
        CompletableFuture.supplyAsync(
            () -> client.scan("t", KeyRange.ALL, View.COMMITTED).stream().map(Row::key).toList());
    n3.reply(n3.take(), page(Page.newBuilder().setNext(Wire.bytes(Bytes.utf8("b"))), "a"));
    n3.take();
    n3.silent = true;
    Request rest = takeLater(n1);
    assertThat(rest.getScan().getRange().getFrom().toStringUtf8()).isEqualTo("b");
    assertThat(Wire.txId(rest.getScan().getOptions().getAt())).isEqualTo(VERSION);
    n1.reply(rest, page(Page.newBuilder(), "b"));
    assertThat(keys.get()).containsExactly(Bytes.utf8("a"), Bytes.utf8("b"));
  }

  @Test
  void aScanAsksForTwoPagesAtOnceAndDropsOneThatDoesNotFollow() throws Exception {
    n2.close();
    var keys =
        CompletableFuture.supplyAsync(
            () ->
                client.scan("t", KeyRange.ALL, View.COMMITTED).stream()
                    .map(row -> row.key().asUtf8())
                    .toList());
    n3.reply(n3.take(), page(goingOnAt("b"), "a"));
    n3.reply(n3.take(), page(goingOnAt("c").setAfterNext(Wire.bytes(Bytes.utf8("d"))), "b"));
    Request third = n3.take();
    Request fourth = n3.take();
    n3.reply(fourth, page(goingOnAt("e"), "d"));
    n3.reply(third, page(goingOnAt("d").setAfterNext(Wire.bytes(Bytes.utf8("f"))), "c"));
    n3.reply(n3.take(), page(Page.newBuilder(), "f"));
    Request missed = n3.take();
    assertThat(missed.getScan().getRange().getFrom().toStringUtf8()).isEqualTo("e");
    n3.reply(missed, page(Page.newBuilder(), "e"));

    assertThat(keys.get()).containsExactly("a", "b", "c", "d", "e");
  }

  private static Page.Builder goingOnAt(String key) {
    return Page.newBuilder().setNext(Wire.bytes(Bytes.utf8(key)));
  }

  @Test
  void aTransactionThatLosesARaceRunsAgainUnderTheSameRequestId() throws Exception {
    var outcome =
        CompletableFuture.supplyAsync(
            () -> client.transact(tx -> tx.put("t", KEY, tx.get("t", KEY).orElse(KEY))));
    n3.reply(n3.take(), absent());
    Request first = n3.take();
    assertThat(first.getWrite().getCommit().getReads(0).hasVersion()).isFalse();
    n3.refuse(first, new TidemarkException(ErrorCode.CONFLICT, "k changed"));
    n1.reply(n1.take(), absent());
    Request second = n3.take();
    assertThat(second.getWrite().getRequestId()).isEqualTo(first.getWrite().getRequestId());
    n3.answer(second, "1.10", TxStatus.COMMITTED);
    assertThat(outcome.get().id()).isEqualTo(new TxId(1, 10));
  }

  @Test
  void aPinnedReadWaitsForItsNodeWhenTheOthersHaveForgottenTheVersion() throws Exception {
    n2.close();
    var pinned = CompletableFuture.supplyAsync(() -> client.pin(VERSION));
    n3.reply(n3.take(), Reply.newBuilder().setPin(PinReply.newBuilder().setPinId(7)));
    Snapshot snapshot = pinned.get();
    var read = CompletableFuture.supplyAsync(() -> snapshot.get("t", KEY));
    Request first = n3.take();
    n3.silent = true;
    n1.refuse(takeLater(n1), new TidemarkException(ErrorCode.TOO_OLD, "forgotten"));
    takeLater(n1);
    n1.close();
    n3.silent = false;
    n3.reply(first, absent());
    assertThat(read.get()).isEmpty();
  }

  @Test
  void aReadThatWasGivenUpLeavesTheNoticeForTheNext() throws Exception {
    loseWrite("1.5");
    var cancelled = client.getAsync("t", KEY, View.CURRENT);
    var timedOut = client.getAsync("t", KEY, View.CURRENT);
    cancelled.cancel(false);
    assertThatThrownBy(() -> timedOut.get(0, TimeUnit.SECONDS))
        .isInstanceOf(TimeoutException.class);
    Thread.currentThread().interrupt();
    assertThatThrownBy(() -> client.get("t", KEY, View.CURRENT))
        .hasMessageContaining("interrupted");
    assertThat(Thread.interrupted()).isTrue();
    for (int i = 0; i < 3; i++) {
      n3.refuse(
          n3.take(), TidemarkException.about(ErrorCode.ROLLED_BACK, new TxId(1, 5), "undone"));
    }

    assertThat(failure(answered(View.CURRENT))).isEqualTo(ErrorCode.ROLLED_BACK);
    assertThat(answered(View.CURRENT).get().value()).isEmpty();
  }

  @Test
  void aReadAfterAnOlderIdStillTellsOfALostWrite() throws Exception {
    loseWrite("1.5");
    assertThat(failure(answered(View.CURRENT.after(new TxId(1, 2)))))
        .isEqualTo(ErrorCode.ROLLED_BACK);
  }

  @Test
  void aCommittedReadIncludesAWriteThatAStatusQuestionCalledCommitted() throws Exception {
    var submitted = client.submitAsync(put());
    n3.answer(n3.take(), "1.5", TxStatus.PENDING);
    var status = client.statusAsync(submitted.get().id(), false);
    n3.reply(n3.take(), Reply.newBuilder().setTx(FakeNode.status("1.5", TxStatus.COMMITTED)));
    status.get();

    var _ = client.getAsync("t", KEY, View.COMMITTED);
    assertThat(Wire.txId(n3.take().getGet().getOptions().getAfter())).isEqualTo(new TxId(1, 5));
  }

  @Test
  void aReadIncludesAWriteThatALookUpFound() throws Exception {
    var found = CompletableFuture.supplyAsync(() -> client.lookUp("paid"));
    n3.answer(n3.take(), "1.5", TxStatus.COMMITTED);
    assertThat(found.get()).isPresent();

    for (View view : List.of(View.CURRENT, View.COMMITTED)) {
      var _ = client.getAsync("t", KEY, view);
      assertThat(Wire.txId(n3.take().getGet().getOptions().getAfter())).isEqualTo(new TxId(1, 5));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"LOST", "NOT_FOUND"})
  void aWriteThatARestoreLostFailsOneReadAndNoMore(ErrorCode code) throws Exception {
    var outcome = client.writeAsync(put());
    n3.answer(n3.take(), "1.5", TxStatus.COMMITTED);
    var lost = TidemarkException.about(code, outcome.get().id(), "lost");
    var read = client.getAsync("t", KEY, View.COMMITTED);
    n3.refuse(n3.take(), lost);
    assertThat(failure(read)).isEqualTo(code);

    var _ = client.getAsync("t", KEY, View.COMMITTED);
    assertThat(Wire.txId(n3.take().getGet().getOptions().getAfter())).isEqualTo(TxId.ZERO);
  }

  @Test
  void aWriteAfterARestoreDoesNotHideThatAnEarlierOneWasLost() throws Exception {
    var before = client.writeAsync(put());
    n3.answer(n3.take(), "1.5", TxStatus.COMMITTED);
    var lost = TidemarkException.about(ErrorCode.LOST, before.get().id(), "lost");
    var after = client.writeAsync(put());
    n3.answer(n3.take(), "9.3", TxStatus.COMMITTED);
    after.get();

    var read = client.getAsync("t", KEY, View.CURRENT);
    var question = n3.take();
    assertThat(Wire.txId(question.getTx().getTxid())).isEqualTo(before.get().id());
    n3.refuse(question, lost);
    n3.reply(n3.take(), absent());
    assertThat(failure(read)).isEqualTo(ErrorCode.LOST);
  }

  @Test
  void anOversizeKeyInAHistoryIsRefusedUnsent() throws Exception {
    Bytes key = Bytes.wrap(new byte[9 << 20]);
    var history = CompletableFuture.supplyAsync(() -> client.history("t", key, 1));
    n3.reply(n3.take(), Reply.newBuilder().setGet(GetReply.newBuilder().setPoint(POINT)));
    assertThat(failure(history)).isEqualTo(ErrorCode.TOO_LARGE);
  }

  @Test
  void aPinIsRenewedThoughTheClientIsFull() throws Exception {
    client.close();
    connect(allNodes().maxInFlight(1));
    var pinned = CompletableFuture.supplyAsync(() -> client.pin(VERSION));
    n3.reply(n3.take(), Reply.newBuilder().setPin(PinReply.newBuilder().setPinId(7)));
    pinned.get();

    var filling = client.writeAsync(put());
    assertThat(n3.take().hasWrite()).isTrue();
    Request next = takeLater(n3);
    assertThat(next.getPin().getPinId()).as("%s", next).isEqualTo(7);
    assertThat(filling).as("the write that keeps the client full").isNotDone();
  }

  @Test
  void aTransactionsReadsShareItsTimeout() throws Exception {
    Duration timeout = Duration.ofMillis(200);
    client.close();
    connect(allNodes().timeout(timeout));
    assertThatThrownBy(
            () ->
                client.transact(
                    tx -> {
                      clock.pass(timeout);
                      tx.get("t", KEY);
                    }))
        .hasMessageContaining("timed out before it could be sent");
  }

  private void loseWrite(String id) throws Exception {
    var submitted = client.submitAsync(put());
    n3.answer(n3.take(), id, TxStatus.PENDING);
    n3.push(ServerMessage.newBuilder().addFinals(FakeNode.status(id, TxStatus.INVALID)));
    submitted.get().whenFinal().get();
  }

  private CompletableFuture<Read<Optional<Row>>> answered(View view) throws InterruptedException {
    var read = client.getAsync("t", KEY, view);
    n3.reply(n3.take(), absent());
    return read;
  }

  private static Reply.Builder absent() {
    return Reply.newBuilder()
        .setGet(GetReply.newBuilder().setPoint(POINT).addValues(Value.getDefaultInstance()));
  }

  private static Reply.Builder page(Page.Builder page, String key) {
    Row row = new Row(Bytes.utf8(key), Bytes.EMPTY, VERSION);
    return Reply.newBuilder().setPage(page.setPoint(POINT).addRows(Wire.row(row)));
  }
}
