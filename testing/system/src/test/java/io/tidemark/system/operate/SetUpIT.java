package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.admin.ClusterFolder;
import io.tidemark.api.TxId;
import io.tidemark.log.DataFolder;
import io.tidemark.log.LogOptions;
import io.tidemark.log.Logbook;
import io.tidemark.log.SegmentedLog;
import io.tidemark.server.config.ConfigFile;
import io.tidemark.server.config.Logbooks;
import io.tidemark.server.founding.NodeFounding;
import io.tidemark.server.identity.Credential;
import io.tidemark.server.identity.Identity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The installed command on a cluster's folder. No node runs, and no host is looked up. */
class SetUpIT {
  private static final String INIT =
      "tidemark init --dir c --no-archive east=a.invalid.,b.invalid,c.invalid";

  private static final String RESTORE =
      "tidemark restore --take-over '%s' "
          .formatted(Path.of("src/test/frozen/0.1.0/ledger.backup").toAbsolutePath());

  @TempDir Path folder;
  private Shell shell;

  @BeforeEach
  void initInArabic() throws IOException {
    shell = new Shell(folder);
    shell.ok("env JAVA_TOOL_OPTIONS='-Duser.language=ar -Duser.country=EG' " + INIT);
  }

  @Test
  void whatInitWroteIsReadableInAnyLocaleAndNamesHostsAsTlsDoes() throws IOException {
    var config = ConfigFile.read(folder.resolve("c/east-1/node.toml"));
    assertThat(config.self().url()).hasHost("a.invalid");
    assertThat(Credential.read(config.tls().cert(), config.tls().key()).hosts())
        .contains("a.invalid");
  }

  @Test
  void aServiceNameGoesIntoEveryLaterCertificateOfANode() throws IOException {
    shell.ok("tidemark cert rotate --dir c east-1 --service-name ledger.invalid");
    shell.ok("tidemark cert rotate --dir c east-2");
    shell.ok("tidemark init --dir d --from c --service-name second.invalid");

    assertThat(hosts("c/east-2")).contains("b.invalid", "ledger.invalid");
    assertThat(hosts("d/east-3")).contains("ledger.invalid", "second.invalid");
    assertThat(shell.run("tidemark cert rotate --dir c east-3 --service-name https://x").output())
        .contains("is not a host name");
  }

  @Test
  void aNewAuthorityKeepsWhatTheArchiveNeeds() throws IOException {
    shell.ok(
        "tidemark init --dir old --archive " + folder.resolve("a").toUri() + " east=a.invalid");
    ClusterFolder.open(folder.resolve("old")).noteRevoked("bank");
    shell.ok("tidemark init --dir new --from old --new-authority");

    var old = ClusterFolder.open(folder.resolve("old"));
    var renewed = ClusterFolder.open(folder.resolve("new"));
    assertThat(renewed.authority().cluster()).isEqualTo(old.authority().cluster());
    assertThat(renewed.authority().certificate()).isNotEqualTo(old.authority().certificate());
    assertThat(renewed.archiveKey("east-1")).hasSameBinaryContentAs(old.archiveKey("east-1"));
    assertThat(ClusterFolder.revokedBeside(renewed.configFile("east-1"))).contains("bank");
  }

  @Test
  void aSuccessorOnTheSameMachinesKeepsTheirDataFolders() throws IOException {
    shell.ok("tidemark init --dir big --data /big/{node} east=a.invalid");
    shell.ok("tidemark init --dir d --from big");
    shell.ok("tidemark init --dir e east=127.0.0.1");
    shell.ok("tidemark init --dir f --from ./e");

    assertThat(folder.resolve("d/east-1/node.toml")).content().contains("\"/big/east-1\"");
    assertThat(folder.resolve("f/east-1/node.toml")).content().contains("data = \"data\"");
  }

  @Test
  void aSuccessorKeepsPathsAsTheyWereWrittenAndTakesTheOptionsThatItIsGiven() throws IOException {
    shell.ok("sed -i 's,^data = .*,data = \"../data\",' c/east-1/node.toml");
    shell.ok("tidemark init --dir d --from c --memory 1GiB --open-metrics");

    assertThat(folder.resolve("d/east-1/node.toml"))
        .content()
        .contains("data = \"../data\"", "memory = \"1GiB\"", "operations = \"0.0.0.0:7402\"");
  }

  @Test
  void initTakesNothingOverFromAnEarlierCluster() throws IOException {
    String before = Files.readString(folder.resolve("c/east-1/node.toml"));
    Files.delete(folder.resolve("c/cluster.json")); // As a demo does when it stops.
    assertThat(shell.run("tidemark init --dir c east=d.invalid").exitCode()).isEqualTo(2);
    shell.ok("rm -r c/certs");
    assertThat(shell.run("tidemark init --dir c east=d.invalid").exitCode()).isEqualTo(2);

    assertThat(folder.resolve("c/east-1/node.toml")).hasContent(before);
    assertThat(folder.resolve("c/certs")).doesNotExist();
  }

  @Test
  void anInitThatFailsLeavesNothingInTheWayOfTheNext() throws IOException {
    assertThat(shell.run("tidemark init --dir d --data /dev/shm east=d.invalid").output())
        .contains("witness");
    assertThat(folder.resolve("d/certs")).doesNotExist();
    shell.ok("tidemark init --dir d east=d.invalid");
  }

  @Test
  void aBackupIsNotRestoredOnTheAdministratorsMachineForANodeThatRunsElsewhere()
      throws IOException {
    shell.ok("tidemark init --dir d --data data east=192.0.2.1");
    Shell.Result refused = shell.run(RESTORE + "d/east-1/node.toml");
    assertThat(refused.exitCode()).isEqualTo(2);
    assertThat(refused.output()).contains("runs on 192.0.2.1");
    assertThat(folder.resolve("data")).doesNotExist();

    shell.ok("cp -r d/east-1 machine");
    assertThat(shell.ok(RESTORE + "--here machine/node.toml"))
        .contains(folder.resolve("data").toString(), "tidemark found");
    shell.ok("rm -r data");
    assertThat(mayFound("machine/node.toml")).as("it may found an empty cluster").isFalse();
  }

  @Test
  void aRestoreIntoACopyOfAnotherMachinesFilesIsRefusedUnlessTheClusterCannotServeWithoutIt()
      throws IOException {
    shell.ok("tidemark init --dir d --data data east=192.0.2.1");
    shell.ok("cp -r d/east-1 copy");
    Shell.Result refused = shell.run(RESTORE + "copy/node.toml");
    assertThat(refused.exitCode()).isEqualTo(2);
    assertThat(refused.output()).contains("runs on 192.0.2.1", "--here");
    assertThat(folder.resolve("data")).doesNotExist();

    shell.ok("tidemark init --dir next --from d");
    shell.ok("cp -r next/east-1 successor");
    shell.ok(RESTORE + "--old-nodes-stopped --unsigned successor/node.toml");
  }

  @Test
  void aCopyOnLoopbackFoundsNothingWithOtherLogbooksEither() throws IOException {
    shell.ok("tidemark init --dir d east=127.0.0.1");
    shell.ok("cp -r d/east-1 before");
    shell.ok(RESTORE + "d/east-1/node.toml");

    var others = new Logbooks(folder.resolve("others"));
    assertThat(mayFound("before/node.toml", others)).isFalse();
  }

  @Test
  void aCopyOfANodesFilesFoundsNothingOnceTheOriginalHasBeenRestoredInto() throws IOException {
    shell.ok("tidemark init --dir d east=127.0.0.1");
    shell.ok("cp -r d/east-1 before");
    shell.ok(RESTORE + "d/east-1/node.toml");
    shell.ok("cp -r d/east-1 after");

    assertThat(mayFound("before/node.toml")).isFalse();
    assertThat(mayFound("after/node.toml")).isFalse();
    assertThat(mayFound("d/east-1/node.toml")).isTrue();
    shell.ok("rm -r before/data");
    assertThat(shell.ok(RESTORE + "before/node.toml")).contains("tidemark found");
  }

  @Test
  void aNodeWhoseRestoreWasRedoneOnAnotherHelpsThatOneToFound() throws IOException {
    shell.ok("tidemark init --dir d east=127.0.0.1:7000,127.0.0.1:7003");
    shell.ok(RESTORE + "d/east-1/node.toml");
    shell.ok("rm -r d/east-1/data");
    shell.ok(RESTORE + "d/east-2/node.toml");

    assertThat(mayFound("d/east-1/node.toml")).isTrue();
  }

  @Test
  void aNodeThatHasRunOnThisMachineIsKnownWhereverItsDataNowLies() throws IOException {
    shell.ok("tidemark init --dir d east=127.0.0.1");
    shell.ok("cp -r d/east-1 elsewhere");
    shell
        .logbooks()
        .open(ConfigFile.read(folder.resolve("d/east-1/node.toml")))
        .note(new Logbook.Note(new TxId(1, 1), null));

    assertThat(mayFound("elsewhere/node.toml")).isFalse();
    assertThat(shell.run(RESTORE + "elsewhere/node.toml").output()).contains("has run");
    assertThat(folder.resolve("elsewhere/data/engine")).doesNotExist();
  }

  private boolean mayFound(String configFile) {
    return mayFound(configFile, shell.logbooks());
  }

  /** Whether the node would take up a founding order if it were started now. */
  private boolean mayFound(String configFile, Logbooks logbooks) {
    Path file = folder.resolve(configFile);
    var config = ConfigFile.read(file);
    try (var data = DataFolder.open(config.data(), config.lineage(), config.name());
        var log = SegmentedLog.open(data.logDisk(), LogOptions.DEFAULT, new SecureRandom(), 0)) {
      var founder = new NodeFounding(file, config, data).founder();
      boolean hasRun = !logbooks.open(config).held().isAbsent();
      return founder
          .label()
          .pending()
          .filter(order -> founder.objectionTo(order, log.log().last(), hasRun).isEmpty())
          .isPresent();
    }
  }

  @Test
  void severalMachinesNeedAnArchiveOrAnExplicitChoiceOfNone() throws IOException {
    Shell.Result refused = shell.run("tidemark init --dir d east=a.invalid,b.invalid");

    assertThat(refused.exitCode()).isEqualTo(2);
    assertThat(refused.output()).contains("--archive", "--no-archive");
    assertThat(folder.resolve("d")).doesNotExist();
  }

  @Test
  void eachRestoreStartsAboveTheTermsOfThoseBeforeItWheneverItsFolderWasMade() throws IOException {
    shell.ok("tidemark init --dir standby east=127.0.0.1");
    shell.ok("tidemark init --dir d east=127.0.0.1");
    shell.ok("cp -r d again");

    List<Long> terms = new ArrayList<>();
    for (String cluster : List.of("d", "again", "standby")) {
      String said = shell.ok(RESTORE + cluster + "/east-1/node.toml");
      terms.add(Long.parseLong(said.replaceFirst("(?s).* goes on from ([0-9]+).*", "$1")));
    }
    assertThat(terms).isSorted().doesNotHaveDuplicates();
  }

  private List<String> hosts(String node) throws IOException {
    var tls = ConfigFile.read(folder.resolve(node + "/node.toml")).tls();
    return Credential.read(tls.cert(), tls.key()).hosts();
  }

  @Test
  void noCommandOverwritesTheAuthoritysKey() throws IOException {
    Path key = folder.resolve("c/certs/ca.key");
    String before = Files.readString(key);
    Files.delete(folder.resolve("c/certs/ca.pem"));

    for (String verb : List.of("cert list", "cert rotate east-1", "cert revoke --name x")) {
      Shell.Result result = shell.run("tidemark " + verb + " --dir c");
      assertThat(result.exitCode()).isNotZero();
      assertThat(result.output()).contains("ca.pem");
    }
    Files.delete(folder.resolve("c/cluster.json"));
    assertThat(shell.run(INIT).output()).contains("certs exists");
    assertThat(key).hasContent(before);
  }

  @Test
  void noTwoNodesCertificatesExpireTogetherEvenIfRenewedTogether() throws IOException {
    assertExpiriesApart();
    for (int node = 3; node > 0; node--) {
      shell.ok("tidemark cert rotate --dir c east-" + node);
    }
    assertExpiriesApart();
  }

  @Test
  void outputThatCannotBeWrittenIsAnError() throws IOException {
    Shell.Result result = shell.run("tidemark cert list --dir c >/dev/full");
    assertThat(result.exitCode()).isEqualTo(7);
    assertThat(result.output()).contains("could not be written");
  }

  private void assertExpiriesApart() throws IOException {
    var cluster = ClusterFolder.open(folder.resolve("c"));
    var expiries = new TreeSet<Instant>();
    for (int node = 1; node <= 3; node++) {
      expiries.add(Identity.read(cluster.tls("east-" + node).cert()).expiry());
    }
    assertThat(expiries).hasSize(3);
    for (Instant later : expiries.tailSet(expiries.first(), false)) {
      assertThat(Duration.between(expiries.lower(later), later)).isGreaterThan(Duration.ofDays(13));
    }
  }

  @Test
  void aSettingThatNamesWhatCannotBeHadStopsTheStartByName() throws IOException {
    String sound = Files.readString(folder.resolve("c/east-1/node.toml"));
    for (String wrong :
        List.of(
            "cert = \"nope.pem\"", "applications = [\"nope.jar\"]", "data = \"node.pem/data\"")) {
      String setting = wrong.substring(0, wrong.indexOf(' '));
      Files.writeString(
          folder.resolve("c/east-1/node.toml"), sound.replaceFirst(setting + " = .*", wrong));
      Shell.Result result = shell.run("tidemark start c/east-1/node.toml");
      assertThat(result.exitCode()).as(result.output()).isEqualTo(2);
      assertThat(result.output()).contains(setting + "' ");
    }
  }
}
