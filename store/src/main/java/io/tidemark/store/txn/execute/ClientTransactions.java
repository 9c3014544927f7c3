package io.tidemark.store.txn.execute;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Order;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.ReadRule;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Catalog;
import io.tidemark.store.Retirement;
import io.tidemark.store.Snapshot;
import io.tidemark.store.StoredReader;
import io.tidemark.store.StoredTable;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.rights.Rights;
import io.tidemark.store.rights.RuleReader;
import io.tidemark.store.txn.Mutation;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.audit.Act;
import io.tidemark.store.txn.flat.KeyAccess;
import io.tidemark.store.window.Span;
import io.tidemark.store.window.StoredKey;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Runs client transactions. The client's reads are repeated on a fresh snapshot and compared by
 * version, so it does not matter how old the client's own snapshot is, or whether it was undone.
 */
public final class ClientTransactions {
  /** About the time after which a client near the leader can read the write that beat it. */
  private static final Duration CONFLICT_WAIT = Duration.ofMillis(2);

  /**
   * Makes the run depend on all of each range. It does not depend on the horizon, which is the only
   * key that is read through this: a row that retires meanwhile has not changed.
   */
  private record WholeRanges(Snapshot snapshot, ReadWriteSet run) implements StoredReader {
    @Override
    public @Nullable Versioned read(StoredKey key) {
      return snapshot.read(key);
    }

    @Override
    public Cursor cursor(Span span, Order order) {
      return run.dependOnAll(span, span, order);
    }

    @Override
    public Cursor frozenCursor(Span span, Order order) {
      return run.dependOnAll(span, Span.of(span.space()), order);
    }
  }

  private ClientTransactions() {}

  public static TidemarkException conflict(byte[] key) {
    String message = KeyAccess.describe(key) + " has changed since it was read; read it again";
    return new TidemarkException(ErrorCode.CONFLICT, message, CONFLICT_WAIT, null);
  }

  static void run(Operation.Commit commit, TransactionContext context, Snapshot snapshot) {
    Principal caller = context.caller();
    Catalog catalog = context.catalog();
    commit.mutations().forEach(mutation -> requireWritable(catalog, caller, mutation));
    var state = new WholeRanges(snapshot, context.readWriteSet());
    Set<StoredKey> keysRead = new HashSet<>();
    for (Operation.Read read : commit.reads()) {
      requireReadable(catalog, caller, read.table(), read.key(), snapshot);
      StoredTable table = catalog.stored(read.table());
      Retirement.requireKept(state, table.table(), read.key());
      Versioned now =
          table.read(
              key -> {
                keysRead.add(key);
                return context.readWriteSet().read(key);
              },
              read.key());
      if (!Objects.equals(read.version(), now == null ? null : now.version())) {
        throw lost(context, table.key(read.key()));
      }
    }
    for (Operation.Range range : commit.ranges()) {
      StoredTable table = catalog.stored(range.table());
      requireReadable(catalog, caller, range.table(), range.keys().enclosingPrefix(), snapshot);
      try (Cursor rows = table.cursor(state, range.keys())) {
        while (rows.next()) {
          context.time().step();
          if (!keysRead.contains(new StoredKey(rows.key()))) {
            throw lost(context, new StoredKey(rows.key()));
          }
        }
      }
    }
    mutate(commit.mutations(), context);
  }

  /** Several nodes may write the row of one act, and the first one's stays. */
  static void run(Operation.ServerWrite write, TransactionContext context) {
    mutate(
        write.mutations().stream().filter(row -> !isRecordedAct(row, context)).toList(), context);
  }

  private static boolean isRecordedAct(Mutation row, TransactionContext context) {
    return row.table().equals(Act.TABLE.name()) && context.get(Act.TABLE, row.key()) != null;
  }

  private static void mutate(List<Mutation> mutations, TransactionContext context) {
    for (Mutation mutation : mutations) {
      Table table = context.catalog().table(mutation.table());
      switch (mutation) {
        case Mutation.Put put -> context.put(table, put.key(), put.value());
        case Mutation.Delete delete -> context.delete(table, delete.key());
        case Mutation.AppendDated row -> context.appendDated(table, row.key(), row.value(), 0);
        case Mutation.Add add -> context.add(table, add.key(), add.delta(), add.bound());
      }
    }
  }

  private static TidemarkException lost(TransactionContext context, StoredKey key) {
    context.noteLoss(key);
    return conflict(key.bytes());
  }

  private static void requireWritable(Catalog catalog, Principal caller, Mutation mutation) {
    if (catalog.isReserved(mutation.table())) {
      throw TidemarkException.forbidden(
          "table %s belongs to an application or to the server, and takes no raw writes"
              .formatted(Bytes.utf8(mutation.table())));
    }
    if (caller.role() != Role.ADMIN && !caller.owns(mutation.key())) {
      throw TidemarkException.forbidden(
          "%s may not write key %s: a member writes the keys that start with its name and a slash"
              .formatted(caller.name(), mutation.key()));
    }
  }

  /** A read set must be readable, or a conflict would tell of keys that are not the caller's. */
  private static void requireReadable(
      Catalog catalog, Principal caller, String table, Bytes key, Snapshot snapshot) {
    if (caller.readsEverything()) {
      return;
    }
    ReadRule rule = catalog.table(table).readRule();
    var rights = new RuleReader(catalog, snapshot);
    if (!rule.allows(caller, key, rights)) {
      throw TidemarkException.forbidden(
          "%s may not read %s of table %s".formatted(caller.name(), key, table));
    }
    if (!rule.allows(caller, key, rights.committed())) {
      throw Rights.beingChanged(caller);
    }
  }
}
