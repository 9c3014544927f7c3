package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.RequestId;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Replica;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.ServerMessage;
import io.tidemark.wire.v1.Wait;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WritesTest extends ClientFixture {
  /** Java would encode either half as a question mark, and so make one ID or key of three. */
  @Test
  void halfOfASurrogatePairIsRefusedInAnIdOrAKey() {
    client = only(n1).build();
    for (String text : List.of("ref-\uD83D", "ref-\uDE00", "\uDE00\uD83D")) {
      assertThatThrownBy(() -> put().withRequestId(text)).hasMessageContaining("surrogate");
      assertThatThrownBy(() -> client.lookUp(text)).hasMessageContaining("surrogate");
      assertThatThrownBy(() -> client.cancel(text)).hasMessageContaining("surrogate");
      assertThatThrownBy(() -> Bytes.utf8(text)).hasMessageContaining("surrogate");
    }
    assertThat(put().withRequestId("ref-?😀").requestId()).isEqualTo("ref-?😀");
  }

  @Test
  void aWriteUnderTheCallersOwnIdKeepsItsDateThroughEveryAttempt() throws Exception {
    client = only(n1).build();
    Write write = put().withRequestId("ref-1");

    var _ = client.writeAsync(write);
    Request first = n1.take();
    n1.refuse(first, TidemarkException.unavailable("not now"));

    assertThat(takeLater(n1).getWrite().getFirstAttemptMs())
        .isEqualTo(first.getWrite().getFirstAttemptMs())
        .isEqualTo(write.firstAttempt().toEpochMilli());
  }

  @Test
  void aCancelStatesAFirstAttemptOnlyIfItIsGivenOne() throws Exception {
    client = only(n1).build();
    var both =
        CompletableFuture.runAsync(
            () -> {
              client.cancel("ref-1");
              client.cancel("ref-2", Instant.ofEpochMilli(1234));
            });

    for (long stated : new long[] {0, 1234}) {
      Request cancel = n1.take();
      assertThat(cancel.getWrite().getCancel()).isTrue();
      assertThat(cancel.getWrite().getFirstAttemptMs()).isEqualTo(stated);
      n1.answer(cancel, "1." + (stated + 1), TxStatus.COMMITTED);
    }
    both.get();
  }

  @Test
  void aWriteLeavesANodeThatMissedTheElection() throws Exception {
    connect(allNodes());
    var outcome = client.writeAsync(put());
    Request first = n3.take();
    n2.announce(2, "n2");
    Request second = takeLater(n2);
    assertThat(second.getWrite()).isEqualTo(first.getWrite());
    n2.answer(second, "2.7", TxStatus.COMMITTED);
    assertThat(outcome.get().id()).isEqualTo(new TxId(2, 7));
  }

  @Test
  void anInvalidAttemptIsSentAgain() throws Exception {
    connect(allNodes());
    var outcome = client.writeAsync(put());
    n3.answer(n3.take(), "1.5", TxStatus.INVALID);
    n3.answer(takeLater(n3), "2.6", TxStatus.COMMITTED);
    assertThat(outcome.get().id()).isEqualTo(new TxId(2, 6));
  }

  @Test
  void aShedWriteWaitsAsLongAsTheNodeAsks() throws Exception {
    connect(allNodes());
    var outcome = client.writeAsync(put());
    Request first = n3.take();
    long refusedAtNanos = clock.nanoTime();
    n3.refuse(first, TidemarkException.overloaded("busy", Duration.ofMillis(300)));
    n3.answer(takeLater(n3), "1.1", TxStatus.COMMITTED);
    assertThat(clock.nanoTime() - refusedAtNanos).isGreaterThanOrEqualTo(300_000_000);
    assertThat(outcome.get().declined()).isFalse();
  }

  @Test
  void anUnansweredWriteEndsAsUnknownAndOneNeverSentAsRefused() throws Exception {
    connect(allNodes());
    assertThat(failureLater(client.writeAsync(put(), Duration.ofMillis(500))))
        .isEqualTo(ErrorCode.UNKNOWN);
    String url = n1.url();
    n1.close();
    try (var alone = builder().node("n1", url).timeout(Duration.ofMillis(200)).build()) {
      assertThat(failureLater(alone.writeAsync(put()))).isEqualTo(ErrorCode.UNAVAILABLE);
    }
  }

  @Test
  void aRefusalDoesNotSpeakForAnEarlierAttempt() throws Exception {
    connect(allNodes().timeout(Duration.ofSeconds(10)));
    var refused = client.writeAsync(put());
    n3.refuse(n3.take(), TidemarkException.forbidden("no"));
    assertThat(failure(refused)).isEqualTo(ErrorCode.FORBIDDEN);

    var inDoubt = client.writeAsync(put());
    n3.take();
    n2.announce(2, "n2");
    n2.refuse(takeLater(n2), new TidemarkException(ErrorCode.TOO_LARGE, "the range has grown"));
    assertThat(failureLater(inDoubt)).isEqualTo(ErrorCode.UNKNOWN);
  }

  @Test
  void anUnknownWriteIsNotGivenTheIdOfAnotherRequest() throws Exception {
    connect(allNodes().timeout(Duration.ofSeconds(10)));
    var inDoubt = client.writeAsync(put());
    n3.take();
    n2.announce(2, "n2");
    n2.refuse(
        takeLater(n2),
        TidemarkException.about(ErrorCode.REQUEST_ID_REUSED, new TxId(1, 7), "taken"));
    clock.passUntil(inDoubt::isDone);

    var error = (TidemarkException) inDoubt.handle((_, thrown) -> thrown).get();
    assertThat(error.code()).isEqualTo(ErrorCode.UNKNOWN);
    assertThat(error.version()).isEmpty();
  }

  @Test
  void noHandleCanTurnInvalidWhileAnEarlierAttemptMayStillTakeEffect() throws Exception {
    connect(allNodes());
    var submitted = client.submitAsync(put());
    assertThat(n3.take().getWrite().getWait()).isEqualTo(Wait.WAIT_PENDING);
    n2.announce(2, "n2");

    Request second = takeLater(n2);
    assertThat(second.getWrite().getWait()).isEqualTo(Wait.WAIT_COMMITTED);
    n2.answer(second, "2.5", TxStatus.INVALID);
    n2.answer(takeLater(n2), "3.6", TxStatus.COMMITTED);

    assertThat(submitted.get().id()).isEqualTo(new TxId(3, 6));
    assertThat(submitted.get().status()).isEqualTo(TxStatus.COMMITTED);
  }

  @Test
  void aHandleBecomesFinalWithoutAsking() throws Exception {
    connect(allNodes());
    var submitted = client.submitAsync(put());
    n3.answer(n3.take(), "1.5", TxStatus.PENDING);
    TxHandle handle = submitted.get();
    assertThat(handle.await(Duration.ofMillis(50))).isEqualTo(TxStatus.PENDING);
    n3.push(ServerMessage.newBuilder().addFinals(FakeNode.status("1.5", TxStatus.COMMITTED)));
    assertThat(handle.whenFinal().get()).isEqualTo(TxStatus.COMMITTED);
    assertThat(n3.requests).isEmpty();
  }

  @Test
  void aHandleLearnsItsFateThoughItsNodeMissesTheElection() throws Exception {
    connect(allNodes());
    var submitted = client.submitAsync(put());
    n3.answer(n3.take(), "1.5", TxStatus.PENDING);
    TxHandle handle = submitted.get();
    n2.announce(2, "n2");
    n2.refuse(takeLater(n2), TidemarkException.unavailable("cannot vouch yet"));
    Request again = takeLater(n3);
    assertThat(handle.status()).isEqualTo(TxStatus.PENDING);
    n3.reply(again, Reply.newBuilder().setTx(FakeNode.status("1.5", TxStatus.INVALID)));
    assertThat(handle.whenFinal().get()).isEqualTo(TxStatus.INVALID);
  }

  @Test
  void writesPastTheBoundAreRefusedAndThoseWithinItShareMessages() throws Exception {
    connect(allNodes().maxInFlight(1000));
    var outcomes =
        clock.onLoop(() -> Stream.generate(() -> client.writeAsync(put())).limit(1000).toList());
    assertThat(failure(client.writeAsync(put()))).isEqualTo(ErrorCode.OVERLOADED);
    for (int i = 1; i <= 1000; i++) {
      n3.answer(n3.take(), "1." + i, TxStatus.COMMITTED);
    }
    assertThat(outcomes.getLast().get().id()).isEqualTo(new TxId(1, 1000));
    assertThat(n3.messagesWithRequests).hasValueLessThan(1000);
    var later = client.writeAsync(put());
    n3.answer(n3.take(), "1.1001", TxStatus.COMMITTED);
    assertThat(later.get().id()).isEqualTo(new TxId(1, 1001));
  }

  @Test
  void closingLeavesASentWriteUnknown() throws Exception {
    connect(allNodes());
    var outcome = client.writeAsync(put());
    n3.take();
    client.close();
    assertThat(failure(outcome)).isEqualTo(ErrorCode.UNKNOWN);
    assertThat(failure(client.writeAsync(put()))).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void oneSeedLeadsToTheNearestNode() throws Exception {
    n1.members =
        Stream.of(n1, n2, n3)
            .map(node -> Replica.newBuilder().setName(node.name).setUrl(node.url()).build())
            .toList();
    connect(builder().seed(n1.url()));
    var outcome = client.writeAsync(put());
    n3.answer(n3.take(), "1.1", TxStatus.COMMITTED);
    assertThat(outcome.get().id()).isEqualTo(new TxId(1, 1));
  }

  @Test
  void anotherClusterIsRefusedWithoutWaitingForTheTimeout() throws Exception {
    Duration never = Duration.ofDays(1);
    try (var wrongId = allNodes().clusterId("other").timeout(never).build();
        var wrongCa = builder(selfSigned()).node("n1", n1.url()).timeout(never).build()) {
      assertThat(failure(wrongId.writeAsync(put()))).isEqualTo(ErrorCode.FORBIDDEN);
      assertThat(failure(wrongCa.writeAsync(put()))).isEqualTo(ErrorCode.FORBIDDEN);
    }
  }

  @Test
  void requestIdsAreDistinctAndCarryTheirDate() {
    List<Bytes> ids =
        IntStream.range(0, 5000).mapToObj(i -> RequestIds.next(1_800_000_000_000L + i)).toList();
    assertThat(ids).isSorted();
    assertThat(RequestId.dateMillis(ids.getFirst())).isEqualTo(1_800_000_000_000L);
    assertThat(UUID.fromString(ids.getFirst().asUtf8()).version()).isEqualTo(7);
    assertThat(RequestIds.next(1)).isNotEqualTo(RequestIds.next(1));
  }

  @Test
  void anUnknownWriteIsNamedByItsExactIdOrNotAtAll() throws Exception {
    connect(allNodes());
    List<String> ids = List.of("Miete-März", "BATCH\\0042", "7".repeat(128), "a\nb");
    var outcomes = ids.stream().map(id -> client.writeAsync(put().withRequestId(id))).toList();
    for (int i = 0; i < ids.size(); i++) {
      n3.take();
    }
    client.close();

    for (int i = 0; i < 3; i++) {
      assertThat(outcomes.get(i).exceptionNow())
          .hasMessageContaining("request \"" + ids.get(i) + "\"");
    }
    assertThat(outcomes.getLast().exceptionNow()).hasMessageStartingWith("the request may");
  }

  @Test
  void aTransactionInDoubtCanBeSentAgainUnderItsRequestId() throws Exception {
    connect(allNodes());
    var outcome =
        CompletableFuture.supplyAsync(() -> client.transact("ref-1", tx -> tx.put("t", KEY, KEY)));
    Request first = n3.take();
    assertThat(first.getWrite().getRequestId().toStringUtf8()).isEqualTo("ref-1");
    n2.announce(2, "n2");
    n2.refuse(takeLater(n2), new TidemarkException(ErrorCode.CONFLICT, "k changed"));
    n2.refuse(n2.take(), TidemarkException.forbidden("no"));
    n3.refuse(first, new TidemarkException(ErrorCode.UNKNOWN, "it has lost its leader"));

    assertThat(failure(outcome)).isEqualTo(ErrorCode.UNKNOWN);
    assertThat(outcome.exceptionNow()).hasMessageContaining("request \"ref-1\"");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTransactionThatGivesUpAwaitsTheAttemptThatItHasLeftBehind(boolean commits)
      throws Exception {
    connect(allNodes());
    var gaveUp = new IllegalStateException("too many conflicts");
    var runs = new AtomicInteger();
    var outcome =
        CompletableFuture.supplyAsync(
            () ->
                client.transact(
                    tx -> {
                      tx.put("t", KEY, KEY);
                      if (runs.incrementAndGet() == 2) {
                        throw gaveUp;
                      }
                    }));
    Request first = n3.take();
    n2.announce(2, "n2");
    var conflict = new TidemarkException(ErrorCode.CONFLICT, "k changed");
    n2.refuse(takeLater(n2), conflict);
    while (runs.get() < 2) {
      Thread.sleep(5);
    }

    if (commits) {
      n3.answer(first, "1.5", TxStatus.COMMITTED);
      assertThat(failure(outcome)).isEqualTo(ErrorCode.UNKNOWN);
    } else {
      n3.refuse(first, conflict);
      assertThatThrownBy(outcome::join).cause().isSameAs(gaveUp);
    }
  }

  @Test
  void aBodyThatThrowsDoesNotHideAnEarlierCallUnderItsRequestId() throws Exception {
    connect(allNodes());
    var noFunds = new IllegalStateException("insufficient funds");
    Supplier<CompletableFuture<Outcome>> pay =
        () ->
            CompletableFuture.supplyAsync(
                () ->
                    client.transact(
                        "ref-1",
                        tx -> {
                          throw noFunds;
                        }));

    var repeated = pay.get();
    Request lookUp = n3.take();
    assertThat(lookUp.getLookUp().getRequestId().toStringUtf8()).isEqualTo("ref-1");
    n3.answer(lookUp, "1.5", TxStatus.COMMITTED);
    assertThat(failure(repeated)).isEqualTo(ErrorCode.REQUEST_ID_REUSED);
    assertThat(repeated.exceptionNow()).hasMessageContaining("1.5").hasCause(noFunds);

    var first = pay.get();
    n3.refuse(n3.take(), new TidemarkException(ErrorCode.NOT_FOUND, "it has not run"));
    assertThatThrownBy(first::join).cause().isSameAs(noFunds);

    var forgotten = pay.get();
    n3.refuse(n3.take(), new TidemarkException(ErrorCode.TOO_OLD, "too old to tell"));
    assertThat(failure(forgotten)).isEqualTo(ErrorCode.UNKNOWN);
  }

  @Test
  void aBlockingWriteInACallbackIsRefusedBeforeItIsSent() throws Exception {
    connect(allNodes());
    var first = client.writeAsync(put());
    var blocked =
        Stream.<Runnable>of(
                () -> client.write(put()),
                () -> client.submit(put()),
                () -> client.cancel("ref-1"),
                () -> client.transact(tx -> tx.put("t", KEY, KEY)))
            .map(first::thenRun)
            .toList();
    n3.answer(n3.take(), "1.5", TxStatus.COMMITTED);
    for (var call : blocked) {
      assertThatThrownBy(call::join).hasMessageContaining("must not block");
    }

    var _ = client.writeAsync(put().withRequestId("next"));
    assertThat(n3.take().getWrite().getRequestId().toStringUtf8()).isEqualTo("next");
  }

  @Test
  void aPendingHandleOfAClosedClientIsUnknown() throws Exception {
    connect(allNodes());
    var submitted = client.submitAsync(put());
    n3.answer(n3.take(), "1.5", TxStatus.PENDING);
    TxHandle handle = submitted.get();
    assertThat(handle.await(Duration.ZERO)).isEqualTo(TxStatus.PENDING);
    client.close();

    assertThat(failure(handle.whenFinal())).isEqualTo(ErrorCode.UNKNOWN);
    assertThatThrownBy(() -> handle.await(Duration.ofMillis(Long.MAX_VALUE)))
        .hasMessageContaining("1.5 may or may not be Committed");
  }

  @Test
  void aHandleThatWasShutOutIsUnknownAndItsWriteIsStillFollowed() throws Exception {
    client = only(n1).build();
    var submitted = client.submitAsync(put());
    n1.answer(n1.take(), "1.5", TxStatus.PENDING);
    TxHandle handle = submitted.get();
    n1.end(Status.PERMISSION_DENIED);

    assertThat(failure(handle.whenFinal())).isEqualTo(ErrorCode.UNKNOWN);
    assertThat(Wire.txId(takeLater(n1).getTx().getTxid())).isEqualTo(handle.id());
  }

  @Test
  void onlyAnAlertAboutTheCertificateIsARefusal() {
    assertThat(alert("SSLV3_ALERT_BAD_RECORD_MAC")).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(alert("TLSV1_ALERT_UNKNOWN_CA")).isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(alert("SSLV3_ALERT_CERTIFICATE_EXPIRED")).isEqualTo(ErrorCode.FORBIDDEN);
  }

  @Test
  void aResultOfAnotherTypeIsNotReportedAsARefusal() {
    var outcome = new Outcome(new TxId(1, 5), Bytes.utf8("[]"), false, false);
    assertThatThrownBy(() -> outcome.result(Long.class)).isInstanceOf(IllegalStateException.class);
  }

  @Test
  void aClientCanHaveItsWritesConfirmedOnlyOnceOthersCanReadThem() throws Exception {
    connect(allNodes().confirmOnceReadable());
    var _ = client.writeAsync(put());
    assertThat(n3.take().getWrite().getAheadOfReads()).isFalse();
  }

  private static ErrorCode alert(String name) {
    var cause = new SSLException("error:100003fc:SSL routines:OPENSSL_internal:" + name);
    return Session.error(Status.UNAVAILABLE.withCause(cause), null).code();
  }
}
