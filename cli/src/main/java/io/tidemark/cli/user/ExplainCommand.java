package io.tidemark.cli.user;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prints an {@link Explainer}'s story. */
@Command(
    name = "explain",
    description =
        "Show what became of a write, and where it waited. Exits with 3 if it has not run, 4 if it was declined or is Invalid, and 5 if that is still open.")
public final class ExplainCommand extends ClientCommand {
  @Parameters(paramLabel = "ID", description = "A transaction's ID, or with --bank a request ID.")
  String id = "";

  @Option(
      names = "--bank",
      paramLabel = "NAME",
      description = "Who sent the request. Only administrators and auditors may name another.")
  @Nullable String bank;

  @Override
  protected Exit run() throws IOException {
    WriteStory story =
        new Explainer(principal(), bank, id)
            .tell(client(), new Survey(client().admin(), connection));
    print(story, story::text);
    return story.outcome().exit;
  }
}
