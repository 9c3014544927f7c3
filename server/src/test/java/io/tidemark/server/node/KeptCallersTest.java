package io.tidemark.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.log.NodeId;
import io.tidemark.log.disk.SimulatedDisk;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class KeptCallersTest {
  private final SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1));

  @Test
  void theLatestListOutlastsAPowerCut() {
    var some = Set.of(new NodeId("east-8", 1), new NodeId("east-9", 12));
    for (Set<NodeId> callers : List.of(some, Set.<NodeId>of())) {
      new KeptCallers(disk).save(callers);
      disk.crash();

      assertThat(new KeptCallers(disk).saved()).isEqualTo(callers);
    }
  }
}
