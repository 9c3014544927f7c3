package io.tidemark.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.wire.v1.Counters;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.Traffic;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TopTest {
  @Test
  void ratesAndWaitsAreThoseOfTheIntervalSummedOverTheNodes() {
    Top top =
        Top.between(
            Map.of("a", status(1, 1000, 500, 0), "b", status(2, 9000, 0, 0)),
            Map.of("a", status(1, 3000, 600, 0), "b", status(2, 10_000, 0, 50)),
            null);

    assertThat(top.banks()).containsExactly(new Top.Writes("north", 100, 10.0, 19.8, 50, 0));
    assertThat(top.procedures()).containsExactly(new Top.Calls("p", 100, 50, 0, 0, 7.0));
    assertThat(top.text(5)).containsPattern("north +100.0 +10.0 +19.8 +50.0 +0.0");
  }

  @Test
  void aNodeThatRestartedOrCameBackAddsNothingFalse() {
    Top top =
        Top.between(
            Map.of("a", status(1, 1000, 500, 0)),
            Map.of("a", status(2, 4000, 3, 0), "b", status(3, 9000, 70, 0)),
            null);

    assertThat(top.total()).isEqualTo(new Top.Writes("all", 0, null, null, 0, 0));
    assertThat(top.text(5)).doesNotContain("PROCEDURE");
  }

  /** Each slow write was rerun and declined. */
  private static NodeStatus status(long boot, long uptimeMs, long fast, long slow) {
    long all = fast + slow;
    return NodeStatus.newBuilder()
        .setCounters(Counters.newBuilder().setUptimeMs(uptimeMs))
        .setTraffic(
            Traffic.newBuilder()
                .setBoot(boot)
                .addAllWaitBoundsMs(List.of(10L, 20L))
                .addIdentities(
                    Traffic.OfIdentity.newBuilder()
                        .setName("north")
                        .addAllWaits(List.of(fast, slow, 0L))
                        .setDeclines(slow))
                .addProcedures(
                    Traffic.OfProcedure.newBuilder()
                        .setName("p")
                        .setCalls(all)
                        .setReruns(slow)
                        .setRuns(all)
                        .setRunMicros(7 * all)))
        .build();
  }
}
