package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.admin.Await;
import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Table;
import io.tidemark.known.KnownIssue;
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

  @Test
  @KnownIssue(
      value = "An embedded store cannot commit again after a flush has failed to sync its folder",
      failsWith = "a later commit")
  void anEmbeddedStoreResumesAfterAFlushHasFailedToSyncItsFolder(@TempDir Path folder)
      throws Exception {
    Path data = folder.resolve("data");
    FaultyDisk disk = FaultyDisk.under(data);
    disk.fillForNamesOf(".blob");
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
      assertThat(program.inputReader().readLine()).isEqualTo("DISK_FULL");
      disk.mend();

      // RocksDB tries to resume every five seconds.
      assertThat(program.waitFor(Duration.ofSeconds(20))).as("a later commit").isTrue();
      assertThat(program.exitValue()).isZero();
    } finally {
      program.destroyForcibly().waitFor();
    }
  }

  /** Commits a row, and tries again for as long as that fails. */
  static final class Program {
    private Program() {}

    public static void main(String[] arguments) throws InterruptedException {
      Table notes = Table.of("notes", Table.Layout.LARGE);
      try (var store = EmbeddedStore.open(Path.of(arguments[0]), notes)) {
        var _ = store.put(notes, Bytes.ofLong(0), Notes.noise(0));
        while (true) {
          try {
            store.commit();
            return;
          } catch (EngineException e) {
            System.out.println(e.kind());
            Thread.sleep(Duration.ofSeconds(1));
          }
        }
      }
    }
  }
}
