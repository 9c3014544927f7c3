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

    assertThat(memory.engineBytes(Budget.DEFAULT.withMemory(12 * GIB))).isEqualTo(12 * GIB);
  }

  @Test
  void underALimitTheEngineFitsBesideTheHeapEvenAtTwiceItsSize() {
    var memory = new Memory(3 * GIB, GIB);

    assertThat(memory.engineBytes(Budget.DEFAULT)).isBetween(GIB / 2, GIB);
  }

  @Test
  void aHeapThatTakesEverythingLeavesTheEngineItsLeast() {
    var memory = new Memory(GIB, GIB);

    assertThat(memory.engineBytes(Budget.DEFAULT)).isEqualTo(EngineOptions.LEAST_MEMORY_BYTES);
  }
}
