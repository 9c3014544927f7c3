package io.tidemark.client;

import static io.tidemark.client.ClientFixture.failure;
import static io.tidemark.client.ClientFixture.put;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.client.ModelCluster.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How a client leaves a node, stays away, and accounts for what it left, in simulated time. */
class LeavingTest {
  private final ModelCluster cluster = new ModelCluster();
  private final List<Node> all =
      List.of(
          cluster.add("n1", "east", 15),
          cluster.add("n2", "east", 15),
          cluster.add("n3", "west", 1),
          cluster.add("n4", "west", 1));
  private final TidemarkClient client = cluster.client().build();

  LeavingTest() {
    cluster.run(2_000);
    write(100, 20);
  }

  private List<CompletableFuture<Outcome>> write(int count, int gapMillis) {
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      outcomes.add(client.writeAsync(put()));
      cluster.run(gapMillis);
    }
    return outcomes;
  }

  /** The node that a read goes to now. */
  private Node home() {
    all.forEach(node -> node.requests.clear());
    var _ = client.getAsync("t", ClientFixture.KEY, View.COMMITTED);
    cluster.run(40);
    return all.stream().filter(node -> !node.requests.isEmpty()).findFirst().orElseThrow();
  }

  private void stallAllFor(int millis) {
    all.forEach(Node::stall);
    var _ = write(300, 1);
    cluster.run(millis);
    all.forEach(Node::resume);
    cluster.run(100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a stall", "an overload", "many resends"})
  void aSilentNodeIsLeftWithinASecondWhateverCameBefore(String before) {
    switch (before) {
      case "a stall" -> stallAllFor(9_000);
      case "an overload" -> {
        all.forEach(node -> node.commitNanos = MILLISECONDS.toNanos(8_000));
        var _ = write(3_000, 20);
        cluster.run(9_000);
        all.forEach(node -> node.commitNanos = MILLISECONDS.toNanos(20));
      }
      default -> {
        for (int i = 0; i < 4; i++) {
          all.forEach(Node::freeze);
          var _ = write(1, 400);
          all.forEach(Node::thaw);
          cluster.run(50);
        }
      }
    }
    home().freeze();

    var read = client.getAsync("t", ClientFixture.KEY, View.COMMITTED);
    var written = write(1, 1_000);

    assertThat(read).isCompleted();
    assertThat(written.getFirst()).isCompleted();
  }

  @Test
  void oneStallDoesNotMakeTheClientPatientWithTheNextNodeThatOnlyAnswersPings() {
    stallAllFor(9_000);
    cluster.run(20_000);
    home().stall();

    var outcomes = write(10, 100);

    assertThat(outcomes.getFirst()).isCompleted();
  }

  /** With no neighbour, only a write can tell the client that it may come back to its region. */
  @ParameterizedTest
  @CsvSource({
    "true, 1500, 0",
    "true, 8000, 0",
    "true, 0, 0",
    "false, 1500, 2",
    "false, 0, 2",
    "true, 200000, 0"
  })
  void aNodeThatCommitsNothingIsNotReturnedTo(boolean hasNeighbour, int holdMillis, int most) {
    Node sick = home();
    if (!hasNeighbour) {
      all.get(sick.equals(all.get(2)) ? 3 : 2).kill();
    }
    sick.commitNanos = MILLISECONDS.toNanos(holdMillis);
    sick.refusal =
        Optional.of(
            holdMillis < 8_000
                ? TidemarkException.unavailable("stuck")
                : TidemarkException.overloaded("waited too long", Duration.ZERO));
    var _ = write(1_000, 20);

    int returns = 0;
    boolean wasThere = false;
    for (int second = 0; second < 120; second++) {
      sick.requests.clear();
      var _ = write(50, 20);
      returns += !wasThere && !sick.requests.isEmpty() ? 1 : 0;
      wasThere = !sick.requests.isEmpty();
    }
    assertThat(returns).isLessThanOrEqualTo(most);

    sick.refusal = Optional.empty();
    sick.commitNanos = MILLISECONDS.toNanos(20);
    sick.reportWait(20_000);
    var _ = write(6_000, 100);
    assertThat(home()).as("once it commits again").isSameAs(sick);
  }

  @ParameterizedTest
  @CsvSource({"refuses, FORBIDDEN", "is busy, FORBIDDEN", "dies, UNKNOWN", "commits,"})
  void aRefusalAwaitsTheAttemptThatWasLeftOnAPausedNode(String first, ErrorCode expected) {
    Node paused = home();
    all.forEach(node -> node.refusal = Optional.of(TidemarkException.forbidden("no")));
    if (first.equals("is busy")) {
      paused.refusal = Optional.of(TidemarkException.unavailable("busy"));
    } else if (first.equals("commits")) {
      paused.refusal = Optional.empty();
    }
    paused.freeze();

    var outcome = write(1, 500).getFirst();
    assertThat(all).filteredOn(node -> !node.requests.isEmpty()).hasSize(2);
    assertThat(outcome).isNotDone();
    if (first.equals("dies")) {
      paused.kill();
    } else {
      paused.thaw();
    }
    cluster.run(200);

    assertThat(outcome).isDone();
    assertThat(outcome.isCompletedExceptionally() ? failure(outcome) : null).isEqualTo(expected);
  }

  @Test
  void ofManyCallsThatASilentNodeHasHadForLongOnlyAFewStayWithIt() {
    var _ = client.writeAsync(Write.call("pay", 1));
    cluster.run(50);
    Node home = home();
    home.stall();
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      outcomes.add(client.writeAsync(Write.call("pay", 1)));
    }
    cluster.run(500);

    home.freeze();
    cluster.run(500);
    assertThat(outcomes).filteredOn(outcome -> !outcome.isDone()).hasSizeBetween(1, 4);
    cluster.run(2_000);
    assertThat(outcomes).allMatch(CompletableFuture::isDone);
  }
}
