package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.StatusRuntimeException;
import io.tidemark.admin.Await;
import io.tidemark.admin.Nodes;
import io.tidemark.known.KnownIssue;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.server.identity.Credential;
import io.tidemark.wire.v1.RecoverRequest;
import io.tidemark.wire.v1.RevokeRequest;
import io.tidemark.wire.v1.StatusRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** The only disk that is left for `recover` is older than a revocation. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class LostRevocationIT {
  private static final List<String> WIPED = List.of("east-1", "central-1");
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  /** Who was refused by each node once one had been recovered, and so before any election. */
  private final Map<String, List<String>> refusedEarly = new TreeMap<>();

  private final Map<String, List<String>> refusedAfterTheCommand = new TreeMap<>();
  private String west = "";
  private String said = "";
  private String table = "";

  /**
   * The folder knows of "leaver", and the first request of "named". "remembered" is left only in a
   * file on a damaged disk, and "forgotten" nowhere.
   */
  @BeforeAll
  void loseRevocationsAndRecover(@TempDir Path folder) throws IOException {
    var shell = new Shell(folder);
    try (LocalCluster cluster =
        LocalCluster.options().voters(3).small().folder(folder.resolve("c")).start()) {
      List<String> all = cluster.file().names();
      for (String name : List.of("leaver", "named", "remembered")) {
        shell.ok("tidemark cert issue --dir c " + name);
      }
      cluster.powerOff("west-1");
      cluster.nodes().awaitLeader(WIPED);
      cluster.nodes().revoke(RevokeRequest.newBuilder().setName("remembered").build());
      Path kept = Path.of(cluster.file().node("central-1").data(), "revoked");
      Await.until("the copy of the revocations", PATIENCE, () -> Files.exists(kept));
      byte[] remembered = Files.readAllBytes(kept);
      cluster.nodes().revoke(RevokeRequest.newBuilder().setName("forgotten").build());
      shell.eventually("tidemark cert revoke --dir c --name leaver", "revoked at");
      west = cluster.folder().serial("west-1");
      shell.eventually("tidemark cert revoke --dir c --serial " + west, "revoked at");
      for (String node : WIPED) {
        cluster.powerOff(node);
      }
      LocalCluster.delete(Path.of(cluster.file().node("east-1").data()));
      for (String part : List.of("log", "engine")) {
        LocalCluster.delete(kept.resolveSibling(part));
      }
      Files.write(kept, remembered);
      cluster.start(all);
      for (String node : all) {
        Await.until(
            "the roll call of " + node,
            PATIENCE,
            () -> cluster.nodes().awaitStatus(node).getLimitedBy().contains("empty or damaged"));
      }

      var request =
          RecoverRequest.newBuilder().setAcceptRisk(true).addRevoked("name/named").build();
      Await.until("one recovery", PATIENCE, () -> recovers(cluster, request));
      for (String node : all) {
        refusedEarly.put(node, refusedBy(cluster, node));
      }
      said = shell.ok("tidemark recover --dir c --accept-risk " + String.join(" ", all));
      for (String node : all) {
        refusedAfterTheCommand.put(node, refusedBy(cluster, node));
      }
      String scan = "tidemark scan --dir c sys.revoked --view linearizable";
      shell.eventually(scan, "name/leaver");
      table = shell.ok(scan);
    }
  }

  @Test
  void everyNodeShutsThemOutBeforeAnyCanLead() {
    assertThat(refusedEarly.values()).hasSize(3).containsOnly(List.of("named", "remembered"));
  }

  @Test
  void whoeverTheFolderHasRevokedStaysShutOut() {
    assertThat(refusedAfterTheCommand.values())
        .hasSize(3)
        .containsOnly(List.of("leaver", "named", "remembered"));
  }

  @Test
  void theClusterCommitsThemAgain() {
    assertThat(table).contains("name/leaver", "name/named", "name/remembered");
  }

  @Test
  void aNodeThatGoesOnIsNotRevoked() {
    assertThat(said).contains("west-1 uses a certificate that was revoked");
    assertThat(table).doesNotContain(west);
  }

  @Test
  @KnownIssue("a revocation that no remaining disk and no folder knows of is lost by recover")
  void norIsOneLostThatNobodyRemembers() {
    assertThat(table).contains("name/forgotten");
  }

  /** Until all of its links are up, the node has reasons to refuse. */
  private static boolean recovers(LocalCluster cluster, RecoverRequest request) {
    try {
      return cluster
          .nodes()
          .stub("west-1", PATIENCE)
          .recover(request)
          .getMessage()
          .contains("goes on");
    } catch (StatusRuntimeException _) {
      return false;
    }
  }

  private static List<String> refusedBy(LocalCluster cluster, String node) throws IOException {
    Path certs = cluster.folder().root().resolve("certs");
    var refused = new ArrayList<String>();
    for (String name : List.of("leaver", "named", "remembered")) {
      var caller = Credential.read(certs.resolve(name + ".pem"), certs.resolve(name + ".key"));
      try (var nodes = new Nodes(cluster::file, caller)) {
        var _ = nodes.stub(node, PATIENCE).getStatus(StatusRequest.getDefaultInstance());
      } catch (StatusRuntimeException e) {
        assertThat(e).hasMessageContaining(name + " is revoked");
        refused.add(name);
      }
    }
    return refused;
  }
}
