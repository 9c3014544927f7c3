package io.tidemark.cli.user;

import io.tidemark.client.Admin;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.Replica;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Asks every node for its counts again and again, and shows how they grew. */
@Command(
    name = "top",
    description = "Show live rates, waits, declines and refusals, by bank and by procedure.")
public final class TopCommand extends ClientCommand {
  private static final Duration PATIENCE = Duration.ofMillis(1500);
  private static final String CLEAR_SCREEN = "\033[H\033[2J";

  @Option(names = "--interval", paramLabel = "SECONDS", description = "Default: ${DEFAULT-VALUE}.")
  double seconds = 2;

  @Option(names = "--count", paramLabel = "N", description = "End after this many. Default: never.")
  long count = Long.MAX_VALUE;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "How many of the busiest banks the text shows. Default: ${DEFAULT-VALUE}.")
  int limit = 15;

  @Override
  @SuppressWarnings("SystemConsoleNull") // Java 25 returns null again where there is no terminal.
  protected Exit run() throws IOException, InterruptedException {
    if (!(seconds >= 0.1) || count < 1 || limit < 1) {
      throw new IllegalArgumentException("--interval is at least 0.1, and --count and --limit 1");
    }
    Map<String, NodeStatus> answers = StatusCommand.askAll(client(), connection);
    List<String> nodes = connection.node == null ? names(answers) : List.of(connection.node);
    Map<String, NodeStatus> before = ask(nodes);
    for (long shown = 0; shown < count && !out().checkError(); shown++) {
      Thread.sleep(Duration.ofMillis(Math.round(seconds * 1000)));
      answers = ask(nodes);
      if (answers.isEmpty()) {
        remark("tidemark: no node answers");
        continue;
      }
      Top top = Top.between(before, answers);
      print(top, () -> (System.console() == null ? "" : CLEAR_SCREEN) + top.text(limit));
      before.putAll(answers);
      nodes = connection.node == null ? names(answers) : nodes;
    }
    return answers.isEmpty() ? Exit.FAILED : Exit.OK;
  }

  private static List<String> names(Map<String, NodeStatus> answers) {
    return answers.values().stream()
        .flatMap(status -> status.getReplicasList().stream())
        .map(Replica::getName)
        .distinct()
        .toList();
  }

  /** A node that does not answer is left out. */
  private Map<String, NodeStatus> ask(List<String> nodes) throws IOException {
    Admin admin = client().admin();
    Map<String, NodeStatus> answers = new ConcurrentHashMap<>();
    List<CompletableFuture<Void>> asked =
        nodes.stream()
            .map(node -> admin.trafficAsync(node, PATIENCE).thenAccept(s -> answers.put(node, s)))
            .toList();
    asked.forEach(answer -> answer.handle((_, _) -> true).join());
    return answers;
  }
}
