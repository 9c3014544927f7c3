package io.tidemark.server.node;

import com.google.common.io.MoreFiles;
import io.tidemark.server.app.BuiltIn;
import io.tidemark.server.app.JarLibrary;
import io.tidemark.server.config.ConfigFile;
import io.tidemark.server.config.LastingPlaces;
import io.tidemark.server.config.Logbooks;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.identity.NodeTls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Reads all that a node reads as it starts, but for its data folder, and opens no port. */
public final class StartCheck {
  private StartCheck() {}

  /** Returns lines that say what was found, or throws what a start would. */
  public static List<String> run(Path configFile) throws IOException {
    NodeConfig config = ConfigFile.read(configFile);
    config.requireFiles();
    var _ = NodeTls.load(config);
    JarLibrary.check(config.applications());
    List<String> lines = new ArrayList<>();
    Path scratch = Files.createTempDirectory("tidemark-check");
    try {
      new JarLibrary(scratch, config.applications(), BuiltIn.load())
          .holdings()
          .listed()
          .forEach((name, version) -> lines.add("Application " + name + ", version " + version));
    } finally {
      MoreFiles.deleteRecursively(scratch);
    }
    LastingPlaces.warnings(config.data(), Logbooks.here())
        .forEach(warning -> lines.add("Warning: " + warning));
    lines.add("The configuration, certificates and jars of " + config.name() + " are in order");
    return lines;
  }
}
