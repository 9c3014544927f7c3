package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.admin.ClusterFolder;
import io.tidemark.replica.answer.Revocations;
import io.tidemark.server.identity.Identity;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MainTest {
  private final StringWriter out = new StringWriter();

  @Test
  void aKeyOrAValueThatLooksLikeARequestForHelpIsAMistake() {
    for (String word : List.of("-h7Qx_2b", "-h", "--help")) {
      assertThat(run("put", "t", "k", word)).as(word).isEqualTo(2);
      assertThat(run("delete", "t", word)).as(word).isEqualTo(2);
    }
    assertThat(out.toString()).isEmpty();
    assertThat(run("put", "-h")).isZero();
    assertThat(run("cert", "issue", "--help")).isZero();
  }

  @Test
  void aMistakeInTheConnectionIsJsonIfThatWasAskedFor(@TempDir Path folder) {
    String dir = folder.toString();
    assertThat(
            run(
                "get", "t", "k", "--json", "--node", "a", "--url", "a:1", "--ca", dir, "--cert",
                dir, "--key", dir))
        .isEqualTo(2);
    assertThat(out.toString()).startsWith("{\"error\":\"BAD_REQUEST\"");
  }

  @Test
  void aMistakeThatTheParserFindsIsJsonIfThatWasAskedFor() {
    assertThat(run("get", "--nonsense", "t", "--", "--json")).isEqualTo(2);
    assertThat(out.toString()).isEmpty();

    assertThat(run("ledger", "statement", "a", "--since", "noon", "--json")).isEqualTo(2);
    assertThat(run("get", "--json")).isEqualTo(2);
    assertThat(out.toString().lines())
        .hasSize(2)
        .allMatch(line -> line.startsWith("{\"error\":\"BAD_REQUEST\""));
  }

  @Test
  void aNameThatWasRevokedGetsNoNewCertificate(@TempDir Path folder) throws IOException {
    String dir = folder.toString();
    assertThat(run("init", "--dir", dir, "a=a.invalid")).isZero();
    assertThat(run("cert", "issue", "--dir", dir, "north")).isZero();
    assertThat(run("cert", "rotate", "--dir", dir, "north")).isZero();

    ClusterFolder.open(folder).noteRevoked(Revocations.NAME_PREFIX + "north");
    assertThat(run("cert", "rotate", "--dir", dir, "north")).isEqualTo(2);
  }

  @Test
  void aRevokedNameGetsNoNewCertificateAfterTheListOfRevocationsWasEdited(@TempDir Path folder)
      throws IOException {
    String dir = folder.toString();
    assertThat(run("init", "--dir", dir, "a=a.invalid")).isZero();
    assertThat(run("cert", "issue", "--dir", dir, "west")).isZero();
    Path revoked = Files.createDirectory(folder.resolve("certs/revoked"));
    Files.writeString(revoked.resolve("keys"), "name/north \r\n\nname/west");

    ClusterFolder.noteRevoked(folder, List.of("name/east"));

    assertThat(run("cert", "rotate", "--dir", dir, "west")).isEqualTo(2);
    assertThat(ClusterFolder.revokedIn(folder))
        .containsExactly("name/east", "name/north", "name/west");
  }

  @Test
  void aNodeWithARevokedNameGetsNoCertificate(@TempDir Path folder) throws IOException {
    String dir = folder.resolve("old").toString();
    String next = folder.resolve("new").toString();
    assertThat(run("init", "--dir", dir, "--no-archive", "a=a.invalid,b.invalid")).isZero();
    ClusterFolder.open(Path.of(dir)).noteRevoked(Revocations.NAME_PREFIX + "a-2");

    assertThat(run("cert", "rotate", "--dir", dir, "a-2")).isEqualTo(2);
    assertThat(run("init", "--dir", next, "--from", dir, "a=c.invalid,d.invalid")).isEqualTo(2);
    assertThat(run("init", "--dir", next, "--from", dir, "b=c.invalid,d.invalid")).isZero();
  }

  @Test
  void aRestoreRevokesWhatANodeHadBeforeARotationButNotWhatABankHad(@TempDir Path folder)
      throws IOException {
    Path old = folder.resolve("old");
    Path next = folder.resolve("new");
    assertThat(run("init", "--dir", old.toString(), "a=a.invalid")).isZero();
    assertThat(run("cert", "issue", "--dir", old.toString(), "north")).isZero();
    String nodes = Identity.read(old.resolve("a-1/node.pem")).serial();
    String banks = Identity.read(old.resolve("certs/north.pem")).serial();
    assertThat(run("cert", "rotate", "--dir", old.toString(), "a-1")).isZero();
    assertThat(run("cert", "rotate", "--dir", old.toString(), "north")).isZero();

    assertThat(run("init", "--dir", next.toString(), "--from", old.toString())).isZero();

    assertThat(next.resolve("certs/revoked/" + nodes + ".pem")).exists();
    assertThat(next.resolve("certs/revoked/" + banks + ".pem")).doesNotExist();
  }

  /** A name that 0.1.0 may have revoked is neither renewed nor restored until the folder knows. */
  @Test
  void aNameThatTheFirstReleaseRevokedGetsNoNewCertificate(@TempDir Path folder)
      throws IOException {
    String dir = folder.toString();
    assertThat(run("init", "--dir", dir, "a=a.invalid")).isZero();
    assertThat(run("cert", "issue", "--dir", dir, "north")).isZero();
    // All that its 'cert revoke' left in the folder, for a name as for a serial number.
    Path cert = folder.resolve("certs/north.pem");
    Path revoked = Files.createDirectory(folder.resolve("certs/revoked"));
    Files.copy(cert, revoked.resolve(Identity.read(cert).serial() + ".pem"));

    assertThat(run("cert", "rotate", "--dir", dir, "north")).isEqualTo(2);
    String next = folder.resolve("next").toString();
    assertThat(run("init", "--dir", next, "--from", dir)).isEqualTo(2);
    assertThat(run("init", "--dir", next, "--from", dir, "--new-authority")).isEqualTo(2);
    assertThat(run("cert", "issue", "--dir", dir, "south")).isZero();

    ClusterFolder.noteRevoked(folder, List.of(Identity.read(cert).serial())); // As status does.
    assertThat(run("cert", "rotate", "--dir", dir, "north")).isZero();
    assertThat(run("init", "--dir", next, "--from", dir)).isZero();
  }

  private int run(String... words) {
    return Main.commandLine()
        .setOut(new PrintWriter(out, true))
        .setErr(new PrintWriter(new StringWriter()))
        .execute(words);
  }
}
