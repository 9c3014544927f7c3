package io.tidemark.store.txn.execute;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Catalog;
import io.tidemark.store.StoredTable;
import io.tidemark.store.rights.Rights;
import io.tidemark.store.rights.RuleReader;
import io.tidemark.store.txn.time.ReadTimer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * What one run may write, and which code may answer its caller. An instance holds the rights of a
 * client. That is told its result while it is Pending, so no right that may be undone counts.
 */
final class RunRights extends Rights {
  private final TransactionContext context;

  RunRights(TransactionContext context) {
    this.context = context;
  }

  /** Refuses a put, a delete or an add that the running procedure may not make in this table. */
  static StoredTable requireWritable(TransactionContext context, StoredTable stored) {
    if (stored.table().layout() == Table.Layout.RECORD) {
      throw TidemarkException.badRequest(
          "record table " + stored.table().name() + " takes only appends");
    }
    stored.requireWritesAvailable();
    return requireOwn(context, stored);
  }

  /** Refuses any write by a query, and any to a table of another application. */
  static StoredTable requireOwn(TransactionContext context, StoredTable stored) {
    if (context.onlyReads()) {
      throw new TidemarkException(
          ErrorCode.PROCEDURE_FAILED,
          RunFailures.nameOf(context.request()) + " is a query, and may only read");
    }
    String table = stored.table().name();
    String writer = context.runningProcedure();
    if (writer != null && !context.catalog().mayWrite(context.runningApplication(), table)) {
      throw TidemarkException.forbidden(
          "procedure %s may not write table %s".formatted(writer, table));
    }
    return stored;
  }

  /** A procedure's code decides what it shows, so code that may yet be undone answers no member. */
  static void requireCommittedCode(TransactionContext context, String procedure) {
    if (isOnlyPending(context, committed -> context.catalog().hasSameCode(procedure, committed))) {
      throw TidemarkException.unavailable(
          "a new version of procedure %s is being activated; try again".formatted(procedure));
    }
  }

  /** The table may be another application's, whose extractor decides what the index shows. */
  static void requireCommittedCode(TransactionContext context, Table table, Index index) {
    if (isOnlyPending(
        context, committed -> context.catalog().hasSameCodeForTable(table.name(), committed))) {
      throw TidemarkException.unavailable(
          "a new version of index %s is being activated; try again".formatted(index.name()));
    }
  }

  private static boolean isOnlyPending(
      TransactionContext context, Predicate<Catalog> hasTheRunsCode) {
    return !context.caller().readsEverything()
        && context.rights() instanceof Rights ofClient
        && !ofClient.hasCommittedCode(hasTheRunsCode);
  }

  @Override
  public boolean hasCommittedCode(Predicate<Catalog> hasTheRunsCode) {
    return !context.snapshot().mayHavePendingSettings()
        || hasTheRunsCode.test(
            context.reads().time(() -> context.catalogs().at(context.snapshot().committedPart())));
  }

  @Override
  protected <T> T agreed(Function<Reader, T> lookUp) {
    T found = lookUp.apply(context);
    try {
      ReadTimer reads = context.reads();
      var head = new RuleReader(context.catalogs(), context.snapshot());
      T committed = reads.time(() -> lookUp.apply(head.committed()));
      // Without a prediction, only the run's own writes set what it found apart from the head.
      if (!found.equals(committed)
          && (context.hasForecast() || !committed.equals(reads.time(() -> lookUp.apply(head))))) {
        throw beingChanged(context.caller());
      }
      return found;
    } catch (RuntimeException e) {
      throw context.failed(e);
    }
  }
}
