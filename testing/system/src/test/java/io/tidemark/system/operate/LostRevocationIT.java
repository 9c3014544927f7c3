package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.StatusRuntimeException;
import io.tidemark.admin.Await;
import io.tidemark.admin.ClusterFolder;
import io.tidemark.admin.Nodes;
import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TxId;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.server.archive.Archive;
import io.tidemark.server.archive.ArchiveKey;
import io.tidemark.server.archive.ObjectStore;
import io.tidemark.server.identity.Credential;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.RecoverRequest;
import io.tidemark.wire.v1.RevokeRequest;
import io.tidemark.wire.v1.StatusRequest;
import io.tidemark.wire.v1.Version;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** The only disk that is left for `recover` is older than a revocation. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class LostRevocationIT {
  private static final List<String> WIPED = List.of("east-1", "central-1");
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final String CONFIRM = "tidemark cert confirm-revocations";
  private static final String SERVED = "served";

  /** Who was refused by each node once one had been recovered, and so before any election. */
  private final Map<String, List<String>> refusedEarly = new TreeMap<>();

  private final Map<String, List<String>> refusedAfterTheCommand = new TreeMap<>();
  private String west = "";
  private String said = "";
  private String table = "";

  /** What each node told "forgotten" and "honest" before the confirmation, also after a restart. */
  private final List<String> answersWhileClosed = new ArrayList<>();

  private Shell.Result statusWhileClosed;
  private String tableOnceConfirmed = "";
  private List<String> answersToTheForgotten = List.of();
  private List<String> answersToTheUnrecorded = List.of();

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
      cluster.nodes().revoke(RevokeRequest.newBuilder().setName("unrecorded").build());
      shell.eventually("tidemark cert revoke --dir c --name leaver", "revoked at");
      west = cluster.folder().serial("west-1");
      shell.eventually("tidemark cert revoke --dir c --serial " + west, "revoked at");
      for (String node : WIPED) {
        cluster.powerOff(node);
      }
      LocalCluster.delete(Path.of(cluster.file().node("east-1").data()));
      for (String part : List.of("log", "unflushed", "engine")) {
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

      var request = RecoverRequest.newBuilder().setAcceptRisk(true).addRevoked("name/named");
      request.setKeep(Version.newBuilder().setTerm(Long.MAX_VALUE));
      Await.until("one recovery", PATIENCE, () -> recovers(cluster, request));
      for (String node : all) {
        refusedEarly.put(node, refusedBy(cluster, node));
      }
      said =
          shell.recoverAtAnyLoss("tidemark recover --dir c --accept-risk " + String.join(" ", all));
      for (String node : all) {
        refusedAfterTheCommand.put(node, refusedBy(cluster, node));
      }
      String scan = "tidemark scan --dir c sys.revoked --view linearizable";
      table =
          shell
              .eventually(
                  scan,
                  "the table",
                  result -> result.exitCode() == 0 && result.output().contains("name/leaver"))
              .output();

      shell.eventually("tidemark status --dir c", CONFIRM);
      statusWhileClosed = shell.run("tidemark status --dir c");
      answersWhileClosed.addAll(answersTo(cluster, "forgotten"));
      cluster.nodes().awaitHealthy(all);
      cluster.powerOff("east-1");
      cluster.start(List.of("east-1"));
      cluster.nodes().awaitHealthy(all);
      answersWhileClosed.addAll(answersTo(cluster, "honest"));

      // The folder has revoked its certificate, and any of the three may have been elected.
      shell.eventually("tidemark transfer-leader --dir c west-1", "west-1 leads");
      shell.ok("tidemark cert revoke --dir c --force --name forgotten");
      confirm(shell, cluster);
      tableOnceConfirmed = shell.ok(scan);
      answersToTheForgotten = answersTo(cluster, "forgotten");
      answersToTheUnrecorded = answersTo(cluster, "unrecorded");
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
  void aRevocationThatNoDiskRemembersCanBeRepeatedBeforeAnyBankIsServed() {
    assertThat(answersWhileClosed)
        .hasSize(6)
        .allSatisfy(told -> assertThat(told).contains("UNAVAILABLE", CONFIRM));
    assertThat(tableOnceConfirmed).contains("name/forgotten").doesNotContain("lost/", "confirmed/");
    assertThat(answersToTheForgotten).hasSize(3).allMatch(told -> told.contains("is revoked"));
  }

  @Test
  void withoutAnArchiveARevocationThatNoDiskAndNoAdministratorRemembersIsLost() {
    assertThat(answersToTheUnrecorded)
        .as("what the revoked bank is told")
        .hasSize(3)
        .containsOnly(SERVED);
  }

  @Test
  void recoverAndStatusAskForTheConfirmation() {
    assertThat(said).contains(CONFIRM);
    assertThat(statusWhileClosed.output()).contains(CONFIRM);
    assertThat(statusWhileClosed.exitCode()).isEqualTo(6);
  }

  @Test
  void revokeSucceedsOnlyOnceTheArchiveHasItAndRecoverAppliesOnlySignedOnes(@TempDir Path folder)
      throws IOException {
    var shell = new Shell(folder);
    var options = LocalCluster.options().voters(3).small().archiveInFolder(null);
    try (LocalCluster cluster = options.folder(folder.resolve("c")).start()) {
      shell.ok("tidemark archive sync --dir c");
      shell.ok("mv c/archive unmounted");
      Shell.Result unarchived = shell.run("tidemark cert revoke --dir c --force --name early");
      assertThat(unarchived.output()).contains("the archive lacks it");
      assertThat(unarchived.exitCode()).isEqualTo(7);
      assertThat(answersTo(cluster, "early")).allMatch(told -> told.contains("is revoked"));
      assertThat(ClusterFolder.revokedIn(folder.resolve("c"))).contains("name/early");
      shell.ok("mv -T unmounted c/archive");

      cluster.powerOff("west-1");
      cluster.nodes().awaitLeader(WIPED);
      cluster.nodes().revoke(RevokeRequest.newBuilder().setName("archived").build());
      for (String node : WIPED) {
        cluster.powerOff(node);
        LocalCluster.delete(Path.of(cluster.file().node(node).data()));
      }
      forgeRevocation(cluster, "honest");
      cluster.start(cluster.file().names());
      assertThat(recoverAtAnyLoss(shell)).contains("NOT applied: name/honest.");

      assertThat(answersTo(cluster, "archived"))
          .hasSize(3)
          .allMatch(told -> told.contains("is revoked"));
      confirm(shell, cluster);
      assertThat(shell.ok("tidemark scan --dir c sys.revoked --view linearizable"))
          .contains("name/archived");
    }
  }

  /** As somebody can who has only the archive's key. */
  private static void forgeRevocation(LocalCluster cluster, String bank) throws IOException {
    Path root = cluster.folder().root();
    var key = ArchiveKey.read(root.resolve("certs").resolve(ArchiveKey.FILE_NAME));
    try (var store = ObjectStore.open(root.resolve("archive").toUri())) {
      new Archive(store, key, cluster.file().authority().cluster(), 0)
          .putRevocation(Bytes.utf8("name/" + bank), Bytes.utf8("admin"));
    }
  }

  private static String recoverAtAnyLoss(Shell shell) throws IOException {
    shell.eventually("tidemark status --dir c", "an operator");
    String recover = "tidemark recover --dir c --accept-risk east-1 central-1 west-1";
    Shell.Result result = shell.runGivingUp(recover);
    for (int tries = 0; result.exitCode() != 0 && tries < 10; tries++) {
      result = shell.runGivingUp(recover);
    }
    return result.succeeded();
  }

  private static void confirm(Shell shell, LocalCluster cluster) throws IOException {
    assertThat(shell.ok(CONFIRM + " --dir c")).contains("confirmed at");
    Await.until(
        "every node to serve a bank",
        PATIENCE,
        () -> answersTo(cluster, "honest").stream().allMatch(SERVED::equals));
  }

  /** What each node says to a bank of this name: {@link #SERVED}, or its refusal. */
  private static List<String> answersTo(LocalCluster cluster, String bank) {
    var answers = new ArrayList<String>();
    try (var nodes =
        new Nodes(
            cluster::file, cluster.file().authority().issue(new Principal(bank, Role.MEMBER)))) {
      for (String node : nodes.names()) {
        try {
          var _ = nodes.stub(node, PATIENCE).getStatus(StatusRequest.getDefaultInstance());
          answers.add(SERVED);
        } catch (StatusRuntimeException e) {
          answers.add(e.getMessage());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return answers;
  }

  /** The node refuses until all of its links are up, and the request names what is lost. */
  private static boolean recovers(LocalCluster cluster, RecoverRequest.Builder request) {
    try {
      return cluster
          .nodes()
          .stub("west-1", PATIENCE)
          .recover(request.build())
          .getMessage()
          .contains("goes on");
    } catch (StatusRuntimeException refusal) {
      Pattern.compile("([0-9]+\\.[0-9]+) \\(held by")
          .matcher(String.valueOf(refusal.getMessage()))
          .results()
          .forEach(lost -> request.addGiveUp(Wire.version(TxId.parse(lost.group(1)))));
      return false;
    }
  }

  /** The names that the node refuses as revoked, and not only until the confirmation. */
  private static List<String> refusedBy(LocalCluster cluster, String node) throws IOException {
    Path certs = cluster.folder().root().resolve("certs");
    var refused = new ArrayList<String>();
    for (String name : List.of("leaver", "named", "remembered")) {
      var caller = Credential.read(certs.resolve(name + ".pem"), certs.resolve(name + ".key"));
      try (var nodes = new Nodes(cluster::file, caller)) {
        var _ = nodes.stub(node, PATIENCE).getStatus(StatusRequest.getDefaultInstance());
      } catch (StatusRuntimeException e) {
        if (!e.getMessage().contains(CONFIRM)) {
          assertThat(e).hasMessageContaining(name + " is revoked");
          refused.add(name);
        }
      }
    }
    return refused;
  }
}
