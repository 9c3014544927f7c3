package io.tidemark.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.wire.v1.Request;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A busy cluster, whose client in the west has two followers to write through. */
class ForwardersTest extends ClientFixture {
  private FakeNode usual;
  private FakeNode spare;

  @BeforeEach
  void findTheUsualFollower() throws Exception {
    n2.close();
    n2 = new FakeNode("n2", "west", identity);
    List.of(n1, n2, n3).forEach(node -> node.busy = true);
    connect(allNodes());
    var outcome = client.writeAsync(put());
    while (n2.requests.isEmpty() && n3.requests.isEmpty()) {
      Thread.sleep(1);
    }
    usual = n2.requests.isEmpty() ? n3 : n2;
    spare = usual.equals(n2) ? n3 : n2;
    usual.answer(usual.take(), "1.1", TxStatus.COMMITTED);
    outcome.get();
    Thread.sleep(200); // Long enough to forget that answer, if it was late.
  }

  @Test
  void aFrozenFollowersWritesGoUnchangedThroughAnother() throws Exception {
    usual.silent = true;
    var outcome = client.writeAsync(put());
    Request again = spare.take();
    assertThat(again.getWrite()).isEqualTo(usual.take().getWrite());

    spare.answer(again, "1.2", TxStatus.COMMITTED);
    assertThat(outcome.get().id()).isEqualTo(TxId.parse("1.2"));
    assertThat(n1.requests).isEmpty();
  }

  @Test
  void aFollowerThatAnswersOnlyPingsIsLeftOnceAnotherDoesBetter() throws Exception {
    var outcome = client.writeAsync(put());
    Request stuck = usual.take();
    Request next;
    do {
      var _ = client.writeAsync(put());
      while ((next = spare.requests.poll(5, MILLISECONDS)) != null) {
        spare.answer(next, "1.2", TxStatus.COMMITTED);
        if (next.getWrite().equals(stuck.getWrite())) {
          break;
        }
      }
    } while (next == null);
    assertThat(outcome.get().id()).isEqualTo(TxId.parse("1.2"));
  }

  @Test
  void nothingIsSentTwiceWhileTheWholeClusterIsSlow() throws Exception {
    for (int i = 0; i < 50; i++) {
      var _ = client.writeAsync(put());
      Thread.sleep(10);
    }
    Thread.sleep(300);
    assertThat(usual.requests.size() + spare.requests.size()).isEqualTo(50);
    assertThat(n1.requests).isEmpty();
  }

  @Test
  void aFollowerThatHasNotHeardOfTheNewLeaderGetsNoWrites() throws Exception {
    var outcome = client.writeAsync(put());
    Request first = usual.take();
    spare.announce(2, "n1");
    Request again = spare.take();
    assertThat(again.getWrite()).isEqualTo(first.getWrite());

    spare.answer(again, "2.3", TxStatus.COMMITTED);
    assertThat(outcome.get().id()).isEqualTo(TxId.parse("2.3"));
    assertThat(usual.requests).isEmpty();
  }

  @Test
  void refusalsDuringAnElectionAreNotHeldAgainstAFollowerAfterIt() throws Exception {
    var outcome = client.writeAsync(put());
    usual.refuse(usual.take(), TidemarkException.unavailable("no leader"));
    spare.refuse(spare.take(), TidemarkException.unavailable("no leader"));
    var _ = n1.take();
    usual.announce(2, "n1");

    usual.answer(usual.take(), "2.3", TxStatus.COMMITTED);
    assertThat(outcome.get().id()).isEqualTo(TxId.parse("2.3"));
  }

  @Test
  void whatANewLeaderWasForwardingToTheOldOneIsSentAgain() throws Exception {
    var outcome = client.writeAsync(put());
    Request first = usual.take();
    usual.announce(2, usual.name);
    Request again = usual.take();
    assertThat(again.getWrite()).isEqualTo(first.getWrite());

    usual.answer(again, "2.3", TxStatus.COMMITTED);
    assertThat(outcome.get().id()).isEqualTo(TxId.parse("2.3"));
  }
}
