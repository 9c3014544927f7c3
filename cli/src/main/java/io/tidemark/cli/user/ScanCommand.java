package io.tidemark.cli.user;

import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Order;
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

/** Reads a range of keys, or the rows under a key or a range of an index. */
@Command(name = "scan", description = "List keys, versions and values, all at one version.")
public final class ScanCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "TABLE")
  String table = "";

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "PREFIX",
      description =
          "Only keys that start so, such as bank-001/. With --index, one whole index key.")
  @Nullable String key;

  @Option(names = "--prefix", description = "Only keys, or with --index index keys, that start so.")
  String prefix = "";

  @Option(
      names = "--from",
      paramLabel = "KEY",
      description = "Only keys, or index keys, from this one up.")
  @Nullable String from;

  @Option(names = "--to", paramLabel = "KEY", description = "Only those below this one.")
  @Nullable String to;

  @Option(names = "--index", description = "Read through this index of the table.")
  @Nullable String index;

  @Option(names = "--reverse", description = "From the greatest key down.")
  boolean reverse;

  @Option(names = "--limit", description = "Most rows; 0 for all. Default: ${DEFAULT-VALUE}.")
  long limit = 100;

  @Mixin ViewOptions options = new ViewOptions();

  @Override
  protected Exit run() throws IOException {
    if (limit < 0) {
      throw new IllegalArgumentException("--limit cannot be negative");
    }
    if (index != null && key != null && (from != null || to != null || !prefix.isEmpty())) {
      throw new IllegalArgumentException(
          "with --index, give one index key or a range by --prefix, --from and --to, not both");
    }
    View view = options.view();
    Rows rows =
        index == null
            ? client().scan(table, range(), Order.of(reverse), view)
            : client().scanIndex(table, index, range(), Order.of(reverse), view);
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
    if (count == 0 && index != null && key != null) {
      remark("That was taken for one whole index key. For all that start so, give it as --prefix");
    }
    return Exit.OK;
  }

  private KeyRange range() {
    var bounds =
        new KeyRange(from == null ? Bytes.EMPTY : Text.key(from), to == null ? null : Text.key(to));
    KeyRange range = KeyRange.prefix(Text.key(prefix)).intersect(bounds);
    if (key == null) {
      return range;
    }
    return index == null
        ? range.intersect(KeyRange.prefix(Text.key(key)))
        : KeyRange.only(Text.key(key));
  }
}
