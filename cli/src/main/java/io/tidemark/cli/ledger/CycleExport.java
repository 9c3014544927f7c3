package io.tidemark.cli.ledger;

import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.io.MoreFiles;
import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.KeyRange;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Table;
import io.tidemark.cli.ledger.AccountSums.Sum;
import io.tidemark.cli.user.WriterLock;
import io.tidemark.client.Answer;
import io.tidemark.client.Snapshot;
import io.tidemark.ledger.Credit;
import io.tidemark.ledger.Cycles;
import io.tidemark.ledger.Entry;
import io.tidemark.ledger.Keys;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.Queries;
import io.tidemark.ledger.Statements;
import io.tidemark.ledger.Tables;
import java.io.IOException;
import java.io.Writer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Writes a closed cycle's entries, and its accounts' balances, as CSV. Both come from statements,
 * so they need no old version: a closing balance is the present one, less all later entries.
 */
public final class CycleExport {
  private static final String ENTRIES = "entries.csv";
  private static final String BALANCES = "balances.csv";
  private static final String DRAFT = ".part";
  private static final String LOCK = "lock" + DRAFT;
  private static final String LINE_END = "\r\n";
  private static final int ACCOUNTS_IN_MEMORY = 500_000;

  /** The one form that databases and spreadsheets all take for a time. */
  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss.SSS", Locale.ROOT).withZone(ZoneOffset.UTC);

  /** What was written. {@code txid} closed the cycle. */
  public record Summary(String cycle, TxId txid, int banks, long entries, long accounts) {}

  private interface EntryWriter {
    void write(Entry entry) throws IOException;
  }

  private final Snapshot snapshot;
  private final String cycle;
  private final Path folder;
  private long entryCount;
  private long accountCount;

  /** The snapshot is any committed version since the close. */
  public CycleExport(Snapshot snapshot, String cycle, Path folder) {
    this.snapshot = snapshot;
    this.cycle = cycle;
    this.folder = folder;
  }

  /**
   * Writes one bank, or all if that is null. The files get their names only once both are whole.
   */
  public Summary write(@Nullable String bank) throws IOException {
    List<String> banks =
        bank != null
            ? List.of(bank)
            : snapshot
                .query(Ledger.BANKS, new Queries.All())
                .result(Queries.BankList.class)
                .banks();
    // One bank's part, as all the banks' may be too large for a result.
    var close = new Cycles.Query(cycle, banks.isEmpty() ? null : banks.getFirst());
    TxId closed =
        ask(Ledger.CYCLE, close, "no closed cycle is named " + cycle)
            .result(Cycles.Closed.class)
            .txid();
    var _ = leftovers(); // Before the lock's file is put into somebody else's folder.
    try (var _ = WriterLock.take(folder.resolve(LOCK), "another export is writing to " + folder)) {
      for (Path file : leftovers()) {
        Files.delete(file);
      }
      writeFiles(banks);
      Files.delete(folder.resolve(LOCK));
    }
    return new Summary(cycle, closed, banks.size(), entryCount, accountCount);
  }

  private void writeFiles(List<String> banks) throws IOException {
    try (Writer entries =
            open(
                ENTRIES,
                "cycle,bank,txid,term,seqno,time_utc,kind,account,counterparty,amount,currency,sender,request_id,reference,message");
        Writer balances = open(BALANCES, "cycle,bank,account,currency,opening,closing,entries")) {
      for (String each : banks) {
        write(each, entries, balances);
      }
    }
    for (String name : List.of(ENTRIES, BALANCES)) {
      try (var file = FileChannel.open(folder.resolve(name + DRAFT), WRITE)) {
        file.force(true);
      }
    }
    for (String name : List.of(ENTRIES, BALANCES)) {
      Files.move(folder.resolve(name + DRAFT), folder.resolve(name));
    }
  }

  private void write(String bank, Writer entries, Writer balances) throws IOException {
    try (var sums = new AccountSums(folder, ACCOUNTS_IN_MEMORY)) {
      Statements.Page last =
          read(
              new Statements.Query(null, bank, cycle, null, null, null, Statements.MAX_LIMIT),
              entry -> {
                print(bank, entry, entries);
                sums.add(new Sum(keyOf(entry), 1, entry.amount(), 0));
              });
      var _ =
          read(
              new Statements.Query(null, bank, null, null, null, null, Statements.MAX_LIMIT, cycle),
              later -> sums.add(new Sum(keyOf(later), 0, 0, -later.amount())));
      Map<String, Long> unexplained = new TreeMap<>(requireNonNull(last.closing()));
      Iterator<Sum> accounts =
          sums.with(
              List.of(
                  funds(Tables.AVAILABLE, bank, Bytes::asLong),
                  funds(Tables.HELD, bank, Bytes::asLong),
                  funds(Tables.CREDIT, bank, value -> -Credit.decode(value).credit())));
      while (accounts.hasNext()) {
        Sum account = accounts.next();
        unexplained.merge(
            Keys.currencyOf(Bytes.utf8(account.key())), -account.closing(), Long::sum);
        print(bank, account, balances);
      }
      if (unexplained.values().stream().anyMatch(rest -> rest != 0)) {
        throw new IOException(
            "the accounts of %s lack %s of its closing balance; run 'tidemark ledger audit --full'"
                .formatted(bank, unexplained));
      }
    }
  }

  /** Returns the last page. */
  private Statements.Page read(Statements.Query first, EntryWriter out) throws IOException {
    for (Statements.Query query = first; ; ) {
      var page =
          ask(Ledger.STATEMENT, query, "there is no bank " + first.bank())
              .result(Statements.Page.class);
      for (Entry entry : page.entries()) {
        out.write(entry);
      }
      if (!page.more()) {
        return page;
      }
      query = query.at(page.next());
    }
  }

  private Answer ask(String query, Object arguments, String ifDeclined) {
    Answer answer = snapshot.query(query, arguments);
    if (answer.declined()) {
      throw new TidemarkException(ErrorCode.NOT_FOUND, ifDeclined);
    }
    return answer;
  }

  private Iterator<Sum> funds(Table table, String bank, ToLongFunction<Bytes> amount) {
    return Iterators.transform(
        snapshot.scan(table.name(), KeyRange.prefix(Keys.bank(bank))).iterator(),
        row -> new Sum(row.key().asUtf8(), 0, 0, amount.applyAsLong(row.value())));
  }

  private static String keyOf(Entry entry) {
    return Keys.balance(entry.account(), entry.currency()).asUtf8();
  }

  private void print(String bank, Entry entry, Writer out) throws IOException {
    entryCount++;
    out.write(
        SpreadsheetText.row(
                2,
                SpreadsheetText.cell(cycle),
                SpreadsheetText.cell(bank),
                SpreadsheetText.cell(entry.txid().toString()),
                entry.txid().term(),
                entry.txid().seqno(),
                TIME.format(Instant.ofEpochMilli(entry.atMs())),
                entry.kind(),
                SpreadsheetText.cell(entry.account()),
                SpreadsheetText.cell(entry.counterparty()),
                entry.amount(),
                entry.currency(),
                SpreadsheetText.cell(entry.sender()),
                SpreadsheetText.cell(entry.requestId()),
                SpreadsheetText.cell(entry.reference()),
                SpreadsheetText.cell(entry.message()))
            + LINE_END);
  }

  /** An account with nothing to show is left out, as it may have been opened after the close. */
  private void print(String bank, Sum account, Writer out) throws IOException {
    if (account.entries() > 0 || account.closing() != 0) {
      accountCount++;
      Bytes key = Bytes.utf8(account.key());
      out.write(
          SpreadsheetText.row(
                  0,
                  SpreadsheetText.cell(cycle),
                  SpreadsheetText.cell(bank),
                  SpreadsheetText.cell(Keys.accountOf(key)),
                  Keys.currencyOf(key),
                  account.closing() - account.change(),
                  account.closing(),
                  account.entries())
              + LINE_END);
    }
  }

  /** What another run has left, which may still be at work. Throws if the folder has more. */
  private List<Path> leftovers() throws IOException {
    if (Files.isRegularFile(folder)) {
      throw new IllegalArgumentException(folder + " is a file; name a new or empty folder");
    }
    List<Path> found =
        MoreFiles.listFiles(Files.createDirectories(folder)).stream()
            .filter(file -> !file.endsWith(LOCK))
            .toList();
    String leftover =
        "(%s|%s)\\%s|[0-9]+\\%s".formatted(ENTRIES, BALANCES, DRAFT, AccountSums.SUFFIX);
    if (!found.stream().allMatch(file -> file.getFileName().toString().matches(leftover))) {
      throw new IllegalArgumentException(folder + " holds other files; name a new or empty folder");
    }
    return found;
  }

  /** Without the byte order mark, a spreadsheet would not read UTF-8. */
  private Writer open(String name, String header) throws IOException {
    Writer out = Files.newBufferedWriter(folder.resolve(name + DRAFT));
    out.write('\uFEFF' + header + LINE_END);
    return out;
  }
}
