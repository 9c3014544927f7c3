package io.tidemark.cli.user;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.client.Rows;
import io.tidemark.client.View;
import java.io.IOException;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Reads a range of keys, or the rows under one index key. */
@Command(name = "scan", description = "List keys, versions and values, all at one version.")
public final class ScanCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "TABLE")
  String table = "";

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "PREFIX",
      description = "Only keys that start so, such as bank-001/. With --index, the index key.")
  String prefix = "";

  @Option(names = "--from", paramLabel = "KEY", description = "Start at this key.")
  @Nullable String from;

  @Option(names = "--to", paramLabel = "KEY", description = "Stop before this key.")
  @Nullable String to;

  @Option(names = "--index", description = "Read through this index of the table.")
  @Nullable String index;

  @Option(names = "--limit", description = "Most rows; 0 for all. Default: ${DEFAULT-VALUE}.")
  long limit = 100;

  @Mixin ViewOptions options = new ViewOptions();

  @Override
  protected Exit run() throws IOException {
    if (limit < 0 || (index != null && (from != null || to != null))) {
      throw new IllegalArgumentException(
          limit < 0 ? "--limit cannot be negative" : "--index goes with neither --from nor --to");
    }
    View view = options.view();
    Rows rows =
        index == null
            ? client().scan(table, range(), view)
            : client().lookup(table, index, Text.key(prefix), view);
    long count = 0;
    Iterator<Row> cursor = rows.iterator();
    for (; cursor.hasNext() && (limit == 0 || count < limit) && !out().checkError(); count++) {
      Stored row = Stored.of(table, cursor.next(), rows.asOf(), rows.committed());
      print(row, () -> row.key() + '\t' + row.version() + '\t' + row.valueText());
    }
    remark(
        "Rows: %d, %s%s"
            .formatted(
                count,
                ViewOptions.describe(rows.asOf(), rows.committed()),
                cursor.hasNext() ? "; there are more, which --limit 0 lists" : ""));
    return Exit.OK;
  }

  private KeyRange range() {
    var bounds =
        new KeyRange(from == null ? Bytes.EMPTY : Text.key(from), to == null ? null : Text.key(to));
    return KeyRange.prefix(Text.key(prefix)).intersect(bounds);
  }
}
