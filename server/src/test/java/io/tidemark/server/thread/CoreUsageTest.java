package io.tidemark.server.thread;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class CoreUsageTest {
  private static final long TICK_NANOS = 10_000_000;
  private static final List<String> STAT =
      List.of(
          "cpu  1111 0 0 4000 0 0 0 9 0 0",
          "cpu0 1 0 0 1000 0 0 0 9 0 0",
          "cpu1 10 0 0 1000 0 0 0 0 0 0",
          "cpu2 100 0 0 1000 0 0 0 0 0 0",
          "cpu3 800 200 0 1000 0 0 0 0 0 0",
          "intr 77 0 0");

  private static CoreUsage on(String cores) {
    return CoreUsage.of(5, List.of("Name:\tjava", "Cpus_allowed_list:\t" + cores), STAT);
  }

  @Test
  void onlyTheCoresThatTheProcessMayUseCount() {
    assertThat(on("0-1,3"))
        .isEqualTo(new CoreUsage(5, 1011 * TICK_NANOS, 3000 * TICK_NANOS, 200 * TICK_NANOS));
  }

  @Test
  void allCoresCountIfTheKernelListsThemUnderOtherNumbers() {
    var all = new CoreUsage(5, 1111 * TICK_NANOS, 4000 * TICK_NANOS, 0);
    assertThat(on("2-5")).isEqualTo(all);
    assertThat(CoreUsage.of(5, List.of(), STAT)).isEqualTo(all);
  }

  @Test
  void thisMachineCanBeRead() throws IOException {
    assertThat(CoreUsage.read(0).all()).isPositive();
  }
}
