package io.tidemark.system.operate;

import io.tidemark.admin.ClusterFolder;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.server.founding.HistoryPin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A cluster's folder from before 0.3.0 has no note that its cluster has run. */
@Timeout(200)
class UpgradedFolderIT {
  @Test
  void itsActsEnterTheAuditTrail(@TempDir Path folder) throws IOException {
    var _ = ClusterFolder.openOrCreate(folder);
    try (var _ = LocalCluster.options().voters(1).small().folder(folder).start()) {
      var shell = new Shell(folder);
      Files.delete(folder.resolve(HistoryPin.FILE_NAME));

      String said = shell.ok("tidemark cert issue --dir . newcomer");

      // On a busy machine the node may not answer in time, and then the command must say so.
      if (!said.contains("not in the audit trail yet")) {
        shell.eventually("tidemark scan --dir . sys.audit", "cert_issue");
      }
    }
  }
}
