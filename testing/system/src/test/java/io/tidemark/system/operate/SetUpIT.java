package io.tidemark.system.operate;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.admin.ClusterFolder;
import io.tidemark.server.config.ConfigFile;
import io.tidemark.server.identity.Credential;
import io.tidemark.server.identity.Identity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The installed command on a cluster's folder. No node runs, and no host is looked up. */
class SetUpIT {
  private static final String INIT = "tidemark init --dir c east=a.invalid.,b.invalid,c.invalid";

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
  void aSuccessorOnTheSameMachinesKeepsTheirDataFolders() throws IOException {
    shell.ok("tidemark init --dir big --data /big/{node} east=a.invalid");
    shell.ok("tidemark init --dir d --from big");
    shell.ok("tidemark init --dir e east=127.0.0.1");
    shell.ok("tidemark init --dir f --from ./e");

    assertThat(folder.resolve("d/east-1/node.toml")).content().contains("\"/big/east-1\"");
    assertThat(folder.resolve("f/east-1/node.toml")).content().contains("data = \"data\"");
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
    assertThat(shell.run(INIT).output()).contains("would overwrite ca.key");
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
}
