package io.tidemark.server.config;

import io.tidemark.log.Logbook;
import io.tidemark.log.disk.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The folder in which a machine remembers its nodes, apart from their data and their files.
 *
 * @param formerFolder where the service of release 0.2.0 had them, or null outside a service
 */
public record Logbooks(Path folder, @Nullable Path formerFolder) {
  public static final String VARIABLE = "TIDEMARK_LOGBOOKS";

  public Logbooks(Path folder) {
    this(folder, null);
  }

  /** The service file of release 0.2.0 names no folder, and leaves only its cache to write to. */
  public static Logbooks here() {
    String cache = System.getenv("CACHE_DIRECTORY");
    Path inCache = cache == null ? null : Path.of(cache, "logbooks");
    String given = System.getenv(VARIABLE);
    if (given != null && !given.isEmpty()) {
      return new Logbooks(Path.of(given), inCache);
    }
    if (inCache != null) {
      return new Logbooks(inCache);
    }
    String home =
        Objects.requireNonNullElse(System.getenv("HOME"), System.getProperty("user.home"));
    return new Logbooks(Path.of(home, ".local", "state", "tidemark"));
  }

  public Logbook open(NodeConfig node) {
    return open(fileOf(node).getFileName().toString());
  }

  Logbook open(String name) {
    Path former = formerFolder;
    return former != null && isAnotherFile(former.resolve(name), folder.resolve(name))
        ? new Logbook(() -> new FileDisk(folder), name, () -> new FileDisk(former))
        : new Logbook(() -> new FileDisk(folder), name);
  }

  private static boolean isAnotherFile(Path former, Path present) {
    try {
      return Files.exists(former) && !Files.isSameFile(former, present);
    } catch (IOException _) {
      return true; // There is no present one yet.
    }
  }

  /** It goes by the node alone, since an old volume is often mounted at a new path. */
  public Path fileOf(NodeConfig node) {
    return folder.resolve(String.join(".", node.lineage(), node.name(), "logbook"));
  }
}
