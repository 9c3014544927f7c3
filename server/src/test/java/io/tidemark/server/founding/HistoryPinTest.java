package io.tidemark.server.founding;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.history.HistoryId;
import java.nio.file.Path;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Several processes may write one folder's pin at once. */
class HistoryPinTest {
  @Test
  void nodesThatStartTogetherCanAllPinTheHistory(@TempDir Path folder) throws Exception {
    var history = new HistoryId("a".repeat(2 * HistoryId.BYTES));
    int nodes = 7;
    var start = new CyclicBarrier(nodes);
    Callable<HistoryId> pin =
        () -> {
          var own = new HistoryPin(folder);
          start.await();
          own.pin(history);
          return own.read().orElseThrow().history();
        };

    try (var threads = Executors.newFixedThreadPool(nodes)) {
      for (Future<HistoryId> pinned : threads.invokeAll(Collections.nCopies(nodes, pin))) {
        assertThat(pinned.get()).isEqualTo(history);
      }
    }
    assertThat(folder.toFile().list()).containsExactly(HistoryPin.FILE_NAME);
  }
}
