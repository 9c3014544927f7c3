package io.tidemark.cli.user;

import io.tidemark.admin.ClusterFolder;
import io.tidemark.admin.Inventory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The option that names an existing cluster's folder, the same for every verb. */
public final class FolderOption {
  @Option(
      names = "--dir",
      paramLabel = "FOLDER",
      scope = ScopeType.INHERIT,
      defaultValue = "${env:TIDEMARK_DIR:-" + ClusterFolder.DEMO + "}",
      description = "The folder with cluster.json. Default: $$TIDEMARK_DIR, or .demo.")
  Path given = Path.of(ClusterFolder.DEMO);

  /** The folder, also if its {@code cluster.json} was named. */
  public Path path() {
    return Files.isRegularFile(given) ? given.toAbsolutePath().resolveSibling("") : given;
  }

  /** Reads its {@code cluster.json}. */
  public Inventory cluster() throws IOException {
    if (!Files.isRegularFile(given) && !Files.exists(given.resolve(Inventory.NAME))) {
      throw new IllegalArgumentException(
          "no cluster in %s; give --dir the folder that 'tidemark init' made, or start 'tidemark demo'"
              .formatted(given));
    }
    return Inventory.read(given);
  }
}
