package io.tidemark.cli.ledger;

import com.google.common.collect.Comparators;
import io.tidemark.admin.RetiredRows;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Table;
import io.tidemark.cli.user.ClientCommand;
import io.tidemark.cli.user.Exit;
import io.tidemark.cli.user.Text;
import io.tidemark.client.Rows;
import io.tidemark.client.Snapshot;
import io.tidemark.client.View;
import io.tidemark.ledger.Books;
import io.tidemark.ledger.Entry;
import io.tidemark.ledger.Tables;
import io.tidemark.store.period.Summary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import me.tongfei.progressbar.ProgressBar;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Scans the ledger at one pinned version, and checks it with {@link Books}. */
@Command(
    name = "audit",
    description = "Prove that the books balance at one version. Exits with 6 if they do not.")
final class AuditCommand extends ClientCommand {
  @Option(names = "--at", paramLabel = "TXID", description = "Default: the newest committed.")
  @Nullable TxId at;

  @Option(
      names = "--full",
      description =
          "Also read every payment and netting, and check that they explain each balance.")
  boolean full;

  @Option(
      names = "--reread",
      description = "With --full, read old periods' rows again, and not their totals.")
  boolean reread;

  private record Audit(
      TxId at, boolean balanced, long rows, List<Books.Total> totals, List<String> faults) {}

  @Override
  protected Exit run() throws IOException, InterruptedException {
    TxId version = at == null ? client().version(View.COMMITTED) : at;
    Books books = new Books(full);
    long rows;
    try (Snapshot snapshot = client().pin(version)) {
      rows = readAll(snapshot, books);
    } catch (TidemarkException e) {
      throw e.code() == ErrorCode.FORBIDDEN
          ? TidemarkException.forbidden("only an auditor or an admin may audit; " + e.getMessage())
          : e;
    }
    Books.Report report = books.report();
    Audit audit =
        new Audit(version, report.faults().isEmpty(), rows, report.totals(), report.faults());
    print(audit, () -> text(audit));
    return audit.balanced() ? Exit.OK : Exit.UNHEALTHY;
  }

  /** The store keeps no row counts, so progress is by banks: keys start with their bank's name. */
  private long readAll(Snapshot snapshot, Books books) throws IOException, InterruptedException {
    List<Bytes> banks =
        snapshot.scan(Tables.FUNDED.name(), KeyRange.ALL).stream().map(Row::key).toList();
    Summed summed = full && !reread ? addTotals(snapshot, books) : new Summed(TxId.ZERO, 0);
    books.takeTotalsThrough(summed.through());
    long rows = summed.rows();
    long stepsDone = 0;
    TxId archived = TxId.ZERO;
    try (ProgressBar bar = progress("Auditing", (long) banks.size() * books.tables().size())) {
      for (Table table : books.tables()) {
        Stream<Rows> parts =
            table.layout() == Table.Layout.RECORD
                ? snapshot.scanInStretches(table.name(), KeyRange.ALL, summed.through())
                : Stream.of(snapshot.scan(table.name(), KeyRange.ALL));
        for (Iterator<Rows> part = parts.iterator(); part.hasNext(); ) {
          Rows kept = part.next();
          archived = Comparators.max(archived, kept.archivedThrough());
          for (Row row : kept) {
            books.add(table, row);
            if (++rows % 4096 == 0) {
              int found = Collections.binarySearch(banks, row.key());
              bar.stepTo(stepsDone + (found < 0 ? -found - 1 : found));
              bar.setExtraMessage("%,d rows".formatted(rows));
            }
          }
        }
        stepsDone += banks.size();
        bar.stepTo(stepsDone);
      }
    }
    return rows + readArchived(books, summed.through(), archived);
  }

  /** The first periods, which count by their totals, so that the pin lasts for the state alone. */
  private record Summed(TxId through, long rows) {}

  private static Summed addTotals(Snapshot snapshot, Books books) {
    TxId through = TxId.ZERO;
    long rows = 0;
    for (Row row : snapshot.scan(Summary.TABLE.name(), KeyRange.ALL)) {
      Summary summary = Summary.decode(row.value());
      if (!hasTotals(summary)) {
        break;
      }
      for (Table table : Entry.TABLES) {
        summary.totals().getOrDefault(table.name(), Map.of()).forEach(books::addTotal);
        rows += summary.rows().getOrDefault(table.name(), 0L);
      }
      through = summary.last();
    }
    return new Summed(through, rows);
  }

  private static boolean hasTotals(Summary summary) {
    return Entry.TABLES.stream()
        .map(Table::name)
        .allMatch(name -> summary.totals().containsKey(name) || !summary.rows().containsKey(name));
  }

  private long readArchived(Books books, TxId after, TxId through)
      throws IOException, InterruptedException {
    if (through.seqno() <= after.seqno()) {
      return 0;
    }
    Map<String, Table> tables =
        Entry.TABLES.stream().collect(Collectors.toMap(Table::name, table -> table));
    try (var progress = progress("Reading the archive", through.seqno())) {
      return RetiredRows.read(
          client(),
          List.copyOf(tables.keySet()),
          after,
          through,
          progress::stepTo,
          (table, row) -> books.add(Objects.requireNonNull(tables.get(table)), row));
    }
  }

  private String text(Audit audit) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("CURRENCY", "ACCOUNTS", "AVAILABLE", "HELD", "CREDIT", "SUPPLY"));
    for (Books.Total total : audit.totals()) {
      rows.add(
          Stream.of(
                  total.currency(),
                  total.accounts(),
                  total.available(),
                  total.held(),
                  total.credit(),
                  total.supply())
              .map(String::valueOf)
              .toList());
    }
    List<String> lines = new ArrayList<>(List.of(Text.table(rows), ""));
    lines.addAll(audit.faults());
    lines.add(
        audit.balanced()
            ? "The books balance at %s: money is conserved, no account is beyond its credit, and holds, positions and cycles match%s."
                .formatted(audit.at(), full ? ", as do the payments" : "")
            : "The books DO NOT BALANCE at " + audit.at() + ".");
    return String.join(System.lineSeparator(), lines);
  }
}
