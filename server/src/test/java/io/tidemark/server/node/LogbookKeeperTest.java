package io.tidemark.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Timeout.ThreadMode.SEPARATE_THREAD;

import io.tidemark.api.TxId;
import io.tidemark.log.Logbook;
import io.tidemark.log.disk.FileDisk;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class LogbookKeeperTest {
  @Test
  @Timeout(value = 60, threadMode = SEPARATE_THREAD)
  void aDiskThatHangsDoesNotKeepTheNodeFromStopping(@TempDir Path folder) throws Exception {
    var answers = new Semaphore(1);
    var asked = new Semaphore(0);
    var logbook =
        new Logbook(
            () -> {
              asked.release();
              answers.acquireUninterruptibly();
              return new FileDisk(folder);
            },
            "a");
    var failure = new CompletableFuture<Throwable>();
    var keeper = new LogbookKeeper(logbook, () -> Optional.of(new TxId(1, 7)), failure::complete);
    keeper.start();
    keeper.look();
    asked.acquire(2);

    keeper.close();

    assertThat(failure).isNotDone();
    assertThat(folder).isEmptyDirectory();
  }
}
