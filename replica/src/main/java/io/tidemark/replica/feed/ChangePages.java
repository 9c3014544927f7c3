package io.tidemark.replica.feed;

import com.google.common.collect.Range;
import com.google.protobuf.UnsafeByteOperations;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Principal;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Table;
import io.tidemark.replica.answer.ReadRights;
import io.tidemark.replica.answer.WriteReplies;
import io.tidemark.replica.tail.DecodedSpan;
import io.tidemark.replica.tail.FeedPosition;
import io.tidemark.replica.tail.LoggedRow;
import io.tidemark.replica.tail.LoggedTransaction;
import io.tidemark.replica.tail.Selection;
import io.tidemark.replica.tail.Viewer;
import io.tidemark.store.Catalog;
import io.tidemark.store.TablePast;
import io.tidemark.store.app.TableDrop;
import io.tidemark.store.data.Envelope;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Result;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Change;
import io.tidemark.wire.v1.FeedPage;
import io.tidemark.wire.v1.FeedTransaction;
import io.tidemark.wire.v1.Status;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The pages of a plain feed: transactions, with the changes that one reader may see.
 *
 * <p>Whoever may read one of a transaction's changes also learns its time and procedure. Its
 * caller, request ID and outcome are shown to that caller and to those who read everything. They
 * also see transactions that changed nothing, such as declines, unless they follow certain tables.
 */
final class ChangePages implements FeedPages<FeedPage> {
  private final Principal reader;
  private final Selection selection;
  private FeedPage.Builder page = FeedPage.newBuilder();
  private long bytes;

  /** No tables means all of them. */
  ChangePages(Principal reader, Set<String> tables) {
    this.reader = reader;
    this.selection = Selection.transactionsOf(tables);
  }

  @Override
  public void requireKnown(ReadRights access) {
    selection.tables().forEach(table -> requireKnown(table, access));
  }

  /**
   * A plain table may be followed before its first write, so only a name that an application's
   * prefix claims can be known to be a mistake. A table that a version has left out is none.
   */
  private static void requireKnown(String table, ReadRights access) {
    String prefix = table.substring(0, table.indexOf('.') + 1);
    List<String> siblings =
        access.catalog().tables().stream()
            .map(Table::name)
            .filter(name -> !prefix.isEmpty() && name.startsWith(prefix))
            .toList();
    if (!siblings.isEmpty()
        && !siblings.contains(table)
        && !access.catalog().latest().isRetired(table)
        && access.scan(access.catalog().table(table), KeyRange.ALL, 1).isEmpty()) {
      throw new TidemarkException(
          ErrorCode.NOT_FOUND,
          "there is no table %s; those declared under %s are %s"
              .formatted(table, prefix, String.join(", ", siblings)));
    }
  }

  @Override
  public Selection selection(ReadRights access, FeedPosition after) {
    return selection;
  }

  @Override
  public FeedPosition add(
      DecodedSpan span, FeedPosition after, Viewer.Sight sight, ReadRights access, long pageBytes) {
    List<LoggedRow> rows = new ArrayList<>();
    List<LoggedRow> leftOut = new ArrayList<>();
    for (String table : span.tablesAfter(after)) {
      if (selection.has(table)) {
        rows.addAll(
            rowsOf(
                table,
                span,
                sight,
                access,
                each -> each.firstRow(span, after, sight).ifPresent(leftOut::add)));
      }
    }
    Optional<LoggedRow> barrier = leftOut.stream().min(LoggedRow.LOG_ORDER);
    rows.removeIf(row -> !row.follows(after));
    rows.sort(LoggedRow.LOG_ORDER);

    List<LoggedTransaction> shown =
        new ArrayList<>(selection.allTables() ? span.callsShownTo(reader) : List.of());
    rows.forEach(row -> shown.add(row.transaction()));
    barrier.ifPresent(row -> shown.removeIf(each -> each.id().seqno() >= row.seqno()));
    shown.sort(Comparator.comparingLong(transaction -> transaction.id().seqno()));

    long addedSeqno = after.passedSeqno();
    int next = 0;
    for (LoggedTransaction transaction : shown) {
      if (transaction.id().seqno() > addedSeqno) {
        addedSeqno = transaction.id().seqno();
        FeedTransaction.Builder described = describe(transaction);
        for (; next < rows.size() && rows.get(next).seqno() == addedSeqno; next++) {
          described.addChanges(change(rows.get(next)));
        }
        FeedTransaction built = described.build();
        page.addTransactions(built);
        bytes += built.getSerializedSize();
        if (bytes >= pageBytes) {
          return FeedPosition.after(transaction.id());
        }
      }
    }
    if (barrier.isEmpty()) {
      return after.orAfter(span.through());
    }
    if (bytes == 0) {
      throw refusalOf(barrier.get());
    }
    return shown.isEmpty() ? after : after.orAfter(shown.getLast().id());
  }

  private TidemarkException refusalOf(LoggedRow row) {
    return TidemarkException.forbidden(
        ("%s may not read the next rows of table %s, as their application no longer declares it."
                + " Go on from the same place once it does, or with a list of tables that lacks it, or after %s")
            .formatted(reader.name(), row.table(), row.transaction().id()));
  }

  @Override
  public long bytes() {
    return bytes;
  }

  @Override
  public FeedPage finish(FeedPosition through) {
    FeedPage built = page.setThrough(Wire.version(through.id())).build();
    page = FeedPage.newBuilder();
    bytes = 0;
    return built;
  }

  @Override
  public FeedPage empty(FeedPosition at) {
    return FeedPage.newBuilder().setThrough(Wire.version(at.id())).build();
  }

  private FeedTransaction.Builder describe(LoggedTransaction transaction) {
    var described = FeedTransaction.newBuilder().setTxid(Wire.version(transaction.id()));
    LoggedTransaction.Call call = transaction.call();
    if (call == null) {
      return described;
    }
    Envelope envelope = call.envelope();
    described.setTimeMs(transaction.millis());
    if (!envelope.procedure().isEmpty()) {
      described.setProcedure(envelope.procedure());
    }
    if (reader.readsEverything() || reader.equals(envelope.caller())) {
      described.setCaller(envelope.caller().name());
      described.setRole(envelope.caller().role().name().toLowerCase(Locale.ROOT));
      Optional.ofNullable(envelope.requestId()).map(Wire::bytes).ifPresent(described::setRequestId);
      var outcome =
          new Outcome.Applied(transaction.id(), Result.of(call.verdict(), call.body()), false);
      described.setOutcome(
          WriteReplies.describe(outcome, envelope.caller())
              .clearTxid()
              .setStatus(Status.STATUS_COMMITTED));
    }
    return described;
  }

  /**
   * Each row goes by the rule of whoever had the table when it was written. A feed cannot come back
   * to what it leaves out. So a plain table keeps its rule in a drop.
   */
  private List<LoggedRow> rowsOf(
      String table,
      DecodedSpan span,
      Viewer.Sight sight,
      ReadRights access,
      Consumer<LeftOut> leftOut) {
    Catalog catalog = access.catalog().latest();
    Table declared = catalog.table(table);
    boolean isClosed = !reader.readsEverything() && catalog.isRetired(table);
    if (isClosed && TableDrop.closesPlain(table, access.committed())) {
      return sight.rows(span, Table.of(table, Table.Layout.LARGE), Range.all());
    }
    List<LoggedRow> rows = new ArrayList<>();
    for (TablePast.Era era : catalog.eras(table)) {
      boolean hasNoRule =
          switch (era.holder()) {
            case NONE -> false;
            case SAME -> isClosed;
            case OTHER, UNKNOWN -> !reader.readsEverything();
          };
      if (hasNoRule) {
        leftOut.accept(leftOutOf(table, era, catalog.past()));
      }
      rows.addAll(sight.rows(span, era.rulesOf(declared), era.seqnos()));
    }
    return rows;
  }

  /** Whoever names a table is told of any row. Others are told of those that were once theirs. */
  private LeftOut leftOutOf(String table, TablePast.Era era, TablePast past) {
    TablePast.Former former = past.lastToLeave(table);
    return selection.allTables() && former != null && era.seqnos().contains(former.throughSeqno())
        ? new LeftOut(
            table,
            era.seqnos().intersection(Range.atMost(former.throughSeqno())),
            () -> past.withItsTables(former))
        : new LeftOut(table, era.seqnos(), Optional::empty);
  }

  private static Change.Builder change(LoggedRow row) {
    Change.Builder change = Change.newBuilder().setTable(row.table()).setKey(Wire.bytes(row.key()));
    return row.isDeleted()
        ? change.setDeleted(true)
        : change.setValue(UnsafeByteOperations.unsafeWrap(row.value()));
  }
}
