package io.tidemark.cli.ledger;

import io.tidemark.cli.ledger.StatementCommand.Time;
import io.tidemark.cli.user.ClientCommand;
import io.tidemark.cli.user.Exit;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.ledger.Cutoff;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.Rules;
import java.io.IOException;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Sets or lifts the {@link Cutoff}, and prints the one that then stands. */
@Command(
    name = "cutoff",
    description = "Show, set or lift the time from which members' payments are declined.")
final class CutoffCommand extends ClientCommand {
  @Parameters(
      arity = "0..1",
      converter = Time.class,
      paramLabel = "TIME",
      description = "As 2030-01-31T17:00:00Z.")
  @Nullable Instant at;

  @Option(
      names = "--until",
      converter = Time.class,
      paramLabel = "TIME",
      description = "Default: until the first close after it.")
  @Nullable Instant until;

  @Option(names = "--lift", description = "Take payments again.")
  boolean lift;

  @Override
  protected Exit run() throws IOException {
    if (at == null ? until != null : lift) {
      throw new IllegalArgumentException("give a time with --until, and none with --lift");
    }
    if (at != null || lift) {
      commit(Write.call(Ledger.CUTOFF, new Cutoff(millis(at), millis(until))));
    }
    Rules rules = client().query(Ledger.RULES, Map.of(), View.LINEARIZABLE).result(Rules.class);
    Cutoff cutoff = Objects.requireNonNullElse(rules.cutoff(), Cutoff.NONE);
    print(cutoff, () -> describe(cutoff));
    return Exit.OK;
  }

  private static String describe(Cutoff cutoff) {
    return cutoff.atMs() == null
        ? "There is no cut-off"
        : "Members' payments are declined from %s until %s"
            .formatted(
                Instant.ofEpochMilli(cutoff.atMs()),
                cutoff.untilMs() == null
                    ? "the first close after that"
                    : Instant.ofEpochMilli(cutoff.untilMs()));
  }

  private static @Nullable Long millis(@Nullable Instant time) {
    return time == null ? null : time.toEpochMilli();
  }
}
