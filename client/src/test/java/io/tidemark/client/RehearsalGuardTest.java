package io.tidemark.client;

import static io.tidemark.client.ClientFixture.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.history.Epoch;
import io.tidemark.client.ModelCluster.Node;
import io.tidemark.wire.v1.Purpose;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Two real nodes far away, and two of a rehearsal nearby, which has revoked them as a restore does.
 */
class RehearsalGuardTest {
  private static final long INCARNATION = 7;

  private final ModelCluster cluster = new ModelCluster();
  private final Node real = cluster.add("n1", "east", 15);
  private final Node otherReal = cluster.add("n2", "east", 15);
  private final List<Node> rehearsal =
      List.of(cluster.add("r1", "west", 1), cluster.add("r2", "west", 1));

  RehearsalGuardTest() {
    real.epoch = Optional.of(Epoch.parse("a".repeat(32) + "/0"));
    for (Node node : rehearsal) {
      node.incarnation = INCARNATION;
      node.purpose = Purpose.PURPOSE_REHEARSAL;
      node.revoked = List.of(real.name, otherReal.name);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"PURPOSE_REHEARSAL", "PURPOSE_UNKNOWN"})
  void aClientThatListsBothSitesWritesOnlyToTheRealOne(Purpose purpose) {
    rehearsal.forEach(node -> node.purpose = purpose);

    assertThat(write(cluster.client().build())).isCompleted();
    assertThat(rehearsal).allMatch(node -> node.requests.isEmpty());
  }

  @Test
  void aRehearsalIsNotUsedWhileTheRealClusterIsDown() {
    real.kill();
    otherReal.kill();

    assertThat(write(cluster.client().build())).isCompletedExceptionally();
    assertThat(rehearsal).allMatch(node -> node.requests.isEmpty());
  }

  @Test
  void aClientWithOnlyARehearsalsAddressesUsesItThoughOneIsDown() {
    rehearsal.getLast().kill();

    assertThat(write(ofTheRehearsal().incarnation(INCARNATION).build())).isCompleted();
  }

  @Test
  void aClientThatNamesTheRealIncarnationUsesNoRehearsalAtItsAddresses() {
    assertThat(write(ofTheRehearsal().incarnation(0).build())).isCompletedExceptionally();
    assertThat(rehearsal).allMatch(node -> node.requests.isEmpty());
  }

  @Test
  void aClientDoesNotFollowItsBalancerToARehearsalOrBack() {
    for (List<Node> order :
        List.of(List.of(real, rehearsal.getFirst()), List.of(rehearsal.getFirst(), real))) {
      order.getFirst().balanced = true;
      order.getLast().balanced = false;
      TidemarkClient client =
          TidemarkClient.builder()
              .environment(cluster)
              .node(order.getFirst().name, ModelCluster.BALANCER)
              .build();
      assertThat(write(client)).isCompleted();

      order.getFirst().balanced = false;
      order.getLast().balanced = true;
      order.getFirst().reset();
      order.getLast().requests.clear();

      assertThat(write(client)).isCompletedExceptionally();
      assertThat(order.getLast().requests).isEmpty();
    }
  }

  private ClientBuilder ofTheRehearsal() {
    ClientBuilder builder = TidemarkClient.builder().environment(cluster);
    rehearsal.forEach(node -> builder.seed(node.url));
    return builder;
  }

  private CompletableFuture<Outcome> write(TidemarkClient client) {
    cluster.run(200);
    CompletableFuture<Outcome> outcome = client.writeAsync(put());
    cluster.run(40_000);
    return outcome;
  }
}
