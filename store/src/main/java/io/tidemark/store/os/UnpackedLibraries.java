package io.tidemark.store.os;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Native libraries that jars unpack into the temporary folder. They count on a clean exit to remove
 * them, so each killed process would leave a copy. A loaded library needs no name on the disk.
 */
public final class UnpackedLibraries {
  private static final Pattern FOLDER = Pattern.compile("tidemark-native-(\\d{1,18})-\\d+");

  /** Unpacks a library into a folder, and loads it. */
  @FunctionalInterface
  public interface Loader {
    void load(Path folder) throws IOException;
  }

  private UnpackedLibraries() {}

  /** Lends a folder to a loader, and removes those of processes that were killed while loading. */
  public static void loadThrough(Loader loader) throws IOException {
    Path own = Files.createTempDirectory("tidemark-native-" + ProcessHandle.current().pid() + "-");
    try {
      removeAbandoned(own);
      loader.load(own);
    } finally {
      Trees.delete(own);
    }
  }

  private static void removeAbandoned(Path own) throws IOException {
    for (Path other : MoreFiles.listFiles(own.resolve(".."))) {
      Matcher name = FOLDER.matcher(other.getFileName().toString());
      if (name.matches() && ProcessHandle.of(Long.parseLong(name.group(1))).isEmpty()) {
        try {
          if (Files.getOwner(other, LinkOption.NOFOLLOW_LINKS).equals(Files.getOwner(own))) {
            Trees.delete(other);
          }
        } catch (IOException _) {
          // Another process that is starting has removed it first.
        }
      }
    }
  }
}
