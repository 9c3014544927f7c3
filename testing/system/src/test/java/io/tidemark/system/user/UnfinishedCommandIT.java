package io.tidemark.system.user;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.Main;
import io.tidemark.lab.cluster.LocalCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class UnfinishedCommandIT {
  @Test
  void aCommandThatLosesItsNodeAfterItsCommitIsNotSaidToHaveHadNoEffect() throws IOException {
    try (var cluster = LocalCluster.options().voters(1).small().start()) {
      String dir = "--dir=" + cluster.folder().root();
      assertThat(Main.commandLine().execute("put", "old", "k", "v", dir, "--timeout=60")).isZero();
      var said = new StringWriter();
      var killsAtTheCommit =
          new PrintWriter(said) {
            @Override
            public void println(String line) {
              super.println(line);
              if (line.contains("is closed from")) {
                cluster.process(cluster.file().names().getFirst()).kill();
              }
            }
          };

      int exit =
          Main.commandLine()
              .setErr(killsAtTheCommit)
              .execute("table", "drop", "old", dir, "--timeout=20");

      assertThat(exit).as(said.toString()).isEqualTo(7);
      assertThat(said.toString()).contains("is Committed");
    }
  }
}
