package io.tidemark.system.user;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.system.operate.Shell;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A version's export must be the same from nodes of this release and of the one before. */
class ExportedTablesIT {
  private static final String OPEN =
      """
      {"accounts": [{"account": "a/1", "currency": "EUR", "balance": 1000000},
                    {"account": "a/2", "currency": "EUR", "balance": 0}]}""";

  private static final String HOLD_AND_CAPTURE =
      """
      {"calls": [
        {"procedure": "ledger.hold",
         "arguments": {"hold": "a/h", "from": "a/1", "to": "a/2", "amount": 1, "currency": "EUR"}},
        {"procedure": "ledger.capture", "arguments": {"hold": "a/h"}}]}""";

  @Test
  void aTableThatThisReleaseAddsIsExportedOnlyOnceItHasARow(@TempDir Path folder)
      throws IOException {
    var shell = new Shell(folder);
    try (var cluster = LocalCluster.options().voters(1).small().start()) {
      String dir = " --dir " + cluster.folder().root();
      shell.ok("tidemark cert issue a" + dir);
      shell.ok("tidemark call ledger.open '" + OPEN + "'" + dir);
      shell.ok("tidemark export before" + dir);

      assertThat(folder.resolve("before/manifest.json"))
          .content()
          .contains("l.pa")
          .doesNotContain("l.ho-passing");

      shell.ok("tidemark call --as a ledger.batch '" + HOLD_AND_CAPTURE + "'" + dir);
      shell.ok("tidemark export after" + dir);

      assertThat(folder.resolve("after/l.ho-passing.jsonl")).content().hasLineCount(1);
      shell.ok("tidemark export --check before" + dir);
      shell.ok("tidemark export --check after" + dir);
    }
  }
}
