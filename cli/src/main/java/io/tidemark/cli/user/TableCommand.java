package io.tidemark.cli.user;

import io.tidemark.api.TxId;
import io.tidemark.client.TableInfo;
import io.tidemark.client.View;
import io.tidemark.client.Write;
import io.tidemark.store.app.Activation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import me.tongfei.progressbar.ProgressBar;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Groups the verbs for whole tables. */
@Command(
    name = "table",
    description = "List the tables, and drop one.",
    subcommands = {TableCommand.ListCommand.class, TableCommand.DropCommand.class})
public final class TableCommand {
  @Command(name = "list", description = "Show the tables that you may read.")
  static final class ListCommand extends ClientCommand {
    @Override
    protected Exit run() throws IOException {
      List<TableInfo> tables = client().tables();
      if (printsJson()) {
        tables.forEach(table -> print(table, () -> ""));
        return Exit.OK;
      }
      List<List<String>> rows = new ArrayList<>();
      rows.add(List.of("TABLE", "LAYOUT", "INDEXES"));
      for (TableInfo table : tables) {
        String layout = table.plain() ? "plain" : table.layout().name();
        rows.add(List.of(table.name(), layout, String.join(" ", table.indexes())));
      }
      out().println(Text.table(rows));
      return Exit.OK;
    }
  }

  @Command(
      name = "drop",
      description =
          "Delete a table that no active application declares, for good. Waits until its rows are gone.")
  static final class DropCommand extends ClientCommand {
    private static final Duration POLL = Duration.ofMillis(100);

    @Parameters(paramLabel = "TABLE")
    String table = "";

    @Override
    protected Exit run() throws IOException, InterruptedException {
      var of = new Activation.OfTable(table);
      TxId closed = commit(Write.call(Activation.DROP, of));
      remark(
          "%s is closed from %s on. Its rows are deleted even if you stop waiting"
              .formatted(table, closed));
      try (ProgressBar bar = progress("Rows deleted", -1)) {
        for (Activation.Dropping now = ask(of); now.underWay(); now = ask(of)) {
          bar.stepTo(now.deleted());
          Thread.sleep(POLL);
        }
      }
      print(Map.of("dropped", table), () -> "Dropped " + table);
      return Exit.OK;
    }

    private Activation.Dropping ask(Activation.OfTable of) throws IOException {
      return client()
          .query(Activation.DROPPING, of, View.LINEARIZABLE)
          .result(Activation.Dropping.class);
    }
  }
}
