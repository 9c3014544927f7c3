package io.tidemark.cli.user;

import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.StatusRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Asks every node for its counts again and again, and shows how they grew. */
@Command(
    name = "top",
    description = "Show live rates, waits, declines and refusals, by bank and by procedure.")
public final class TopCommand extends ClientCommand {
  private static final StatusRequest TRAFFIC = StatusRequest.newBuilder().setTraffic(true).build();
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
    var survey = new Survey(client().admin(), connection);
    Map<String, NodeStatus> before = survey.ask(TRAFFIC, Survey.PATIENCE);
    Map<String, NodeStatus> answers = before;
    for (long shown = 0; shown < count && !out().checkError(); shown++) {
      Thread.sleep(Duration.ofMillis(Math.round(seconds * 1000)));
      answers = survey.ask(TRAFFIC, Survey.PATIENCE);
      if (answers.isEmpty()) {
        remark("tidemark: no node answers");
        continue;
      }
      Top top = Top.between(before, answers, survey.hottest(answers));
      print(top, () -> (System.console() == null ? "" : CLEAR_SCREEN) + top.text(limit));
      before.putAll(answers);
    }
    return answers.isEmpty() ? Exit.FAILED : Exit.OK;
  }
}
