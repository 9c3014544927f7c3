package io.tidemark.cli.gateway;

import io.tidemark.cli.loopback.Loopback;
import io.tidemark.cli.user.ClientCommand;
import io.tidemark.cli.user.Exit;
import io.tidemark.client.TidemarkClient;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a {@link Gateway} until it is interrupted. */
@Command(
    name = "gateway",
    description =
        "Serve your API on loopback, for programs in any language. It fails over, resends and keeps heads for them.")
public final class GatewayCommand extends ClientCommand {
  @Option(
      names = "--port",
      description = "The port on 127.0.0.1, or 0 for any. Default: ${DEFAULT-VALUE}.")
  int port = 7390;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description =
          "Has the token that each request must show, and is made if it is missing. Default: a file beside your key.")
  @Nullable Path tokenFile;

  private record Serving(String url, String tokenFile) {}

  @Override
  protected Exit run() throws IOException, InterruptedException {
    Loopback.requirePort(port);
    TidemarkClient client = client();
    String identity = identityName();
    Path file = tokenFile != null ? tokenFile.toAbsolutePath() : TokenFile.beside(keyFile());
    var door = new Door(TokenFile.readOrMake(file));
    var cluster = Cluster.through(client, timeout());
    var room = new Room(Gateway.ROOM_BYTES);
    try (var heads = new HeadSaver(this::saveHeads, timeout(), this::warn);
        var gateway = new Gateway(port, door, cluster, heads, room, Gateway.PATIENCE)) {
      print(
          new Serving(gateway.url(), file.toString()),
          () ->
              "Serving the API of %s at %s%nSend the header 'Authorization: Bearer TOKEN', with the token in %s"
                  .formatted(identity, gateway.url(), file));
      out().flush();
      gateway.awaitEnd();
    }
    return Exit.OK;
  }
}
