package io.tidemark.store.engine.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.embedded.EmbeddedStore;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.files.StateFolder;
import io.tidemark.store.os.Exit;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExitTest {
  @TempDir Path temp;

  @ParameterizedTest
  @ValueSource(strings = {"as a failed node", "as a program that embeds the store"})
  void aProcessEndsDuringACompactionAndLeavesNoLibrary(String how) throws Exception {
    Path abandoned = Files.createDirectory(temp.resolve("tidemark-native-999999999-1"));
    Files.createFile(abandoned.resolve("librocksdbjni.so"));

    ChildProcess.Ended ended = ChildProcess.run(Child.class, temp, "128m", how);

    assertThat(ended.exitCode()).as(ended.output()).isEqualTo(70);
    try (Stream<Path> files = Files.walk(temp)) {
      assertThat(files).noneMatch(file -> file.toString().endsWith(".so"));
    }
  }

  @Test
  void aProgramEndsWhileItsStoresAreBeingFlushed() throws Exception {
    ChildProcess.Ended ended = ChildProcess.run(Committing.class, temp, "512m");
    assertThat(ended.exitCode()).as(ended.output()).isEqualTo(70);
  }

  /** Has so many stores that some flush is always under way. */
  static final class Committing {
    private static final int STORES = 8;

    private Committing() {}

    public static void main(String[] arguments) throws InterruptedException {
      Table notes = Table.of("notes", Table.Layout.LARGE);
      var busy = new CountDownLatch(STORES);
      for (int i = 0; i < STORES; i++) {
        var store = EmbeddedStore.open(Path.of(arguments[0], "store-" + i), Rig.SMALLEST);
        Runnable commitForEver =
            () -> {
              for (long commits = 0; ; commits++) {
                store.put(notes, Bytes.ofLong(commits), Bytes.wrap(new byte[1_000_000]));
                store.commit();
                if (commits == 1) {
                  busy.countDown();
                }
              }
            };
        Thread.ofPlatform().start(commitForEver);
      }
      busy.await();
      System.exit(70);
    }
  }

  static final class Child {
    private Child() {}

    public static void main(String[] arguments) {
      Database database =
          new Database(new StateFolder(Path.of(arguments[0], "state")).prepare(), 64 << 20);
      Random random = new Random(1);
      byte[] value = new byte[200];
      while (database.call(db -> db.getLongProperty("rocksdb.num-running-compactions")) == 0) {
        database.write(
            writes -> {
              for (int i = 0; i < 20_000; i++) {
                random.nextBytes(value);
                writes.put(
                    Column.SMALL,
                    Arrays.copyOf(value, 8),
                    new ByteWriter(0).put(value, 0, value.length));
              }
            });
        database.flush();
        LockSupport.parkNanos(5_000_000);
      }
      if (arguments[1].endsWith("node")) {
        Exit.now(70);
      }
      System.exit(70);
    }
  }
}
