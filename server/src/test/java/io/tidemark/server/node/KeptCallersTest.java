package io.tidemark.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.log.NodeId;
import io.tidemark.log.disk.SimulatedDisk;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class KeptCallersTest {
  private static final Set<NodeId> SOME = Set.of(new NodeId("east-8", 1), new NodeId("east-9", 12));

  private final SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1));
  private final Set<NodeId> callers = new HashSet<>();
  private long nanos;

  @Test
  void theLatestListOutlastsAPowerCut() {
    KeptCallers kept = restart();
    for (Set<NodeId> latest : List.of(SOME, Set.<NodeId>of())) {
      callers.clear();
      callers.addAll(latest);
      kept.save(false);
      kept = restart();
      assertThat(callers).isEqualTo(latest);
    }
  }

  @Test
  void aDamagedListHoldsUpRollCallsUntilTheCallersHaveHadTimeToCallAgain() {
    KeptCallers kept = restartWithDamage();
    callers.addAll(SOME);
    kept.save(false);
    kept = restart();
    assertThat(callers).containsExactly(KeptCallers.FORGOTTEN);

    callers.addAll(SOME);
    nanos += KeptCallers.LISTENING.toNanos();
    kept.save(false);
    assertThat(callers).isEqualTo(SOME);
    var _ = restart();
    assertThat(callers).isEqualTo(SOME);
  }

  @Test
  void aLeaseRebuildsADamagedListAtOnce() {
    restartWithDamage().save(true);
    var _ = restart();
    assertThat(callers).isEmpty();
  }

  private KeptCallers restartWithDamage() {
    KeptCallers kept = restart();
    callers.addAll(SOME);
    kept.save(false);
    disk.flipBit();
    return restart();
  }

  private KeptCallers restart() {
    disk.crash();
    callers.clear();
    return new KeptCallers(disk, callers, () -> nanos);
  }
}
