package io.tidemark.server.archive;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;

import io.tidemark.server.config.ConfigException;
import io.tidemark.server.config.ConfigFile;
import io.tidemark.server.config.NodeConfig;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OwnDiskTest {
  @TempDir Path data;
  @TempDir Path mountPoint;

  @Test
  void aLoneVotersBareMountPointIsRefusedAndATrialsIsNamed() throws IOException {
    var real = diskOf("a.invalid", mountPoint.toUri(), "");
    var trial = diskOf("127.0.0.1", mountPoint.toUri(), "own_disk = true");

    assertThatIOException()
        .isThrownBy(() -> real.requireApart(true))
        .withMessageStartingWith(OwnDisk.FINDING);
    real.requireApart(false);
    trial.requireApart(true);

    assertThat(real.holdsTheArchive()).isFalse();
    assertThat(trial.holdsTheArchive()).isTrue();
  }

  @Test
  void aBareMountPointIsRefusedOnLoopbackToo() throws IOException {
    var disk = diskOf("127.0.0.1", mountPoint.toUri(), "");

    assertThat(catchIOException(() -> disk.requireApart(true))).as("the refusal").isNotNull();
  }

  @Test
  void anotherFileSystemAndABucketAreApart() throws IOException {
    for (String url : List.of("file:///dev", "s3://bucket/prefix")) {
      var disk = diskOf("a.invalid", URI.create(url), "");
      disk.requireApart(true);
      assertThat(disk.holdsTheArchive()).isFalse();
    }
  }

  @Test
  void aSettingInQuotesIsNotTakenForEitherAnswer() {
    assertThatThrownBy(() -> diskOf("127.0.0.1", mountPoint.toUri(), "own_disk = 'false'"))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("archive.own_disk");
  }

  private OwnDisk diskOf(String host, URI url, String setting) throws IOException {
    String text =
        """
        format = 1
        cluster = "c"
        name = "a-1"
        data = "."
        listen = {client = "%1$s:1", peer = "%1$s:2", operations = "%1$s:3"}
        tls = {ca = "ca", cert = "cert", key = "key"}
        member = [{name = "a-1", region = "a", peer = "%1$s:2", url = "https://%1$s:1"}]
        [archive]
        url = "%2$s"
        key = "key"
        %3$s
        """
            .formatted(host, url, setting);
    NodeConfig config = ConfigFile.read(Files.writeString(data.resolve("node.toml"), text));
    return new OwnDisk(config, requireNonNull(config.archive()));
  }
}
