package io.tidemark.system.lab;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Json;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.lab.load.Load;
import io.tidemark.lab.load.traffic.Traffic;
import io.tidemark.system.operate.Shell;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The design-size drill on a running cluster, with the test as its operator. */
class DirectedDrillIT {
  @TempDir Path folder;

  @Test
  void aRunningClustersOperatorIsToldEachStepAndAnUnaskedRestartFailsTheDrill() throws IOException {
    try (LocalCluster cluster =
            LocalCluster.options().voters(3).small().archiveInFolder(null).start();
        Shell.Job drill =
            new Shell(folder)
                .start(
                    "tidemark drill design-size --seconds 4 --faults replaced_replica --cluster "
                        + cluster.folder().clusterFile()
                        + Drills.LIGHT)) {
      drill.awaitOutput("and leave it down");
      Matcher told = Pattern.compile("NOW: kill (\\S+),").matcher(drill.output());
      assertThat(told.find()).isTrue();
      String replaced = told.group(1);
      String other =
          cluster.network().others(List.of(replaced, cluster.nodes().awaitLeader())).getFirst();
      cluster.process(other).kill();
      cluster.start(List.of(other));
      cluster.nodes().awaitHealthy(cluster.file().names());

      cluster.powerOff(replaced);
      drill.awaitOutput("NOW: empty the data folder of " + replaced);
      LocalCluster.delete(Path.of(cluster.file().node(replaced).data()));
      cluster.start(List.of(replaced));

      Shell.Result result = drill.finish();
      assertThat(result.exitCode()).isOne();
      assertThat(result.output())
          .contains("\"violations\":1,", other + " has died", "\"proves_after_s\"");
    }
  }

  @Test
  void theFirstOfTwoDriversChecksTheBooksOfBothAndALaterLoadReusesTheAccounts() throws IOException {
    try (LocalCluster cluster =
        LocalCluster.options().voters(3).small().archiveInFolder(null).start()) {
      String command =
          "tidemark drill observe --full --seconds 2 --traffic message-bytes=16,long-messages=0"
              + " --drivers east,west --cluster "
              + cluster.folder().clusterFile()
              + Drills.LIGHT;
      try (Shell.Job first = new Shell(folder).start(command + " --driver 0");
          Shell.Job second = new Shell(folder).start(command + " --driver 1")) {
        long ofBoth = Drills.verdict(first.finish()).at("/load/committed").asLong();
        String report = second.finish().succeeded().lines().toList().getLast();

        assertThat(Json.MAPPER.readTree(report).at("/load/committed").asLong())
            .isBetween(1L, ofBoth / 2);
      }
      var traffic = new Traffic();
      traffic.accounts = 1000;
      traffic.banks = 20;
      try (Load later = Load.connect(cluster.file(), traffic, 2, 60)) {
        assertThat(later.openAccounts(_ -> {})).isZero();
      }
    }
  }
}
