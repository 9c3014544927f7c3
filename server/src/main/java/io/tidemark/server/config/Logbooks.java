package io.tidemark.server.config;

import io.tidemark.log.Logbook;
import io.tidemark.log.disk.FileDisk;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/** The folder in which a machine remembers its nodes, apart from their data and their files. */
public record Logbooks(Path folder) {
  public static final String VARIABLE = "TIDEMARK_LOGBOOKS";

  /** The service has no home, and its other folder holds the data. */
  public static Logbooks here() {
    String given = System.getenv(VARIABLE);
    if (given != null && !given.isEmpty()) {
      return new Logbooks(Path.of(given));
    }
    String ofService = System.getenv("CACHE_DIRECTORY");
    if (ofService != null) {
      return new Logbooks(Path.of(ofService, "logbooks"));
    }
    String home =
        Objects.requireNonNullElse(System.getenv("HOME"), System.getProperty("user.home"));
    return new Logbooks(Path.of(home, ".local", "state", "tidemark"));
  }

  public Logbook open(NodeConfig node) {
    return new Logbook(() -> new FileDisk(folder), fileOf(node).getFileName().toString());
  }

  /** It goes by the node alone, since an old volume is often mounted at a new path. */
  public Path fileOf(NodeConfig node) {
    return fileOf(node, "logbook");
  }

  /** Notes that the node is to start from a restore, from whichever copy of its files it starts. */
  public void noteRestore(NodeConfig node) {
    new FileDisk(folder).replace(restoreOf(node).getFileName().toString(), ByteBuffer.allocate(0));
  }

  boolean hasRestored(NodeConfig node) {
    return Files.exists(restoreOf(node));
  }

  private Path restoreOf(NodeConfig node) {
    return fileOf(node, "restored");
  }

  private Path fileOf(NodeConfig node, String suffix) {
    return folder.resolve(String.join(".", node.lineage(), node.name(), suffix));
  }
}
