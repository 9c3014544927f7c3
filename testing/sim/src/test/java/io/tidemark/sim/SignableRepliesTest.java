package io.tidemark.sim;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxStatus;
import io.tidemark.consensus.message.Message;
import io.tidemark.replica.propose.Write;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower can sign the leader's watermark only within the term of its own. */
class SignableRepliesTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aFollowerSaysCommittedOnlyOnceItsWatermarkIsInThatTerm(int seed) {
    var s = new Scenario(Profile.reference(5), seed);
    Machine old = s.leader();
    Machine next = s.allBut(old).getFirst();
    Machine follower = s.allBut(old).getLast();
    long term = s.term();
    long before = old.running().replicaStatus().applied().seqno();
    s.cluster.setTap((_, to, message) -> !to.equals(follower) || watermarkIn(message) <= before);
    var _ = old.running().service().transferLeadership(next.name());
    s.await("the next term", () -> follower.running().replicaStatus().applied().term() > term);

    Attempt write =
        s.clients
            .write(
                follower.running(), List.of(s.clients.newMove()), Write.Wait.FINAL_AHEAD_OF_READS)
            .getFirst();
    s.run(ofMillis(400));
    assertThat(follower.running().replicaStatus().committed().term()).isEqualTo(term);
    assertThat(write.status()).isNull();

    s.cluster.setTap((_, _, _) -> true);
    s.await("an answer", write::over);
    assertThat(write.status()).isEqualTo(TxStatus.COMMITTED);
  }

  private static long watermarkIn(Message message) {
    return switch (message) {
      case Message.Append append -> append.committed();
      case Message.Heartbeat heartbeat -> heartbeat.committed();
      default -> 0;
    };
  }
}
