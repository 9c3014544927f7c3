package io.tidemark.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.admin.ClusterFolder;
import io.tidemark.admin.FolderKeyrings;
import io.tidemark.admin.Inventory;
import io.tidemark.server.config.NodeConfig.Member;
import io.tidemark.server.keys.KeyService;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Every copy of a keyring in a cluster's folder follows the one in {@code certs/}. */
class FolderKeyringsTest {
  private static final String HOSTS = "a=a.invalid,b.invalid";

  @TempDir Path scratch;

  @Test
  void wrappingReachesTheFolderOfARemovedNode() throws IOException {
    Path folder = init("c", "--archive", archiveUrl(), HOSTS);
    Path key = leaveRemovedNode(folder);

    wrap(folder);

    assertThat(key).content().startsWith("command ");
  }

  @Test
  void aNodeThatReturnsGetsTheKeysAddedSinceItLeft() throws IOException {
    Path folder = init("c", "--archive", archiveUrl(), HOSTS);
    Path key = leaveRemovedNode(folder);
    String before = Files.readString(key);
    var _ = new FolderKeyrings(ClusterFolder.open(folder)).rewrite(ring -> ring.withNewKey());
    Files.writeString(key, before);

    var files = new MemberFiles(Inventory.read(folder), folder);
    Member returning = Hosts.member("a-3", "a", "c.invalid");
    files.place(returning);
    files.certify(returning, 1);
    files.write();

    assertThat(key).hasSameTextualContentAs(folder.resolve("certs/archive.key"));
  }

  @Test
  void aFirstArchivesKeyIsWrappedIfTheBackupsAre() throws IOException {
    Path parent = init("c", "--no-archive", HOSTS);
    wrap(parent);

    Path folder = init("d", "--from", parent.toString(), "--archive", archiveUrl(), HOSTS);

    assertThat(folder.resolve("certs/archive.key")).content().startsWith("command ");
    assertThat(folder.resolve("a-1/archive.key")).content().startsWith("command ");
  }

  private Path init(String name, String... words) {
    Path folder = scratch.resolve(name);
    String[] all =
        Stream.concat(Stream.of("--dir", folder.toString()), Stream.of(words))
            .toArray(String[]::new);
    assertThat(new CommandLine(new InitCommand()).execute(all)).isZero();
    return folder;
  }

  private String archiveUrl() {
    return scratch.resolve("archive").toUri().toString();
  }

  private static Path leaveRemovedNode(Path folder) throws IOException {
    Path removed = Files.createDirectory(folder.resolve("a-3"));
    Files.copy(folder.resolve("a-1/node.toml"), removed.resolve("node.toml"));
    return Files.copy(folder.resolve("a-1/archive.key"), removed.resolve("archive.key"));
  }

  private void wrap(Path folder) throws IOException {
    Path program = scratch.resolve("service");
    Files.writeString(program, "#!/bin/sh\nif [ $1 = wrap ]; then base64; else base64 -d; fi\n");
    assertThat(program.toFile().setExecutable(true)).isTrue();
    var _ =
        new FolderKeyrings(ClusterFolder.open(folder))
            .rewrite(ring -> ring.wrappedBy(new KeyService(program)));
  }
}
