package io.tidemark.store.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PausedProcessTest {
  private static final Table NOTES = Table.of("notes", Table.Layout.LARGE);
  private static final Bytes KEY = Bytes.utf8("key");
  private static final Duration PAST_THE_LIMIT = Duration.ofSeconds(6);

  @Test
  void aTransactionOutlastsAPauseOfItsProcess(@TempDir Path folder) throws IOException {
    var program = OtherProgram.start(Paused.class, folder);

    assertThat(program.inputReader().readAllAsString()).contains("Committed");
  }

  static final class Paused {
    private Paused() {}

    static void main(String[] arguments) throws Exception {
      // The shell is ready before the transaction begins, and stops this process when it is told.
      String script =
          "read now; kill -STOP $PPID; sleep %d; kill -CONT $PPID; echo"
              .formatted(PAST_THE_LIMIT.toSeconds());
      Process shell = new ProcessBuilder("sh", "-c", script).start();
      try (var store = EmbeddedStore.open(Path.of(arguments[0]), NOTES)) {
        store.update(
            tx -> {
              bePaused(shell);
              tx.put(NOTES, KEY, KEY);
            });
        System.out.println(store.commit() + " is Committed");
      }
    }

    private static void bePaused(Process shell) {
      try {
        shell.getOutputStream().close();
        var _ = shell.getInputStream().read();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
