package io.tidemark.lab.bench.rig;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BacklogsTest {
  private static final long SECOND = 1_000_000_000;
  private static final Map<String, Long> DURING =
      Map.of("executor", 450 * SECOND, "indexer", 25 * SECOND, "tree", 15 * SECOND);
  private static final List<Long> SAWTOOTH =
      LongStream.range(0, 120).map(s -> s % 17).boxed().toList();

  @Test
  void aLittleWorkAfterTheLoadIsNoGrowingBacklog() {
    var after = Map.of("indexer", 2 * SECOND, "rocksdb:low", 9 * SECOND);

    assertThat(Backlogs.growing(DURING, after, SAWTOOTH)).isEmpty();
  }

  @Test
  void anIndexOrTreeThatCatchesUpAfterTheLoadWasFallingBehind() {
    var after = Map.of("indexer", 9 * SECOND, "tree", 6 * SECOND);

    assertThat(Backlogs.growing(DURING, after, SAWTOOTH)).containsExactly("indexer", "tree");
  }

  @Test
  void workThatAnyOtherThreadPutsOffCountsToo() {
    assertThat(Backlogs.growing(DURING, Map.of("new-thread", 40 * SECOND), SAWTOOTH))
        .containsExactly("all threads");
  }

  @Test
  void aFewFilesThatWaitForTheirFirstMergeAreNoBacklog() {
    assertThat(Backlogs.growing(DURING, Map.of(), List.of(5L, 7L, 8L, 9L, 10L, 11L, 12L, 13L)))
        .isEmpty();
  }

  @Test
  void filesThatPileUpAreAGrowingBacklogOfCompaction() {
    List<Long> piling = LongStream.range(0, 120).map(s -> s / 3 + s % 4).boxed().toList();

    assertThat(Backlogs.growing(DURING, Map.of(), piling)).containsExactly("compaction");
  }
}
