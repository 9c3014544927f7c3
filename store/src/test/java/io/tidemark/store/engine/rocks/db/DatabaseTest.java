package io.tidemark.store.engine.rocks.db;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tidemark.store.engine.EngineException;
import java.io.IOError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class DatabaseTest {
  @Test
  void aCloseThatHangsIsAnErrorWhichStopsANode() {
    var never = new Semaphore(0);
    try {
      assertThatThrownBy(
              () -> EngineThreads.runWithin(Duration.ZERO, "close", never::acquireUninterruptibly))
          .isInstanceOf(IOError.class);
    } finally {
      never.release();
    }
  }

  @TempDir Path temporary;

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void afterAFullDiskItRefusesFlushesUntilItIsOpenedAgain() throws Exception {
    Path folder = Files.createDirectory(temporary.resolve("db"));
    // Turns direct I/O off, which /dev/full does not take.
    Files.createDirectories(temporary.resolve("direct-io-probe/taken"));
    try (var database = new Database(folder, 64 << 20)) {
      database.write(writes -> writes.delete(Column.LARGE, new byte[] {1}));
      List<Path> full = sendNextFilesToAFullDevice(folder);
      assertThat(catchThrowableOfType(EngineException.class, database::flush).kind())
          .isEqualTo(EngineException.Kind.DISK_FULL);

      for (Path link : full) {
        Files.deleteIfExists(link);
      }
      assertThat(catchThrowableOfType(EngineException.class, database::flush).kind())
          .isEqualTo(EngineException.Kind.DISK_FULL);
    }
    try (var database = new Database(folder, 64 << 20)) {
      database.write(writes -> writes.delete(Column.LARGE, new byte[] {1}));
      database.flush();
      assertThat(folder).isDirectoryContaining("glob:**.sst");
    }
  }

  private static List<Path> sendNextFilesToAFullDevice(Path folder) throws IOException {
    var links = new ArrayList<Path>();
    for (int number = 0; number < 100; number++) {
      Path file = folder.resolve("%06d.sst".formatted(number));
      links.add(Files.createSymbolicLink(file, Path.of("/dev/full")));
    }
    return links;
  }
}
