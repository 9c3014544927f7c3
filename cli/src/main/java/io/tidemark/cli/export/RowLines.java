package io.tidemark.cli.export;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.cli.export.Manifest.TableFile;
import io.tidemark.cli.user.Text;
import io.tidemark.ledger.Tables;
import io.tidemark.server.provenance.RowChain;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A row's line in an export. A check makes each line again, so any change needs a new format. */
final class RowLines {
  /**
   * One row.
   *
   * @param key as the command line takes it
   * @param text the value again, if it is printable text
   * @param decoded the value again, in the ledger's tables
   */
  private record Line(
      String table,
      String key,
      TxId version,
      Bytes value,
      @Nullable String text,
      @Nullable Object decoded) {}

  private RowLines() {}

  static Bytes lineOf(String table, Row row) {
    Object decoded = Tables.decode(table, row.key(), row.value());
    String text = decoded == null ? textOf(row.value()) : null;
    return Json.write(
        new Line(table, Text.show(row.key()), row.version(), row.value(), text, decoded));
  }

  /**
   * Adds a file's rows to the chain. It throws if a line or the count says more than those rows.
   */
  static RowChain extend(RowChain before, Path folder, TableFile file) throws IOException {
    String name = TableFile.nameOf(file.table(), file.twin());
    RowChain chain = before;
    long rows = 0;
    try (BufferedReader in = Files.newBufferedReader(folder.resolve(name))) {
      for (String text = in.readLine(); text != null; text = in.readLine()) {
        rows++;
        Bytes line = Bytes.utf8(text);
        Row row = rowOf(line);
        if (row == null || !lineOf(file.table(), row).equals(line)) {
          throw new IOException("line %d of %s is not what its row gives".formatted(rows, name));
        }
        chain = chain.withRow(file.table(), row);
      }
    }
    if (rows != file.rows()) {
      throw new IOException("%s has %d rows, and not %d".formatted(name, rows, file.rows()));
    }
    return chain;
  }

  private static @Nullable Row rowOf(Bytes json) {
    try {
      Line line = Json.readKnown(json, Line.class);
      return line.key == null || line.value == null || line.version == null
          ? null
          : new Row(Text.key(line.key), line.value, line.version);
    } catch (TidemarkException _) {
      return null;
    }
  }

  private static @Nullable String textOf(Bytes value) {
    String text = value.asUtf8();
    boolean printable = text.chars().allMatch(c -> c >= ' ' || c == '\n' || c == '\t' || c == '\r');
    return printable && Bytes.utf8(text).equals(value) ? text : null;
  }
}
