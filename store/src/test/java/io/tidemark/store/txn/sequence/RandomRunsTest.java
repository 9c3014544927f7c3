package io.tidemark.store.txn.sequence;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import io.tidemark.store.txn.execute.WriteCodec;
import io.tidemark.store.window.WindowLimits;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A run is encoded otherwise for a link than for its own process, and must mean the same. */
class RandomRunsTest {
  private static final WindowLimits LIMITS = new WindowLimits(1 << 30, 1 << 30, 16);

  @Test
  void randomRequestsEndAlikeWhetherTheLeaderOrAFollowerRunsThemAndTheLogGivesTheSameRows() {
    for (int seed = 0; seed < 40; seed++) {
      var random = new Random(seed);
      var running = new Leader(LIMITS, RandomWrites.APP, Script.APP);
      var validating = new Leader(LIMITS, RandomWrites.APP, Script.APP);
      int shipped = 0;
      for (int i = 0; i < 300; i++) {
        Request request = RandomWrites.request(random, running.store);
        Request write =
            WriteCodec.isWorthRunning(request.operation()) ? validating.ship(request) : request;
        shipped += write.operation() instanceof Operation.Shipped ? 1 : 0;

        assertThat(comparable(validating.execute(write).outcome))
            .as("seed %d, write %d", seed, i)
            .isEqualTo(comparable(running.execute(request).outcome));
      }
      var follower = new Store(new MemoryEngine(), LIMITS);
      validating.log.forEach(follower::apply);

      assertThat(shipped).isGreaterThan(100);
      assertThat(rowsOf(running.store))
          .as("seed %d", seed)
          .isEqualTo(rowsOf(validating.store))
          .isEqualTo(rowsOf(follower));
    }
  }

  private static Object comparable(Outcome outcome) {
    return outcome instanceof Outcome.Refused(var error)
        ? error.code() + error.getMessage()
        : outcome;
  }

  private static List<Row> rowsOf(Store store) {
    try (Snapshot snapshot = store.snapshot()) {
      return Stream.of(RandomWrites.APP.tables(), Script.APP.tables(), List.of(RandomWrites.PLAIN))
          .flatMap(List::stream)
          .flatMap(table -> snapshot.scan(table, KeyRange.ALL, Integer.MAX_VALUE).stream())
          .toList();
    }
  }
}
