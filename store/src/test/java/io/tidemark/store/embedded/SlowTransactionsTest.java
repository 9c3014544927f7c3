package io.tidemark.store.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Table;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A program's own slow transactions are not rationed as those of a cluster's members are. */
class SlowTransactionsTest {
  private static final Table TABLE = Table.of("t", Table.Layout.SMALL);
  private static final Bytes BUSY = Bytes.utf8("busy");
  private static final Bytes DONE = Bytes.utf8("done");
  private static final int TRANSACTIONS = 12;

  @Test
  void slowTransactionsInARowAllFinishOnAKeyThatKeepsChanging(@TempDir Path folder) {
    try (EmbeddedStore store = EmbeddedStore.open(folder, TABLE)) {
      var stop = new AtomicBoolean();
      var rival =
          CompletableFuture.runAsync(
              () -> {
                while (!stop.get()) {
                  store.update(tx -> tx.add(TABLE, BUSY, 1, Bound.NONE));
                  Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
                }
              });
      try {
        for (int i = 0; i < TRANSACTIONS; i++) {
          store.update(
              tx -> {
                var _ = tx.get(TABLE, BUSY);
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(350));
                tx.add(TABLE, DONE, 1, Bound.NONE);
              });
        }
      } finally {
        stop.set(true);
        rival.join();
      }

      assertThat(store.get(TABLE, DONE)).isEqualTo(Bytes.ofLong(TRANSACTIONS));
    }
  }
}
