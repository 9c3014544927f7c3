package io.tidemark.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Timeout.ThreadMode.SEPARATE_THREAD;

import com.google.common.reflect.Reflection;
import io.tidemark.api.TxId;
import io.tidemark.log.Logbook;
import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.FileDisk;
import java.lang.reflect.InvocationHandler;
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
    var writing = new Semaphore(0);
    var real = new FileDisk(folder);
    InvocationHandler hanging =
        (_, method, arguments) -> {
          if (method.getName().equals("replace")) {
            writing.release();
            new Semaphore(0).acquireUninterruptibly();
          }
          return method.invoke(real, arguments);
        };
    var logbook = new Logbook(() -> Reflection.newProxy(Disk.class, hanging), "a");
    var failure = new CompletableFuture<Throwable>();
    var keeper =
        new LogbookKeeper(
            logbook, () -> Optional.of(new Logbook.Note(new TxId(1, 7), null)), failure::complete);
    keeper.start();
    keeper.look();
    writing.acquire();

    keeper.close();

    assertThat(failure).isNotDone();
    assertThat(folder).isEmptyDirectory();
  }
}
