package io.tidemark.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.catchIOException;

import io.tidemark.known.KnownIssue;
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
    var real = new OwnDisk(mountPoint.toUri(), data, false);
    var trial = new OwnDisk(mountPoint.toUri(), data, true);

    assertThatIOException().isThrownBy(() -> real.requireApart(true)).withMessage(OwnDisk.FINDING);
    real.requireApart(false);
    trial.requireApart(true);

    assertThat(real.holdsTheArchive()).isFalse();
    assertThat(trial.holdsTheArchive()).isTrue();
  }

  @Test
  void onLoopbackAMountPointThatTheMachineListsIsRefusedWhileItIsBare() throws IOException {
    Path table = data.resolve("fstab");
    String entry = "host:/share " + mountPoint.toRealPath() + "/ nfs defaults 0 0\n";
    var disk =
        new OwnDisk(Files.createDirectory(mountPoint.resolve("a")).toUri(), data, true, table);
    Files.writeString(table, "/dev/sda / ext4 defaults 0 1\n#" + entry);
    disk.requireApart(true);

    Files.writeString(table, entry);

    assertThatIOException().isThrownBy(() -> disk.requireApart(true)).withMessage(OwnDisk.FINDING);
  }

  @Test
  @KnownIssue(
      value =
          "A lone node on loopback archives to a bare mount point that is not in /etc/fstab with only a warning",
      failsWith = "the refusal")
  void aBareMountPointIsRefusedOnLoopbackToo() {
    var disk = new OwnDisk(mountPoint.toUri(), data, true);

    assertThat(catchIOException(() -> disk.requireApart(true))).as("the refusal").isNotNull();
  }

  @Test
  void anotherFileSystemAndABucketAreApart() throws IOException {
    for (String url : List.of("file:///dev", "s3://bucket/prefix")) {
      var disk = new OwnDisk(URI.create(url), data, false);
      disk.requireApart(true);
      assertThat(disk.holdsTheArchive()).isFalse();
    }
  }
}
