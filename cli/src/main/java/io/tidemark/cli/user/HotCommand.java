package io.tidemark.cli.user;

import io.tidemark.api.TidemarkException;
import io.tidemark.server.app.HotKeysQuery;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;

/** Adds up the races lost on every node, as more than one may have led in the last minute. */
@Command(name = "hot", description = "Show the keys most fought over in the last minute.")
public final class HotCommand extends ClientCommand {
  private record Line(
      String table,
      @Nullable String index,
      @Nullable String key,
      long losses,
      List<String> procedures) {}

  @Override
  protected Exit run() throws IOException {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("LOSSES", "TABLE", "KEY", "PROCEDURES"));
    for (HotKeysQuery.HotKey hot : HotKeysQuery.Answer.sum(askAll()).keys()) {
      String key = hot.key() == null ? null : Text.show(hot.key());
      if (printsJson()) {
        print(new Line(hot.table(), hot.index(), key, hot.losses(), hot.procedures()), () -> "");
      }
      rows.add(
          List.of(
              Long.toString(hot.losses()),
              hot.table() + (hot.index() == null ? "" : ", index " + hot.index()),
              Objects.toString(key, "(not yours to read)"),
              String.join(", ", hot.procedures())));
    }
    if (!printsJson()) {
      out().println(rows.size() > 1 ? Text.table(rows) : "No race was lost in the last minute");
    }
    return Exit.OK;
  }

  private List<HotKeysQuery.Answer> askAll() throws IOException {
    List<Throwable> failures = new ArrayList<>();
    List<HotKeysQuery.Answer> answers =
        new Survey(client().admin(), connection)
            .hotKeys(
                (node, failure) -> {
                  failures.add(failure);
                  remark(
                      "The races lost on %s are left out: %s"
                          .formatted(node, failure.getMessage()));
                });
    if (answers.isEmpty() && failures.getLast() instanceof TidemarkException refusal) {
      throw refusal;
    }
    return answers;
  }
}
