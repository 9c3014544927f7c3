package io.tidemark.lab.drill;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.wire.v1.Counters;
import io.tidemark.wire.v1.NodeStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeathsTest {
  private List<NodeStatus> answers = List.of();
  private long nowSeconds;
  private final Deaths deaths = new Deaths(() -> answers, () -> nowSeconds * 1_000_000_000);

  @Test
  void aRestartIsFoundOnceEvenIfTheNewUptimeHasPassedTheOld() {
    assertThat(restartedAt(10, up("a", 11), up("b", 11))).isEmpty();
    assertThat(restartedAt(100, up("a", 101), up("b", 60))).containsExactly("b");
    assertThat(restartedAt(110, up("a", 111), up("b", 70))).isEmpty();
  }

  @Test
  void aNodeThatMissedALookIsJudgedFromItsLastAnswer() {
    assertThat(restartedAt(10, up("a", 11), up("b", 11))).isEmpty();
    assertThat(restartedAt(100)).isEmpty();
    assertThat(restartedAt(101, up("a", 102), up("b", 30))).containsExactly("b");
  }

  private List<String> restartedAt(long seconds, NodeStatus... statuses) {
    nowSeconds = seconds;
    answers = List.of(statuses);
    return deaths.takeRestarted();
  }

  private static NodeStatus up(String node, long seconds) {
    return NodeStatus.newBuilder()
        .setNode(node)
        .setCounters(Counters.newBuilder().setUptimeMs(seconds * 1000))
        .build();
  }
}
