package io.tidemark.system.operate;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import io.tidemark.admin.ClusterFolder;
import io.tidemark.admin.Inventory;
import io.tidemark.api.Json;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.lab.cluster.Ports;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.identity.Identity;
import io.tidemark.server.keys.Volumes;
import io.tidemark.server.provenance.SignatureRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * An administrator runs three nodes for a day, rotates and wraps their keys under way, and stops
 * them. The tests look at what is left: the audit trail, two backups, an export and the archive.
 */
class TrustIT {
  private static final String REFERENCE = "the first funding of the day, ".repeat(4) + "by wire";

  @TempDir static Path folder;
  private static Shell shell;
  private static List<JsonNode> trail;
  private static List<String> fundOnEachInterface;
  private static Shell.Result trailForAMember;
  private static Shell.Result rotationFromAnOldCopy;
  private static String status;

  @BeforeAll
  static void runADay() throws IOException {
    shell = new Shell(folder);
    Files.writeString(
        folder.resolve("kms"), "#!/bin/sh\nif [ $1 = wrap ]; then base64; else base64 -d; fi\n");
    shell.ok("chmod +x kms");
    int port = Ports.find(9);
    assertThat(
            shell.ok(
                "tidemark init --dir c --memory 256MiB --archive %s a=127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d"
                    .formatted(archive(), port, port + 3, port + 6)))
        .contains("backups and the archive cannot be read without it");
    shell.ok("tidemark cert issue --dir c olga --role operator");
    try (var _ = start("c/a-1");
        var _ = start("c/a-2");
        var _ = start("c/a-3")) {
      status =
          shell.eventually("tidemark status --dir c", "all three", TrustIT::showsAllThree).output();
      shell.ok("tidemark cert issue --dir c eve --role auditor");
      shell.ok("tidemark cert issue --dir c north");
      shell.ok(
          "tidemark call --dir c --as north ledger.open '{\"accounts\":[{\"account\":\"north/ops\",\"currency\":\"EUR\",\"balance\":0}]}'");
      shell.ok(
          "tidemark call --dir c --as olga ledger.fund '{\"account\":\"north/ops\",\"currency\":\"EUR\",\"amount\":2500,\"reference\":\"%s\"}'"
              .formatted(REFERENCE));
      String fund =
          shell
              .ok("tidemark scan --dir c sys.audit")
              .lines()
              .filter(row -> row.contains("ledger.fund"))
              .findFirst()
              .orElseThrow();
      String key = fund.substring(0, fund.indexOf('\t'));
      fundOnEachInterface =
          List.of(
              fund,
              shell.ok("tidemark get --dir c sys.audit " + key),
              shell.ok("tidemark history --dir c sys.audit " + key),
              shell.ok("tidemark feed --dir c --after 0.0 --count 4 sys.audit"));
      trailForAMember = shell.run("tidemark audit-log --dir c --as north");
      shell.ok("tidemark transfer-leader --dir c");
      shell.ok("tidemark cert revoke --dir c --name north");
      shell.ok("tidemark backup --dir c early");
      shell.ok("tidemark archive sync --dir c");

      shell.copyWithoutData("c", "stale");
      shell.ok("tidemark key wrap --dir c --command kms");
      String newest =
          Json.MAPPER
              .readTree(shell.ok("tidemark key rotate --dir c --json"))
              .at("/newest_keys/archive.key")
              .asText();
      shell.eventually(
          "tidemark key list --dir c", newest + "  " + folder.resolve("kms") + "  a-1, a-2, a-3");
      rotationFromAnOldCopy = shell.run("tidemark key rotate --dir stale");
      shell.ok("tidemark put --dir c notes k after-the-rotation");
      shell.ok("tidemark backup --dir c late");
      shell.ok("tidemark export --dir c --as eve extract");
      trail = trailOf("c", "export");
      shell.ok("tidemark archive sync --dir c");
    }
  }

  private static boolean showsAllThree(Shell.Result status) {
    return status.exitCode() == 0
        && status.output().contains("1 more failure")
        && status
                .output()
                .lines()
                .filter(row -> row.matches("a-. +a +(leader|follower) .*"))
                .count()
            == 3;
  }

  @AfterAll
  static void deleteWitnesses() throws IOException {
    for (String node : List.of("a-1", "a-2", "a-3", "b-1")) {
      LocalCluster.delete(
          NodeConfig.defaultWitness(Inventory.read(folder.resolve("c")).cluster(), node));
    }
  }

  @Test
  void theTrailHasEachActOnceWithWhoDidItAndWithWhichCertificate() throws IOException {
    // The row for the put is dated at the start of its minute, and so has no fixed place.
    List<JsonNode> acts =
        trail.stream().filter(act -> !act.get("act").asText().equals("writes")).toList();
    assertThat(trail).hasSize(acts.size() + 1);
    assertThat(acts)
        .map(act -> act.get("by").asText() + " " + act.get("act").asText())
        .containsExactly(
            "admin cert_issue",
            "admin cert_issue",
            "admin cert_issue",
            "olga ledger.fund",
            "admin transfer_leader",
            "admin revoke",
            "admin backup",
            "admin key_wrap",
            "admin key_rotate",
            "admin backup",
            "eve export");
    for (JsonNode act : trail) {
      assertThat(act.get("certificate").asText()).isEqualTo(serialOf(act.get("by").asText()));
    }
    assertThat(acts.getFirst().get("details").asText()).contains(serialOf("olga"));
    assertThat(acts.get(3).get("details").asText()).contains("2500");
    assertThat(trailForAMember.output()).contains("FORBIDDEN");
  }

  @Test
  void aTextThatOnlyTheRecordStoresIsInTheTrailOnEveryInterface() {
    assertThat(fundOnEachInterface).allSatisfy(row -> assertThat(row).contains(REFERENCE, "olga"));
    assertThat(trail)
        .anySatisfy(act -> assertThat(act.get("details").asText()).contains(REFERENCE));
  }

  @Test
  void statusSaysWhetherTheVolumesAreEncrypted() {
    assertThat(status)
        .containsPattern(
            "Volumes +"
                + (Volumes.isEncrypted(folder)
                    ? "encrypted"
                    : "not seen to be encrypted on a-1, a-2, a-3"));
  }

  @Test
  void anOldCopyOfTheFolderRotatesNoKey() {
    assertThat(rotationFromAnOldCopy.exitCode()).isOne();
    assertThat(rotationFromAnOldCopy.output()).contains("is not certs/archive.key");
  }

  @Test
  void aBackupIsEncryptedAndAMissingKeyIsNotCalledDamage() throws IOException {
    assertThat(new String(Files.readAllBytes(folder.resolve("early")), UTF_8))
        .doesNotContain("north/ops");
    assertThat(shell.ok("tidemark backup --check --dir c early"))
        .contains("signed this")
        .doesNotContain("Warning");

    Shell.Result lacking = shell.run("tidemark backup --check --dir stale late");
    assertThat(lacking.exitCode()).isOne();
    assertThat(lacking.output()).contains("shows no damage, but is encrypted with key");

    shell.ok("tidemark init --dir renewed --from c --new-authority");
    assertThat(shell.ok("tidemark restore --rehearsal late renewed/a-1/node.toml"))
        .contains("signed this");
  }

  @Test
  void anExportWhoseHashesWereAllMadeAgainIsRefusedWithItsSignatureOrWithout() throws IOException {
    assertThat(shell.ok("tidemark export --check extract")).contains(", for eve");
    shell.ok("cp -r extract edited");
    Path notes = folder.resolve("edited/notes.jsonl");
    Path manifest = folder.resolve("edited/manifest.json");
    String oldNotes = sha256(notes);
    String oldManifest = sha256(manifest);
    replace(notes, "rotation", "notation");
    replace(manifest, oldNotes, sha256(notes));
    replace(folder.resolve("edited/SHA256SUMS"), oldNotes, sha256(notes));
    replace(folder.resolve("edited/SHA256SUMS"), oldManifest, sha256(manifest));

    Shell.Result signed = shell.run("tidemark export --check edited");
    Files.delete(folder.resolve("edited/SIGNATURE"));
    Shell.Result stripped = shell.run("tidemark export --check edited");

    assertThat(signed.output()).contains("changed after it was signed").hasLineCount(2);
    assertThat(stripped.output()).contains("has no signature");
    assertThat(List.of(signed.exitCode(), stripped.exitCode())).containsOnly(6);
  }

  @Test
  void theArchiveIsRestoredAcrossTheRotationAndTheRestoreJoinsTheTrail() throws IOException {
    String restore = "tidemark restore --rehearsal --archive " + archive();
    shell.ok("tidemark init --dir lacking --from stale");
    assertThat(shell.run(restore + " lacking/a-1/node.toml").output())
        .contains("needs key")
        .doesNotContain("damaged");

    shell.ok("tidemark init --dir next --from c --memory 256MiB b=127.0.0.1:" + Ports.find(3));
    shell.ok(restore + " next/b-1/node.toml");
    try (var _ = start("next/b-1")) {
      shell.eventually("tidemark get --dir next notes k", "after-the-rotation");
      List<JsonNode> restored = trailOf("next", "restore");
      assertThat(restored.subList(0, restored.size() - 1)).isEqualTo(trail);
    }
  }

  @Test
  void aRevokedNodesBackupIsRestoredOnlyIfTheFolderHadSeenIt() throws IOException {
    shell.ok(
        "sh -c 'cp -r stale robbed && cp c/certs/backup.keyring c/certs/archive.key robbed/certs'");
    for (String node : List.of("a-1", "a-2", "a-3")) {
      SignatureRecord.beside(folder.resolve("robbed/certs/ca.pem"))
          .noteRevoked(List.of(ClusterFolder.open(folder.resolve("c")).serial(node)));
    }
    shell.ok("tidemark init --dir wary --from robbed --memory 256MiB b=127.0.0.1:" + Ports.find(3));

    assertThat(shell.run("tidemark restore --rehearsal late wary/b-1/node.toml").output())
        .contains("was revoked before");
    shell.ok("tidemark restore --rehearsal early wary/b-1/node.toml");
  }

  private static List<JsonNode> trailOf(String cluster, String lastAct) throws IOException {
    String command = "tidemark audit-log --json --as eve --no-heads --dir " + cluster;
    String rows = shell.eventually(command, "\"act\":\"" + lastAct + "\"");
    return Json.MAPPER.readerFor(JsonNode.class).<JsonNode>readValues(rows).readAll();
  }

  private static Shell.Job start(String node) throws IOException {
    return shell.start(Shell.PATIENTLY + "tidemark start " + node + "/node.toml");
  }

  private static String archive() {
    return "file://" + folder.resolve("archive");
  }

  private static String serialOf(String name) throws IOException {
    return Identity.read(folder.resolve("c/certs/" + name + ".pem")).serial();
  }

  static String sha256(Path file) throws IOException {
    return Hashing.sha256().hashBytes(Files.readAllBytes(file)).toString();
  }

  static void replace(Path file, String text, String with) throws IOException {
    Files.writeString(file, Files.readString(file).replace(text, with));
  }
}
