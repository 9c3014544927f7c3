package io.tidemark.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.consensus.Overview;
import io.tidemark.log.Membership.Suffrage;
import io.tidemark.log.NodeId;
import io.tidemark.log.TermHistory;
import io.tidemark.replica.start.Readiness;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.replica.status.Report;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RepairTest {
  private static final List<String> NAMES = List.of("a", "b", "c", "d", "e");

  @Test
  void everyNodeGetsATurnWellApartFromTheOthers() {
    Report healthy = report(Set.of(), false);
    for (String one : NAMES) {
      assertThat(secondsOf(one, healthy)).isNotEmpty();
      for (String other : NAMES.subList(0, NAMES.indexOf(one))) {
        for (int second : secondsOf(one, healthy)) {
          assertThat(secondsOf(other, healthy)).allMatch(then -> Math.abs(then - second) > 5);
        }
      }
    }
  }

  @Test
  void nobodyBeginsWhileAnotherCatchesUpOrNoOtherStateIsSound() {
    assertThat(secondsOf("a", report(Set.of("b"), false))).isEmpty();
    assertThat(secondsOf("a", report(Set.of(), true))).isEmpty();
  }

  private static List<Integer> secondsOf(String node, Report report) {
    return IntStream.range(0, 200)
        .filter(second -> Repair.mayGiveUp(node, report, Instant.ofEpochSecond(second)))
        .boxed()
        .toList();
  }

  private static Report report(Set<String> unconfirmed, boolean stalled) {
    TxId zero = TxId.ZERO;
    return new Report(
        new ReplicaStatus(1, "a", false, true, zero, zero, TermHistory.EMPTY, zero, 0),
        "follower",
        zero,
        true,
        true,
        0,
        "",
        Readiness.READY,
        NAMES.stream().map(name -> voter(name, !unconfirmed.contains(name), stalled)).toList(),
        new Report.Counters(0, 0, 0, 0, 0));
  }

  private static Overview.Member voter(String name, boolean confirmed, boolean stalled) {
    return new Overview.Member(
        new NodeId(name, 0),
        Suffrage.VOTER,
        true,
        confirmed,
        stalled,
        false,
        0,
        null,
        Duration.ZERO);
  }
}
