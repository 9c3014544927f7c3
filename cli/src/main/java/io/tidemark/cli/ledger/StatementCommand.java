package io.tidemark.cli.ledger;

import static java.util.Objects.requireNonNull;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.cli.user.ClientCommand;
import io.tidemark.cli.user.Exit;
import io.tidemark.client.Answer;
import io.tidemark.client.Snapshot;
import io.tidemark.client.View;
import io.tidemark.ledger.Declines;
import io.tidemark.ledger.Entry;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.Statements;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

/** Lists entries. They come from the ledger's query, a page at a time. */
@Command(
    name = "statement",
    description = "List an account's or a bank's entries in commit order, with its balances.")
final class StatementCommand extends ClientCommand {
  private static final Duration POLL = Duration.ofMillis(500);

  @Parameters(paramLabel = "ACCOUNT|BANK", description = "Such as north/settlement, or north.")
  String name = "";

  @Option(names = "--cycle", description = "Only this closed cycle.")
  @Nullable String cycle;

  @Option(
      names = "--since",
      converter = Time.class,
      paramLabel = "TIME",
      description = "Such as 2030-01-31T08:00:00Z.")
  @Nullable Instant since;

  @Option(
      names = "--until",
      converter = Time.class,
      paramLabel = "TIME",
      description = "Ends just before this time.")
  @Nullable Instant until;

  @Option(names = "--at", paramLabel = "TXID", description = "Default: all that is Committed.")
  @Nullable TxId at;

  @Option(names = "--follow", description = "Go on with new entries as they commit.")
  boolean follow;

  @Option(names = "--csv", description = "Print CSV.")
  boolean csv;

  static final class Time implements ITypeConverter<Instant> {
    @Override
    public Instant convert(String text) {
      try {
        return Instant.parse(text);
      } catch (DateTimeParseException e) {
        throw new TypeConversionException(
            "give a time with its zone, such as 2030-01-31T08:00:00Z");
      }
    }
  }

  @Override
  protected Exit run() throws IOException, InterruptedException {
    if (csv && printsJson()) {
      throw new IllegalArgumentException("give --csv or --json, not both");
    }
    if (follow && (cycle != null || until != null || at != null)) {
      throw new IllegalArgumentException(
          "--follow has no end, so takes no --cycle, --until or --at");
    }
    boolean ofAccount = name.contains("/");
    var query =
        new Statements.Query(
            ofAccount ? name : null,
            ofAccount ? null : name,
            cycle,
            since,
            until,
            null,
            Statements.MAX_LIMIT);
    var printer = new StatementPrinter(out(), ofAccount, csv, printsJson());
    boolean ended = at == null && until != null && awaitEnd(query);
    TxId version = at == null ? client().version(View.LINEARIZABLE) : at;
    // At one version, the pages need not catch up with a busy bank. The pin keeps it readable.
    try (Snapshot pinned = client().pin(version)) {
      query = printSpan(query, pinned, ended, printer);
    }
    if (follow) {
      follow(query, version, printer);
    }
    return Exit.OK;
  }

  /** Whether all payments from before the span's end are Committed. The node waits for them. */
  private boolean awaitEnd(Statements.Query span) throws IOException {
    var edge = new Statements.Query(span.account(), span.bank(), null, until, until, null, 1);
    try {
      return pageOf(client().query(Ledger.STATEMENT, edge, View.LINEARIZABLE)).provisional()
          == null;
    } catch (TidemarkException e) {
      if (e.code() != ErrorCode.TOO_OLD) {
        throw e;
      }
      return true;
    }
  }

  /**
   * Returns the query that goes on from the end. An account's entries wait for the last page, which
   * has the balance that they start from.
   *
   * @param ended whether the version is known to have the whole span
   */
  private Statements.Query printSpan(
      Statements.Query query, Snapshot pinned, boolean ended, StatementPrinter printer) {
    List<Entry> waiting = new ArrayList<>();
    Consumer<Entry> listed = query.account() == null ? printer::entry : waiting::add;
    Statements.Page page = pageOf(pinned.query(Ledger.STATEMENT, query));
    page.entries().forEach(listed);
    while (page.more()) {
      page = pageOf(pinned.query(Ledger.STATEMENT, query.at(page.next())));
      page.entries().forEach(listed);
    }
    // A span that has no entry yet may not have begun, and its opening balance may still change.
    if (!follow || since == null || !waiting.isEmpty()) {
      printer.opening(requireNonNull(page.opening()));
    }
    waiting.forEach(printer::entry);
    if (!follow) {
      printer.closing(requireNonNull(page.closing()));
    }
    if (!ended && page.provisional() != null) {
      remark("This statement is provisional: entries from before " + until + " may still come.");
    }
    return query.at(page.next());
  }

  private void follow(Statements.Query query, TxId version, StatementPrinter printer)
      throws IOException, InterruptedException {
    List<Entry> waiting = new ArrayList<>();
    while (!out().checkError()) {
      Answer answer = client().query(Ledger.STATEMENT, query, View.COMMITTED.after(version));
      Statements.Page page = pageOf(answer);
      version = answer.asOf();
      query = query.at(page.next());
      waiting.addAll(page.entries());
      if (!printer.hasOpened() && !waiting.isEmpty() && !page.more()) {
        printer.opening(requireNonNull(page.opening()));
      }
      if (printer.hasOpened()) {
        waiting.forEach(printer::entry);
        waiting.clear();
      }
      Thread.sleep(page.more() ? Duration.ZERO : POLL);
    }
  }

  private Statements.Page pageOf(Answer answer) {
    if (answer.declined()) {
      String reason = answer.json().asUtf8();
      throw reason.contains(Declines.NO_SUCH_CYCLE.reason())
          ? new TidemarkException(ErrorCode.NOT_FOUND, "no closed cycle is named " + cycle)
          : absent();
    }
    return answer.result(Statements.Page.class);
  }

  private TidemarkException absent() {
    return new TidemarkException(ErrorCode.NOT_FOUND, "there is no account or bank " + name);
  }
}
