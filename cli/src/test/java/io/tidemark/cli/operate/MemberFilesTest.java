package io.tidemark.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.admin.ClusterFolder;
import io.tidemark.admin.Inventory;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.replica.answer.Revocations;
import io.tidemark.server.config.NodeConfig.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class MemberFilesTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"../data", "data", "link/../data", "/srv/NODE", "FOLDER/NODE/data"})
  void aChangeOfMembersLeavesEachPathAsItWasWritten(String data) throws IOException {
    String hosts = "a=a.invalid,b.invalid";
    assertThat(
            new CommandLine(new InitCommand())
                .execute("--dir", folder.toString(), "--no-archive", hosts))
        .isZero();
    for (String node : List.of("a-1", "a-2")) {
      Files.writeString(
          file(node),
          Files.readString(file(node))
              .replaceFirst("data = .*", setting(data, node))
              .replace("applications = []", "applications = [\"../app.jar\"]")
              .replace("\"node.key\"", "\"../keys/node.key\""));
    }
    String before = Files.readString(file("a-1"));

    var files = new MemberFiles(Inventory.read(folder), folder);
    files.place(Hosts.member("a-2", "a", "c.invalid"));
    files.write();
    assertThat(file("a-1")).hasContent(before.replace("b.invalid", "c.invalid"));

    Member added = Hosts.member("a-3", "a", "d.invalid");
    files.place(added);
    files.certify(added, 1);
    files.write();
    for (String node : List.of("a-1", "a-2", "a-3")) {
      assertThat(file(node)).content().contains(setting(data, node), "[\"../app.jar\"]");
    }
  }

  @Test
  void aNodeIsNotTakenForAClientOfTheSameName() throws IOException {
    String dir = folder.toString();
    assertThat(
            new CommandLine(new InitCommand())
                .execute("--dir", dir, "--no-archive", "a=a.invalid,b.invalid"))
        .isZero();
    Inventory cluster = Inventory.read(folder);
    ClusterFolder own = ClusterFolder.open(folder);
    for (String bank : List.of("a-2", "north")) {
      Inventory.KeyFiles keys = cluster.keyFiles(bank);
      own.authority()
          .issue(new Principal(bank, Role.MEMBER))
          .write(Path.of(keys.cert()), Path.of(keys.key()));
    }

    assertThat(new Register(cluster, own).unrevokedOf(new Principal("a-2", Role.NODE)))
        .map(Register.Entry::file)
        .containsExactly(own.tls("a-2").cert());
    var files = new MemberFiles(cluster, folder);
    files.place(Hosts.member("a-2", "a", "c.invalid"));
    assertThatThrownBy(() -> files.place(Hosts.member("north", "a", "d.invalid")))
        .hasMessageContaining("a client's name");

    own.noteRevoked(Revocations.NAME_PREFIX + "a-3");
    assertThatThrownBy(() -> files.place(Hosts.member("a-3", "a", "d.invalid")))
        .hasMessageContaining("revoked by name");
  }

  @Test
  void aGenerationThatARecoveryGivesOutAgainGetsNoRevokedCertificate() throws IOException {
    String dir = folder.toString();
    assertThat(
            new CommandLine(new InitCommand())
                .execute("--dir", dir, "--no-archive", "a=a.invalid,b.invalid"))
        .isZero();
    Inventory cluster = Inventory.read(folder);
    ClusterFolder own = ClusterFolder.open(folder);
    var files = new MemberFiles(cluster, folder);
    Member successor = Hosts.member("a-2", "a", "c.invalid");
    files.certify(successor, 1);
    String first = own.serial("a-2");
    files.certify(successor, 1);
    assertThat(own.serial("a-2")).isEqualTo(first);

    new Register(cluster, own).note(own.tls("a-2").cert(), Register.State.REVOKED);
    files.certify(successor, 1);
    assertThat(own.serial("a-2")).isNotEqualTo(first);
  }

  private Path file(String node) {
    return folder.resolve(node).resolve("node.toml");
  }

  private String setting(String data, String node) {
    return "data = \"%s\""
        .formatted(data.replace("NODE", node).replace("FOLDER", folder.toString()));
  }
}
