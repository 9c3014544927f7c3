package io.tidemark.cli.ledger;

import com.google.common.collect.Iterators;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.Table;
import io.tidemark.client.Snapshot;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.View;
import io.tidemark.ledger.Cycles;
import io.tidemark.ledger.Edges;
import io.tidemark.ledger.Entry;
import io.tidemark.ledger.Keys;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.Queries;
import io.tidemark.ledger.RecordOwner;
import io.tidemark.ledger.Statements;
import io.tidemark.ledger.Tables;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import me.tongfei.progressbar.ProgressBar;
import org.jspecify.annotations.Nullable;

/** Lists the start of a statement that reaches into the archive, in one pass over the log. */
final class ArchivedStatement {
  private record Owned(RecordOwner owner, Row row) {}

  private record Appended(Table table, Row row) {}

  private final TidemarkClient client;
  private final Snapshot snapshot;
  private final String bank;
  private final Instant since;
  private final Consumer<Entry> listed;
  private final @Nullable TxId after;
  private final Statements.Archived statement;

  /** The feed has a transaction's rows in no particular order, so they wait for its last. */
  private final List<Appended> ofTransaction = new ArrayList<>();

  ArchivedStatement(
      TidemarkClient client, Snapshot snapshot, Statements.Query query, Consumer<Entry> listed) {
    this.client = client;
    this.snapshot = snapshot;
    this.listed = listed;
    bank = query.owner();
    since = Objects.requireNonNullElse(query.since(), Instant.EPOCH);
    Cycles.Closed cycle =
        query.cycle() == null
            ? null
            : ask(Ledger.CYCLE, new Cycles.Query(query.cycle(), bank), Cycles.Closed.class);
    after = cycle == null ? null : cycle.previousTxid();
    statement = new Statements.Archived(query, cycle, edges(query));
  }

  /** Returns the query for the entries that the nodes still have. */
  Statements.Query read(LongFunction<ProgressBar> progress) throws InterruptedException {
    TxId through =
        snapshot
            .scanUnarchived(Tables.FUNDINGS.name(), KeyRange.prefix(Keys.bank(bank)))
            .archivedThrough();
    TxId from = after == null ? TxId.ZERO : after;
    if (after == null) {
      firstFormatRows().forEachRemaining(old -> add(old.owner.table(), old.row));
    }
    ProgressBar bar = progress.apply(through.seqno());
    var _ = RetiredRows.read(client, Entry.TABLES, from, through, since, bar, this::gather);
    endTransaction();
    return statement.rest(from.seqno() > through.seqno() ? from : through);
  }

  private Edges.From edges(Statements.Query query) {
    return query.since() == null && query.until() == null
        ? new Edges.From(0, 0)
        : ask(Ledger.EDGES, new Edges.Query(query.since(), query.until()), Edges.From.class);
  }

  private Iterator<Owned> firstFormatRows() {
    List<String> banks = ask(Ledger.BANKS, new Queries.All(), Queries.BankList.class).banks();
    List<Iterator<Owned>> scans = new ArrayList<>();
    for (RecordOwner owner : RecordOwner.allOf(bank, banks)) {
      var rows = snapshot.scanUnarchived(owner.table().name(), owner.firstFormatRows());
      scans.add(Iterators.transform(rows.iterator(), row -> new Owned(owner, row)));
    }
    return Iterators.mergeSorted(
        scans,
        Comparator.comparing((Owned old) -> old.owner.suffixOf(old.row))
            .thenComparing(Owned::owner));
  }

  private void gather(Table table, Row row) {
    if (!ofTransaction.isEmpty() && !ofTransaction.getFirst().row.version().equals(row.version())) {
      endTransaction();
    }
    ofTransaction.add(new Appended(table, row));
  }

  private void endTransaction() {
    ofTransaction.sort(Comparator.comparingInt(each -> RecordKey.number(each.row.key())));
    ofTransaction.forEach(each -> add(each.table, each.row));
    ofTransaction.clear();
  }

  private void add(Table table, Row row) {
    statement.add(table, row).forEach(listed);
  }

  private <T> T ask(String query, Object arguments, Class<T> result) {
    return client.query(query, arguments, View.at(snapshot.version())).result(result);
  }
}
