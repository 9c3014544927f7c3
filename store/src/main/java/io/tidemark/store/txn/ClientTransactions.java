package io.tidemark.store.txn;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.ReadRule;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Catalog;
import io.tidemark.store.Rights;
import io.tidemark.store.RuleReader;
import io.tidemark.store.Snapshot;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.window.Span;
import io.tidemark.store.window.StoredKey;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Runs client transactions. The client's reads are repeated on a fresh snapshot and compared by
 * version, so it does not matter how old the client's own snapshot is, or whether it was undone.
 */
final class ClientTransactions {
  /** About the time after which a client near the leader can read the write that beat it. */
  private static final Duration CONFLICT_WAIT = Duration.ofMillis(2);

  private ClientTransactions() {}

  static TidemarkException conflict(byte[] key) {
    String message = Access.describe(key) + " has changed since it was read; read it again";
    return new TidemarkException(ErrorCode.CONFLICT, message, CONFLICT_WAIT, null);
  }

  static void run(Operation.Commit commit, Draft draft, Snapshot snapshot) {
    Principal caller = draft.caller();
    Catalog catalog = draft.catalog();
    commit.mutations().forEach(mutation -> requireWritable(catalog, caller, mutation));
    Set<StoredKey> keysRead = new HashSet<>();
    for (Operation.Read read : commit.reads()) {
      requireReadable(catalog, caller, read.table(), read.key(), snapshot);
      StoredKey key = catalog.stored(read.table()).key(read.key());
      Versioned now = draft.footprint().read(key);
      if (!Objects.equals(read.version(), now == null ? null : now.version())) {
        throw lost(draft, key);
      }
      keysRead.add(key);
    }
    for (Operation.Range range : commit.ranges()) {
      Span span = catalog.stored(range.table()).span(range.keys());
      requireReadable(catalog, caller, range.table(), range.keys().enclosingPrefix(), snapshot);
      try (Cursor rows = draft.footprint().dependOn(span)) {
        while (rows.next()) {
          draft.step();
          if (!keysRead.contains(new StoredKey(rows.key()))) {
            throw lost(draft, new StoredKey(rows.key()));
          }
        }
      }
    }
    mutate(commit.mutations(), draft);
  }

  static void mutate(List<Mutation> mutations, Draft draft) {
    for (Mutation mutation : mutations) {
      Table table = draft.catalog().table(mutation.table());
      switch (mutation) {
        case Mutation.Put put -> draft.put(table, put.key(), put.value());
        case Mutation.Delete delete -> draft.delete(table, delete.key());
        case Mutation.Add add -> draft.add(table, add.key(), add.delta(), add.bound());
      }
    }
  }

  private static TidemarkException lost(Draft draft, StoredKey key) {
    draft.noteLoss(key);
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
