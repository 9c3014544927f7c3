package io.tidemark.server.keys;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The folders here are laid out as Linux lays out a device in sysfs. */
class VolumesTest {
  @TempDir Path devices;

  @Test
  void onlyAMappingThatEncryptsCounts() throws IOException {
    assertThat(Volumes.encrypts(mapped("dm-0", "CRYPT-LUKS2-1f-data"))).isTrue();
    assertThat(Volumes.encrypts(mapped("dm-1", "CRYPT-VERITY-1f-root"))).isFalse();
    assertThat(Volumes.encrypts(Files.createDirectory(devices.resolve("sda1")))).isFalse();
  }

  @Test
  void aLogicalVolumeIsEncryptedOnlyIfAllItsPartsAre() throws IOException {
    Path volume = mapped("dm-2", "LVM-abc");
    var _ = mapped("dm-2/slaves/dm-0", "CRYPT-LUKS2-1f-data");
    assertThat(Volumes.encrypts(volume)).isTrue();

    Files.createDirectory(volume.resolve("slaves/sdb"));
    assertThat(Volumes.encrypts(volume)).isFalse();
  }

  private Path mapped(String name, String uuid) throws IOException {
    Files.writeString(
        Files.createDirectories(devices.resolve(name, "dm")).resolve("uuid"), uuid + "\n");
    return devices.resolve(name);
  }
}
