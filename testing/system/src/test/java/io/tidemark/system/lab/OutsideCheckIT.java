package io.tidemark.system.lab;

import io.tidemark.lab.cluster.Ports;
import io.tidemark.system.operate.Shell;
import io.tidemark.system.release.Programs;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The checker that was written from the docs alone, against real nodes while they fail. */
class OutsideCheckIT {
  /** A short run reaches these only by luck. They are still judged whenever it does. */
  private static final String RARE = "pins";

  /** Its fault would take half of the run. {@code LostMajorityIT} has it on real nodes. */
  private static final String LEFT_OUT = "lost-majority";

  private static final Path RECORD = Path.of("target", "evidence", "outside", "record.jsonl.gz");

  @TempDir Path folder;

  @Test
  void everyPromiseIsExercisedAndNoneIsBroken() throws IOException {
    Programs.assumeInstalled("python3");
    var shell = new Shell(folder);
    try (Shell.Job demo =
        shell.start(
            "tidemark demo --nodes 3 --accounts 200 --rate 100 --base-port " + Ports.find(9))) {
      demo.awaitOutput("Committed/s");
      shell.ok(
          "env PYTHONPATH=%s python3 -B -m verify run .demo/cluster.json --record %s --seconds 70 --rounds 3 --digest --backups --faults cut-leader cut-and-pause wipe --excuse %s %s"
              .formatted(
                  Path.of("../..").toAbsolutePath(), RECORD.toAbsolutePath(), RARE, LEFT_OUT));
      // The nodes of a killed demo would still write to the folder while it is deleted.
      demo.process().destroy();
      demo.finish();
    }
  }
}
