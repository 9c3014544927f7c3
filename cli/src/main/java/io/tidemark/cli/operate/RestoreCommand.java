package io.tidemark.cli.operate;

import io.tidemark.server.config.ConfigFile;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.transfer.Restoration;
import io.tidemark.store.data.FormatException;
import io.tidemark.store.engine.EngineException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Loads a backup into a node that has never run. */
@Command(
    name = "restore",
    description =
        "Load a backup into one node of a new cluster, made by init and not yet started. The other"
            + " nodes copy from it.")
public final class RestoreCommand implements Callable<Integer> {
  @Spec @Nullable CommandSpec spec;

  @Parameters(index = "0", paramLabel = "FILE")
  Path file = Path.of("");

  @Parameters(index = "1", paramLabel = "CONFIG", description = "The node's TOML file.")
  Path configFile = Path.of("");

  @Override
  public Integer call() throws IOException {
    NodeConfig config = ConfigFile.read(configFile);
    try (InputStream in = Files.newInputStream(file)) {
      Restoration done = Restoration.run(in, config);
      Objects.requireNonNull(spec)
          .commandLine()
          .getOut()
          .printf(
              "Version %s of the backup is now version %s of cluster %s, on %s. Start all of its"
                  + " nodes.%n",
              done.backedUp(), done.position(), config.cluster(), config.name())
          .flush();
      return 0;
    } catch (FormatException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    } catch (EngineException e) {
      throw new IOException(e.getMessage(), e);
    }
  }
}
