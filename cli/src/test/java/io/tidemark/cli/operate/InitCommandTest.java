package io.tidemark.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.admin.Inventory;
import io.tidemark.admin.UnreportedActs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** A successor of a folder that has no inventory, as a stopped demo leaves it. */
class InitCommandTest {
  @TempDir Path folder;
  private Path old;
  private Path successor;

  @BeforeEach
  void removeAMemberAndTheInventory() throws IOException {
    old = folder.resolve("old");
    successor = folder.resolve("new");
    assertThat(init("--dir", old.toString(), "--no-archive", "a=a.invalid,b.invalid,c.invalid"))
        .isZero();
    Files.copy(old.resolve("a-1/node.toml"), folder.resolve("before.toml"));
    var files = new MemberFiles(Inventory.read(old), old);
    files.drop("a-3");
    files.write();
    Files.delete(old.resolve(Inventory.NAME));
  }

  @Test
  void aFormerMembersFileDoesNotCountThoughItIsTheNewest() throws IOException {
    Files.setLastModifiedTime(
        old.resolve("a-3/node.toml"), FileTime.from(Instant.now().plusSeconds(3600)));

    assertThat(init("--dir", successor.toString(), "--from", old.toString())).isZero();
    assertThat(Inventory.read(successor).names()).containsExactly("a-1", "a-2");
  }

  @Test
  void actsThatWaitForTheAuditTrailGoOnWaitingInASuccessor() throws IOException {
    Path parent = withAnArchive();
    assertThat(
            new CommandLine(new CertCommand())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute("--dir", parent.toString(), "issue", "late"))
        .isZero();

    assertThat(init("--dir", successor.toString(), "--from", parent.toString())).isZero();

    List<String> reported = new ArrayList<>();
    new UnreportedActs(successor).deliver((act, details) -> reported.add(act + details));
    assertThat(reported).singleElement().asString().contains("cert_issue", "late");
  }

  @Test
  void aCopyOfTheCertificatesAloneIsEnoughForARestore() throws IOException {
    Path parent = withAnArchive();
    Path safe = Files.createDirectory(folder.resolve("safe"));
    Files.move(parent.resolve("certs"), safe.resolve("certs"));
    String archive = "--archive=" + folder.resolve("archive").toUri();

    assertThat(init("--dir=" + successor, "--from=" + safe, "b=d.invalid")).isNotZero();
    assertThat(init("--dir=" + successor, "--from=" + safe, archive, "b=d.invalid")).isZero();

    assertThat(Inventory.read(successor).incarnation()).isPositive();
    assertThat(successor.resolve("b-1/archive.key"))
        .hasSameTextualContentAs(safe.resolve("certs/archive.key"));
  }

  @Test
  void membersAreNotGuessedFromFilesThatDisagree() throws IOException {
    Files.write(old.resolve("a-1/node.toml"), Files.readAllBytes(folder.resolve("before.toml")));

    assertThat(init("--dir", successor.toString(), "--from", old.toString())).isNotZero();
    assertThat(successor).doesNotExist();
  }

  @Test
  void aSuccessorOnTheSameMachinesKeepsTheirWitnessFolders() throws IOException {
    Path file = old.resolve("a-1/node.toml");
    Files.writeString(
        file, Files.readString(file).replaceFirst("witness = .*", "witness = \"/run/w\""));

    assertThat(init("--dir", successor.toString(), "--from", old.toString())).isZero();
    assertThat(successor.resolve("a-1/node.toml")).content().contains("witness = \"/run/w\"");
  }

  @Test
  void aNewAuthorityWithoutTheOldFolderIsRefused() {
    assertThat(init("--dir", successor.toString(), "--new-authority", "a=a.invalid")).isNotZero();
    assertThat(successor).doesNotExist();
  }

  @Test
  void anotherArchiveKeepsTheOldOnesTimes() throws IOException {
    Path archived = withAnArchive();
    Path file = archived.resolve("a-1/node.toml");
    Files.writeString(
        file,
        Files.readString(file).replaceFirst("delay = .*", "delay = \"2s\"\nretention = \"9d\""));

    assertThat(
            init(
                "--dir",
                successor.toString(),
                "--from",
                archived.toString(),
                "--archive",
                "file:///other"))
        .isZero();
    assertThat(successor.resolve("a-1/node.toml"))
        .content()
        .contains("file:///other", "delay = \"2s\"", "retention = \"9d\"");
  }

  @Test
  void anArchivesKeyThatIsMissingIsNotReplacedByANewOne() throws IOException {
    Path archived = withAnArchive();
    Files.delete(archived.resolve("certs/archive.key"));

    assertThat(init("--dir", successor.toString(), "--from", archived.toString())).isNotZero();
    assertThat(successor).doesNotExist();
  }

  private Path withAnArchive() {
    Path archived = folder.resolve("archived");
    assertThat(init("--dir", archived.toString(), "--archive", "file:///first", "a=a.invalid"))
        .isZero();
    return archived;
  }

  private static int init(String... arguments) {
    return new CommandLine(new InitCommand()).execute(arguments);
  }
}
