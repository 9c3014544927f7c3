package io.tidemark.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.server.config.NodeConfig.Budget;
import io.tidemark.store.engine.EngineOptions;
import org.junit.jupiter.api.Test;

class MemoryTest {
  private static final long GIB = 1L << 30;

  @Test
  void aRoomyMachineGivesTheEngineItsWholeBudget() {
    var memory = new Memory(32 * GIB, 3 * GIB);

    assertThat(memory.engineBytes(Budget.DEFAULT.withMemory(12 * GIB), 1)).isEqualTo(12 * GIB);
  }

  @Test
  void withNoBudgetTheEngineTakesHalfOfWhatTheHeapLeaves() {
    assertThat(new Memory(32 * GIB, 3 * GIB).engineBytes(Budget.DEFAULT, 1))
        .isBetween(14 * GIB, 15 * GIB);
  }

  @Test
  void withNoBudgetSevenNodesOnOneMachineShareIt() {
    assertThat(new Memory(128 * GIB, 3 * GIB).engineBytes(Budget.DEFAULT, 7))
        .isBetween(7 * GIB, 8 * GIB);
    assertThat(new Memory(32 * GIB, 3 * GIB).engineBytes(Budget.DEFAULT, 7)).isEqualTo(GIB);
  }

  @Test
  void underALimitTheEngineFitsBesideTheHeapEvenAtTwiceItsSize() {
    var memory = new Memory(3 * GIB, GIB);

    assertThat(memory.engineBytes(Budget.DEFAULT, 1)).isBetween(GIB / 2, GIB);
  }

  @Test
  void aHeapThatTakesEverythingLeavesTheEngineItsLeast() {
    var memory = new Memory(GIB, GIB);

    assertThat(memory.engineBytes(Budget.DEFAULT, 1)).isEqualTo(EngineOptions.LEAST_MEMORY_BYTES);
  }
}
