package io.tidemark.lab.bench.rig;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.lab.cluster.Cores;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** No test here stalls a core, which would disturb the tests beside it. */
class StallsTest {
  @Test
  void aRefusalByTheKernelSaysWhatIsNeeded() {
    var harmless = new Stalls.Host(List.of(), List.of());
    Cores absent = Cores.parse("1000000");

    assertThatThrownBy(() -> new Stalls(Map.of(absent, harmless)).close())
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageStartingWith("stalling cores needs root, and Linux 6.9 or later with BPF: ");
  }
}
