package io.tidemark.server.keys;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** Finds out whether a folder lies on a volume that Linux encrypts with dm-crypt. */
public final class Volumes {
  private static final Path DEVICES = Path.of("/sys/class/block");

  /** The tool that sets up dm-crypt gives the same prefix to devices that only check integrity. */
  private static final Pattern ENCRYPTING = Pattern.compile("CRYPT-(?!VERITY|INTEGRITY|SUBDEV)");

  private Volumes() {}

  /** False if it cannot be seen, as when a cloud, a drive or the file system itself encrypts. */
  public static boolean isEncrypted(Path folder) {
    try {
      long number = (Long) Files.getAttribute(folder, "unix:dev");
      long major = (number >> 8) & 0xfff;
      long minor = (number & 0xff) | ((number >> 12) & 0xfff00);
      if (major != 0) {
        return encrypts(Path.of("/sys/dev/block", major + ":" + minor));
      }
      // Btrfs gives a number that is no device's, so go by what was mounted.
      String source = Files.getFileStore(folder).name();
      return source.startsWith("/dev/")
          && encrypts(DEVICES.resolve(Path.of(source).toRealPath().getFileName()));
    } catch (IOException _) {
      return false;
    }
  }

  /** Whether a device in sysfs encrypts, or all those under it do, as with LVM on LUKS. */
  static boolean encrypts(Path device) throws IOException {
    Path uuid = device.resolve("dm/uuid");
    if (Files.exists(uuid) && ENCRYPTING.matcher(Files.readString(uuid)).lookingAt()) {
      return true;
    }
    Path below = device.resolve("slaves");
    List<Path> parts = Files.isDirectory(below) ? MoreFiles.listFiles(below) : List.of();
    for (Path part : parts) {
      if (!encrypts(part)) {
        return false;
      }
    }
    return !parts.isEmpty();
  }
}
