package io.tidemark.cli.console;

import io.tidemark.cli.loopback.Loopback;
import io.tidemark.cli.user.ClientCommand;
import io.tidemark.cli.user.Exit;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a {@link ConsoleServer} until it is interrupted. */
@Command(
    name = "console",
    description = "Serve a web page on loopback that shows the cluster live. It only reads.")
public final class ConsoleCommand extends ClientCommand {
  @Option(
      names = "--port",
      description = "The port on 127.0.0.1, or 0 for any. Default: ${DEFAULT-VALUE}.")
  int port = 7380;

  @Override
  protected Exit run() throws IOException, InterruptedException {
    try (ConsoleServer server = start()) {
      print(
          Map.of("url", server.address().toString()),
          () ->
              "Open %s%nKeep that address to yourself: it ends in the console's secret"
                  .formatted(server.address()));
      out().flush();
      server.awaitEnd();
    }
    return Exit.OK;
  }

  ConsoleServer start() throws IOException {
    Loopback.requirePort(port);
    return new ConsoleServer(port, watch());
  }
}
