package io.tidemark.cli.operate;

import io.tidemark.server.node.NodeMain;
import io.tidemark.server.node.StartCheck;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs one node in the foreground. */
@Command(name = "start", description = "Run one node until SIGINT or SIGTERM.")
public final class StartCommand implements Callable<Integer> {
  @Parameters(paramLabel = "CONFIG", description = "The node's TOML file, as init wrote it.")
  Path configFile = Path.of("");

  @Option(
      names = "--check",
      description =
          "Only try the configuration, its certificates and its jars. It changes nothing, and the node may be running.")
  boolean check;

  @Override
  public Integer call() throws Exception {
    if (check) {
      StartCheck.run(configFile).forEach(System.out::println);
    } else {
      NodeMain.run(configFile);
    }
    return 0;
  }
}
