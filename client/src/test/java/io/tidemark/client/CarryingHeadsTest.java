package io.tidemark.client;

import static io.tidemark.client.KeptHeadsTest.KEPT;
import static io.tidemark.client.KeptHeadsTest.PRODUCTION;
import static io.tidemark.client.KeptHeadsTest.epoch;
import static io.tidemark.client.KeptHeadsTest.head;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Metadata;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.api.history.CarriedHead;
import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.Head;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.HeadsChecked;
import io.tidemark.wire.v1.Reply;
import io.tidemark.wire.v1.Request;
import io.tidemark.wire.v1.ServerMessage;
import io.tidemark.wire.v1.ShownHeads;
import io.tidemark.wire.v1.Status;
import io.tidemark.wire.v1.WriteReply;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CarryingHeadsTest extends ClientFixture {
  private static final Epoch REHEARSAL = epoch(2);
  private static final TxId PAID = TxId.parse("3.24");

  private final List<HistoryBreak> breaks = new CopyOnWriteArrayList<>();

  @Test
  void aCommitIsKeptByTheTimeItIsReportedAndShownWhenTheLeaderIsLost() throws Exception {
    visit(n1, KeptHeads.NONE, PRODUCTION);
    assertThat(pass(n1, PRODUCTION)).isEmpty();
    commit(n1, "3.23", head(PRODUCTION, "3.24"));
    assertThat(client.heads()).isEqualTo(KEPT);

    n1.announce(3, "");
    assertThat(pass(n1, PRODUCTION)).containsExactly(head(PRODUCTION, "3.24"));
    assertThat(breaks).isEmpty();
  }

  /** The term began at 3.20, so 3.19 is Invalid, and only the node can say so. */
  @ParameterizedTest
  @CsvSource({"3.20, 3.24", "3.19, 3.19", "3.0, 3.0", "0.0, 3.24"})
  void anOwnWriteStandsOnlyForEarlierIdsOfItsTermThatWereIssued(String after, String asked)
      throws Exception {
    visit(n1, KeptHeads.NONE, PRODUCTION);
    pass(n1, PRODUCTION);
    commit(n1, "3.24", head(PRODUCTION, "3.24"));

    Request.Builder get = Request.newBuilder();
    get.getGetBuilder().getOptionsBuilder().setAfter(Wire.version(TxId.parse(after)));
    var _ = client.relay().send(get.build());

    assertThat(Wire.txId(n1.take().getGet().getOptions().getAfter())).hasToString(asked);
  }

  @Test
  void aCommitBeyondItsNodesHeadIsKeptWithoutAHash() throws Exception {
    visit(n1, KeptHeads.NONE, PRODUCTION);
    pass(n1, PRODUCTION);
    commit(n1, "3.24", head(PRODUCTION, "3.22"));
    assertThat(client.heads().of(PRODUCTION.history()))
        .containsExactly(CarriedHead.unsigned(new Head(PRODUCTION, PAID, 0, 20, 3)));
  }

  @Test
  void anIdThatWasCommittedIsLostAndNeverInvalid() throws Exception {
    visit(n1, KEPT, PRODUCTION);
    var status = client.statusAsync(PAID, false);
    n1.reply(n1.take(), Reply.newBuilder().setTx(FakeNode.status("3.24", TxStatus.INVALID)));
    assertThat(failure(status)).isEqualTo(ErrorCode.LOST);
  }

  @Test
  void aPendingWriteThatALaterCommitCoversIsLostAndNeverInvalid() throws Exception {
    visit(n1, KeptHeads.NONE, PRODUCTION);
    pass(n1, PRODUCTION);
    var submitted = client.submitAsync(put());
    n1.answer(n1.take(), "3.22", TxStatus.PENDING);
    TxHandle handle = submitted.join();
    commit(n1, "3.24", head(PRODUCTION, "3.24"));

    n1.push(ServerMessage.newBuilder().addFinals(FakeNode.status("3.22", TxStatus.INVALID)));
    assertThatThrownBy(() -> handle.await(Duration.ofMinutes(1)))
        .isInstanceOfSatisfying(
            TidemarkException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.LOST));
  }

  /** The restored nodes have only the fork's other side, on which 3.24 looks undone. */
  @Test
  void aCommitThatTheRestoreOfAForkGaveUpIsLostAndNeverInvalidAlsoForALaterClient()
      throws Exception {
    Epoch restored = epoch(3);
    visit(n1, KEPT, restored, PRODUCTION);
    pass(n1, restored, 0);
    commit(n1, "90.22", head(restored, "90.22"));
    assertThat(failure(calledInvalid(n1, "3.24"))).isEqualTo(ErrorCode.LOST);

    visit(n2, KEPT.merge(KEPT, client.heads()), restored, PRODUCTION);
    assertThat(pass(n2, restored)).containsExactly(head(restored, "90.22"));
    assertThat(failure(calledInvalid(n2, "3.21"))).isEqualTo(ErrorCode.LOST);
    assertThat(calledInvalid(n2, "3.25").join()).isEqualTo(TxStatus.INVALID);
  }

  @Test
  void aCommitOfAnEarlierTermIsNeverInvalidThoughALaterHeadHasReplacedItsOwn() throws Exception {
    visit(n1, KEPT, PRODUCTION);
    pass(n1, PRODUCTION);
    commit(n1, "5.60", head(PRODUCTION, "5.60"));
    Epoch restored = epoch(3);

    visit(n2, client.heads(), restored, PRODUCTION);
    assertThat(pass(n2, restored, 0)).containsExactly(head(PRODUCTION, "5.60"));

    assertThat(failure(calledInvalid(n2, "3.24"))).isEqualTo(ErrorCode.LOST);
  }

  @Test
  void aFeedAfterAnIdThatWasCommittedIsLostAndNeverRolledBack() throws Exception {
    var trailers = new Metadata();
    var undone = TidemarkException.about(ErrorCode.ROLLED_BACK, PAID, "3.24 is Invalid");
    trailers.put(Wire.FAILURE_TRAILER, Wire.failure(undone));
    n1.feed = pages -> pages.onError(io.grpc.Status.ABORTED.asException(trailers));
    visit(n1, KEPT, PRODUCTION);
    pass(n1, PRODUCTION);

    try (Feed feed = client.feed(PAID, List.of())) {
      assertThatThrownBy(() -> feed.poll(Duration.ofMinutes(1)))
          .isInstanceOfSatisfying(
              TidemarkException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.LOST));
    }
  }

  private CompletableFuture<TxStatus> calledInvalid(FakeNode node, String id)
      throws InterruptedException {
    var status = client.statusAsync(TxId.parse(id), false);
    node.reply(node.take(), Reply.newBuilder().setTx(FakeNode.status(id, TxStatus.INVALID)));
    return status;
  }

  @Test
  void aClusterThatWasFoundedAgainIsSentNothing() {
    visit(n1, KEPT, epoch(9));
    assertThat(failure(client.writeAsync(put()))).isEqualTo(ErrorCode.FORBIDDEN);
    assertThat(n1.requests).isEmpty();
    assertThat(client.heads()).isEqualTo(KEPT);
  }

  @Test
  void aRecoveryIsFollowedAndToldOnceAndWhatItGaveUpIsDropped() throws Exception {
    var recovered = new Epoch(PRODUCTION.history(), 8);
    visit(n1, KEPT, recovered);
    pass(n1, recovered, 0);
    commit(n1, "8.22", head(recovered, "8.22"));
    n1.announce(9, "n1");
    assertThat(pass(n1, recovered)).containsExactly(head(recovered, "8.22"));
    commit(n1, "9.30", head(recovered, "9.30"));
    assertThat(breaks).containsExactly(new HistoryBreak(PRODUCTION, recovered, Optional.of(PAID)));
  }

  @Test
  void afterARehearsalProductionIsAcceptedAndShownOnlyItsOwnHead() throws Exception {
    visit(n1, KEPT, REHEARSAL, PRODUCTION);
    pass(n1, REHEARSAL, 0);
    commit(n1, "90.22", head(REHEARSAL, "90.22"));

    visit(n2, client.heads(), PRODUCTION);
    assertThat(pass(n2, PRODUCTION)).containsExactly(head(PRODUCTION, "3.24"));
    commit(n2, "3.25", head(PRODUCTION, "3.25"));
    assertThat(breaks)
        .containsExactly(
            new HistoryBreak(PRODUCTION, REHEARSAL, Optional.of(PAID)),
            new HistoryBreak(REHEARSAL, PRODUCTION, Optional.empty()));
  }

  @Test
  void aSecondRestoreNamesWhatItLostOfTheFirstAndIsShownItsParentsHeads() throws Exception {
    visit(n1, KEPT, REHEARSAL, PRODUCTION);
    pass(n1, REHEARSAL);
    commit(n1, "90.25", head(REHEARSAL, "90.25"));

    Epoch second = epoch(3);
    visit(n2, client.heads(), second, PRODUCTION);

    assertThat(pass(n2, second, 0)).containsExactly(head(PRODUCTION, "3.24"));
    commit(n2, "95.22", head(second, "95.22"));
    assertThat(breaks)
        .endsWith(new HistoryBreak(REHEARSAL, second, Optional.of(TxId.parse("90.25"))));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatWasStillEmptyWhenItGreetedNamesOnlyWhatTheRestoreGaveUp(boolean isGivenUp)
      throws Exception {
    client = only(n1).heads(KEPT).onBreak(breaks::add).build();
    Epoch restored = epoch(3);

    pass(n1, restored, isGivenUp ? new Integer[] {0} : new Integer[0]);
    commit(n1, "90.25", head(restored, "90.25"));

    Optional<TxId> lost = isGivenUp ? Optional.of(PAID) : Optional.empty();
    assertThat(breaks).containsExactly(new HistoryBreak(PRODUCTION, restored, lost));
  }

  @Test
  void aClientWhoseFirstContactWasARehearsalAcceptsProduction() throws Exception {
    visit(n1, KeptHeads.NONE, REHEARSAL, PRODUCTION);
    pass(n1, REHEARSAL);
    commit(n1, "90.22", head(REHEARSAL, "90.22"));

    visit(n2, client.heads(), PRODUCTION);
    assertThat(pass(n2, PRODUCTION)).isEmpty();
    commit(n2, "3.25", head(PRODUCTION, "3.25"));
    assertThat(client.heads().epoch()).contains(PRODUCTION);
  }

  /** Starts a new client, from the text of these heads, on one node of this history. */
  private void visit(FakeNode node, KeptHeads heads, Epoch epoch, Epoch... ancestors) {
    if (client != null) {
      client.close();
    }
    node.history = epoch.history().hex();
    node.ancestors = Stream.of(ancestors).map(each -> each.history().hex()).toList();
    client = only(node).heads(KeptHeads.parse(heads.toString())).onBreak(breaks::add).build();
  }

  /** Answers the next showing, and returns its heads. */
  private static List<CarriedHead> pass(FakeNode node, Epoch epoch, Integer... givenUp)
      throws InterruptedException {
    ShownHeads shown = node.showings.take();
    var answer = HeadsChecked.newBuilder().setNumber(shown.getNumber()).setEpoch(epoch.toString());
    node.push(ServerMessage.newBuilder().setHeadsChecked(answer.addAllGivenUp(List.of(givenUp))));
    return shown.getHeadsList().stream().map(CarriedHead::parse).toList();
  }

  private void commit(FakeNode node, String id, CarriedHead head) throws InterruptedException {
    var outcome = client.writeAsync(put());
    var write =
        WriteReply.newBuilder()
            .setTxid(Wire.version(TxId.parse(id)))
            .setStatus(Status.STATUS_COMMITTED);
    var reply = Reply.newBuilder().setTag(node.take().getTag()).setWrite(write);
    node.push(ServerMessage.newBuilder().addReplies(reply).setHead(head.token()));
    outcome.join();
  }
}
