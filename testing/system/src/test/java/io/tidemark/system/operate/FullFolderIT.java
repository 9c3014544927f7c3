package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.admin.Await;
import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Table;
import io.tidemark.lab.cluster.FaultyDisk;
import io.tidemark.lab.cluster.NodeProcess;
import io.tidemark.store.embedded.EmbeddedStore;
import io.tidemark.store.engine.EngineException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Some file systems find that they are full only when a folder is synced. */
class FullFolderIT {
  @BeforeAll
  static void requireCompiler() {
    assumeTrue(FaultyDisk.isAvailable(), "filling a disk takes a C compiler");
  }

  @Test
  void aNodeResumesAfterAFlushHasFailedToSyncItsFolder() throws IOException {
    try (var cluster = Notes.withShortLog().voters(1).faultyDisks(true).start();
        var notes = Notes.in(cluster)) {
      String name = cluster.file().names().getFirst();
      NodeProcess node = cluster.process(name);
      node.disk().orElseThrow().fillForNamesOf(".blob");
      notes.write(1);
      Await.until("a complaint", Notes.PATIENCE, () -> node.logTail().contains("The disk is full"));

      node.disk().orElseThrow().mend();
      notes.outgrowTheLogOf(List.of(name), 40); // Only a flush lets the log be trimmed.

      assertThat(node.crash()).as(node.logTail()).isEmpty();
      notes.assertHasTheFirst();
    }
  }

  enum Fault {
    FOLDER_SYNC,
    FLUSH,
    QUOTA
  }

  @ParameterizedTest
  @EnumSource
  void anEmbeddedStoreCommitsAllThatIsPendingOnceThereIsRoom(Fault fault, @TempDir Path folder)
      throws Exception {
    Path data = folder.resolve("data");
    FaultyDisk disk = FaultyDisk.under(data);
    var builder =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "--enable-native-access=ALL-UNNAMED",
                "-Djava.io.tmpdir=" + folder,
                "-cp",
                System.getProperty("java.class.path"),
                Program.class.getName(),
                data.toString())
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().putAll(disk.environment());
    Process program = builder.start();
    try {
      assertThat(program.inputReader().readLine()).isEqualTo("open");
      switch (fault) {
        case FOLDER_SYNC -> disk.fillForNamesOf(".blob");
        case FLUSH -> disk.fillFor(".blob");
        case QUOTA -> disk.exhaustQuota();
      }
      program.getOutputStream().close();
      for (int i = 0; i < 3; i++) {
        assertThat(program.inputReader().readLine()).isEqualTo("DISK_FULL");
      }
      disk.mend();

      assertThat(program.waitFor(Duration.ofSeconds(20))).as("a later commit").isTrue();
      assertThat(program.exitValue()).isZero();
    } finally {
      program.destroyForcibly().waitFor();
    }
    try (var store = EmbeddedStore.open(data, Program.NOTES)) {
      for (int i = 0; i < Program.ROWS; i++) {
        assertThat(store.get(Program.NOTES, Bytes.ofLong(i))).isEqualTo(Notes.noise(i));
      }
    }
  }

  /** Commits a row, and tries again for as long as that fails. It adds another meanwhile. */
  static final class Program {
    static final Table NOTES = Table.of("notes", Table.Layout.LARGE);
    static final int ROWS = 3;

    private Program() {}

    public static void main(String[] arguments) throws InterruptedException, IOException {
      try (var store = EmbeddedStore.open(Path.of(arguments[0]), NOTES)) {
        System.out.println("open");
        var _ = System.in.read();
        var _ = store.put(NOTES, Bytes.ofLong(0), Notes.noise(0));
        var _ = tryToCommit(store);
        var _ = store.put(NOTES, Bytes.ofLong(1), Notes.noise(1));
        while (!tryToCommit(store)) {
          Thread.sleep(Duration.ofMillis(200));
        }
        var _ = store.put(NOTES, Bytes.ofLong(2), Notes.noise(2));
      }
    }

    private static boolean tryToCommit(EmbeddedStore store) {
      try {
        store.commit();
        return true;
      } catch (EngineException e) {
        System.out.println(e.kind());
        return false;
      }
    }
  }
}
