package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.FeedPage;
import io.tidemark.wire.v1.FeedTransaction;
import io.tidemark.wire.v1.Version;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A node that has just installed a checkpoint lacks a position that the others still have. */
class FeedTest extends ClientFixture {
  private static final TxId START = new TxId(1, 5);
  private static final TxId LATER = new TxId(1, 9);

  @Test
  void aFeedGoesOnAtTheOneNodeThatKeepsItsPosition() throws InterruptedException {
    n3.feed = FeedTest::tooOld;
    n2.feed = FeedTest::tooOld;
    n1.feed = pages -> pages.onNext(FeedPage.newBuilder().setThrough(Wire.version(LATER)).build());
    connect(allNodes());

    try (Feed feed = client.feed(START, List.of())) {
      while (feed.position().equals(START)) {
        assertThat(feed.poll(Duration.ofMillis(10))).isEmpty();
      }
      assertThat(feed.position()).isEqualTo(LATER);
    }
  }

  @Test
  void aFeedLeavesANodeThatLagsThoughItStillSendsPagesAndSkipsNothing()
      throws InterruptedException {
    TxId handedOn = new TxId(1, 7);
    var slow = new CompletableFuture<StreamObserver<FeedPage>>();
    n3.feed =
        pages -> {
          // With a handler, a page that follows the cancellation is dropped and does not throw.
          ((ServerCallStreamObserver<FeedPage>) pages).setOnCancelHandler(() -> {});
          pages.onNext(pageOf(handedOn));
          slow.complete(pages);
        };
    List.of(n1, n2).forEach(node -> node.feed = pages -> pages.onNext(pageOf(LATER)));
    connect(allNodes());

    try (Feed feed = client.feed(START, List.of())) {
      assertThat(feed.pollTransactions(Duration.ofMinutes(1))).hasSize(1);
      assertThat(feed.position()).isEqualTo(handedOn);
      n3.reportLag(Duration.ofSeconds(20));

      while (feed.pollTransactions(Duration.ofMillis(100)).isEmpty()) {
        clock.pass(Duration.ofMillis(100));
        slow.join().onNext(FeedPage.newBuilder().setThrough(Wire.version(handedOn)).build());
      }
      assertThat(feed.position()).isEqualTo(LATER);
    }
    assertThat(
            Stream.of(n1, n2)
                .flatMap(node -> node.feedRequests.stream())
                .toList()
                .getFirst()
                .getAfter())
        .isEqualTo(Wire.version(handedOn));
  }

  @Test
  void aFeedLeavesANodeThatHasBecomeTheLeaderForAFollowerThatIsAsNear()
      throws InterruptedException {
    TxId handedOn = new TxId(1, 7);
    var first = new CompletableFuture<FakeNode>();
    var firstPages = new CompletableFuture<StreamObserver<FeedPage>>();
    for (FakeNode node : List.of(n1, n2, n3)) {
      node.feed =
          pages -> {
            ((ServerCallStreamObserver<FeedPage>) pages).setOnCancelHandler(() -> {});
            var _ = first.complete(node);
            pages.onNext(pageOf(first.join().equals(node) ? handedOn : LATER));
            firstPages.complete(pages);
          };
    }
    connect(allNodes().region("elsewhere"));

    try (Feed feed = client.feed(START, List.of())) {
      assertThat(feed.pollTransactions(Duration.ofMinutes(1))).hasSize(1);
      List.of(n1, n2, n3).forEach(node -> node.announce(2, first.join().name));

      while (feed.pollTransactions(Duration.ofMillis(20)).isEmpty()) {
        clock.pass(Duration.ofMillis(100));
        firstPages.join().onNext(FeedPage.newBuilder().setThrough(Wire.version(handedOn)).build());
      }
      assertThat(feed.position()).isEqualTo(LATER);
    }
  }

  @Test
  void aFeedLeavesASilentNodeBeforeOthersHaveDroppedItsPlaceThoughItsClientSendsNothing()
      throws InterruptedException {
    TxId handedOn = new TxId(1, 7);
    var left = new CountDownLatch(1);
    var stuck = new CompletableFuture<StreamObserver<FeedPage>>();
    n3.feed =
        pages -> {
          ((ServerCallStreamObserver<FeedPage>) pages).setOnCancelHandler(left::countDown);
          pages.onNext(pageOf(handedOn));
          stuck.complete(pages);
        };
    List.of(n1, n2).forEach(node -> node.feed = pages -> pages.onNext(pageOf(LATER)));
    connect(allNodes());

    try (Feed feed = client.feed(START, List.of())) {
      assertThat(feed.pollTransactions(Duration.ofMinutes(1))).hasSize(1);
      clock.pass(Duration.ofSeconds(5));
      assertThat(feed.pollTransactions(Duration.ZERO)).isEmpty();
      assertThat(left.getCount()).as("a node that answers pings keeps the feed").isOne();

      n3.silent = true;
      clock.pass(Duration.ofSeconds(1));

      // These pages keep the stream's own limit, which goes by real time, from moving the feed.
      while (feed.pollTransactions(Duration.ofMillis(20)).isEmpty()) {
        stuck.join().onNext(FeedPage.newBuilder().setThrough(Wire.version(handedOn)).build());
      }
      assertThat(feed.position()).isEqualTo(LATER);
    }
  }

  private static FeedPage pageOf(TxId id) {
    return FeedPage.newBuilder()
        .addTransactions(FeedTransaction.newBuilder().setTxid(Wire.version(id)))
        .setThrough(Wire.version(id))
        .build();
  }

  @Test
  void aPageThatCannotBeDecodedIsNotPassedOver() throws InterruptedException {
    var txid = new AtomicReference<>(Version.newBuilder().setTerm(-1).build());
    for (var node : List.of(n1, n2, n3)) {
      node.feed =
          pages ->
              pages.onNext(
                  FeedPage.newBuilder()
                      .addTransactions(FeedTransaction.newBuilder().setTxid(txid.get()))
                      .setThrough(Wire.version(LATER))
                      .build());
    }
    connect(allNodes());

    try (Feed feed = client.feed(START, List.of())) {
      assertThatThrownBy(() -> feed.pollTransactions(Duration.ofMinutes(1)))
          .hasMessageContaining("negative");
      assertThat(feed.position()).isEqualTo(START);

      txid.set(Wire.version(LATER));
      assertThat(feed.pollTransactions(Duration.ofMinutes(1))).hasSize(1);
    }
  }

  @Test
  void aFeedIsTooOldOnceEveryNodeHasSaidSo() throws InterruptedException {
    List.of(n1, n2, n3).forEach(node -> node.feed = FeedTest::tooOld);
    connect(allNodes());

    try (Feed feed = client.feed(START, List.of())) {
      assertThatThrownBy(() -> feed.poll(Duration.ofMinutes(1))).hasMessageContaining("gone");
    }
  }

  @Test
  void aFeedIsNotTooOldWhileANodeThatWasNotAskedIsAway() throws InterruptedException {
    List.of(n2, n3).forEach(node -> node.feed = FeedTest::tooOld);
    connect(allNodes().timeout(Duration.ofSeconds(2)));
    n1.close();

    try (Feed feed = client.feed(START, List.of())) {
      String said;
      do { // On a busy machine, the search for a node may time out too.
        var error =
            catchThrowableOfType(TidemarkException.class, () -> feed.poll(Duration.ofMinutes(1)));
        assertThat(error.code()).isEqualTo(ErrorCode.UNAVAILABLE);
        said = error.getMessage();
      } while (!said.contains("only n1 may still have"));
    }
  }

  @Test
  void aReaderGetsAsFarAsAHoleBeforeItIsToldOfIt() throws InterruptedException {
    for (var node : List.of(n1, n2, n3)) {
      node.feed =
          pages -> {
            pages.onNext(FeedPage.newBuilder().setThrough(Wire.version(LATER)).build());
            tooOld(pages);
          };
    }
    connect(allNodes());

    try (Feed feed = client.feed(START, List.of())) {
      assertThat(feed.poll(Duration.ofMinutes(1))).isEmpty();
      assertThat(feed.position()).isEqualTo(LATER);
      assertThatThrownBy(() -> feed.poll(Duration.ofMinutes(1))).hasMessageContaining("gone");
    }
  }

  @Test
  void aPollThatFindsNoNodeReturnsInItsOwnTime() throws InterruptedException {
    connect(allNodes().timeout(Duration.ofDays(1)));
    try (Feed feed = client.feed(START, List.of())) {
      assertThat(feed.poll(Duration.ofMillis(10))).isEmpty();
    }
  }

  @Test
  void aReaderWhoDoesNotWaitIsNotHeldBackByEmptyPages() throws InterruptedException {
    TxId last = new TxId(1, 2000);
    n3.feed =
        pages -> {
          for (long seqno = START.seqno(); seqno <= last.seqno(); seqno++) {
            pages.onNext(
                FeedPage.newBuilder().setThrough(Wire.version(new TxId(1, seqno))).build());
          }
        };
    connect(allNodes());
    try (Feed feed = client.feed(START, List.of())) {
      // At one page for each poll, this would outlast the test's limit.
      while (!feed.position().equals(last)) {
        assertThat(feed.poll(Duration.ZERO)).isEmpty();
        Thread.sleep(50);
      }
      client.close();
      assertThatThrownBy(() -> feed.poll(Duration.ZERO)).hasMessage("the client is closed");
    }
  }

  private static void tooOld(StreamObserver<FeedPage> pages) {
    var trailers = new Metadata();
    var error = new TidemarkException(ErrorCode.TOO_OLD, "that position is gone");
    trailers.put(Wire.FAILURE_TRAILER, Wire.failure(error));
    pages.onError(Status.OUT_OF_RANGE.asException(trailers));
  }
}
