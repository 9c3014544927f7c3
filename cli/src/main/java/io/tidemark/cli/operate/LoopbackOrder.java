package io.tidemark.cli.operate;

import io.tidemark.admin.ClusterFolder;
import io.tidemark.admin.LocalFounding;
import io.tidemark.log.DataFolder;
import io.tidemark.replica.founding.FoundingOrder.Restore;
import io.tidemark.server.config.ConfigFile;
import io.tidemark.server.config.NodeConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Spares {@code tidemark found} to a cluster whose nodes all run on loopback, from its folder. */
final class LoopbackOrder {
  private static final String RUN_FOUND =
      "Once all of them run, found the cluster with 'tidemark found --dir FOLDER'.";

  private final Optional<LocalFounding> local;

  private LoopbackOrder(Optional<LocalFounding> local) {
    this.local = local;
  }

  /** For the cluster of this node. It does nothing if that is not such a cluster. */
  static LoopbackOrder around(Path configFile) throws IOException {
    Path root = ConfigFile.resolve(configFile, Path.of(".."));
    if (!ClusterFolder.holds(configFile) || !Files.exists(root.resolve("certs/ca.key"))) {
      return new LoopbackOrder(Optional.empty());
    }
    var config = ConfigFile.read(configFile);
    var folder = ClusterFolder.open(root);
    boolean applies =
        config.members().stream().allMatch(NodeConfig.Member::isOnLoopback)
            && folder.configFile(config.name()).equals(configFile.toAbsolutePath().normalize())
            && config.memberNames().stream().map(folder::configFile).allMatch(Files::exists);
    return new LoopbackOrder(applies ? Optional.of(LocalFounding.of(folder)) : Optional.empty());
  }

  void withdraw() {
    local.ifPresent(LocalFounding::withdraw);
  }

  /**
   * Writes the order if it can, and returns what the operator must know after "start the nodes".
   */
  String write(@Nullable Restore restore) {
    if (local.isEmpty()) {
      return RUN_FOUND;
    }
    try {
      return "Their data folders hold the order for history %s, so the cluster takes writes once all are up."
          .formatted(local.get().order(restore).history());
    } catch (DataFolder.RefusedException | UncheckedIOException e) {
      return "The founding order could not be written: " + e.getMessage() + ". " + RUN_FOUND;
    }
  }
}
