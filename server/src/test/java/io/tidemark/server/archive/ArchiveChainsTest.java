package io.tidemark.server.archive;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random {@linkplain Chain chains} of backups, mirrors, revocations, rotations, rehearsals,
 * take-overs, recoveries and moves, judged by the {@link ChainModel}. {@code -Dchains=N} runs more
 * seeds, from {@code -DfirstChain} on.
 */
class ArchiveChainsTest {
  private static final int STEPS = 25;
  private static final int STEPS_WITH_FAILED_ROUNDS = 6;

  @TempDir Path scratch;

  static LongStream seeds() {
    long first = Long.getLong("firstChain", 0);
    return LongStream.range(first, first + Long.getLong("chains", 20));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyRestoreGivesTheModelsStateAndLosesNothingUnasked(long seed) throws IOException {
    run(seed, STEPS, false);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void thatHoldsWhicheverUploadsOfARoundFail(long seed) throws IOException {
    run(seed, STEPS_WITH_FAILED_ROUNDS, true);
  }

  private void run(long seed, int steps, boolean failsRounds) throws IOException {
    var chain = new Chain(new Random(seed), seed % 2 == 0 ? Chain.RETENTION : null, scratch);
    try {
      for (int step = 0; step < steps; step++) {
        if (failsRounds) {
          chain.failARound();
          chain.check();
        }
        chain.step();
        chain.check();
      }
    } catch (IOException | RuntimeException | AssertionError e) {
      throw new AssertionError(
          "seed %d: %s%nafter:%n%s".formatted(seed, e.getMessage(), chain.story()), e);
    }
  }
}
