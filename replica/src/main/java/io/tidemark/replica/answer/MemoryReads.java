package io.tidemark.replica.answer;

import io.tidemark.api.Bytes;
import io.tidemark.api.Principal;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.OwnerRule;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Catalog;
import io.tidemark.store.Snapshot;
import io.tidemark.store.StoredTable;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.NotInMemory;
import io.tidemark.store.txn.audit.Act;
import io.tidemark.store.window.StoredKey;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.GetRequest;
import io.tidemark.wire.v1.KeyName;
import io.tidemark.wire.v1.View;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of a small get where that takes no disk and no application's code, so that an
 * event loop may do it and save two wake-ups. It never refuses: whatever is in doubt is left to a
 * reader thread, which goes by {@link ReadRights}.
 */
public final class MemoryReads {
  private static final int MOST_KEYS = 24;
  private static final int MOST_BYTES = 8 << 10;

  private MemoryReads() {}

  /** Whether the get is small, and of a version that this node may have without asking. */
  public static boolean isWorthTrying(GetRequest request) {
    return request.getKeysCount() <= MOST_KEYS
        && !request.getOptions().hasAt()
        && request.getOptions().getView() != View.VIEW_LINEARIZABLE;
  }

  /**
   * A row or null for each key; or null if a reader thread has to answer.
   *
   * @param data the current or the committed version
   */
  public static @Nullable List<@Nullable Row> rows(
      Snapshot data, List<KeyName> keys, CertifiedCaller caller, ReadSources sources) {
    try {
      Catalog catalog = committedCatalog(data, caller, sources);
      return catalog == null ? null : rows(data.inMemory(), keys, caller.principal(), catalog);
    } catch (TidemarkException | NotInMemory _) {
      return null;
    }
  }

  private static @Nullable List<@Nullable Row> rows(
      Snapshot memory, List<KeyName> keys, Principal caller, Catalog catalog) {
    List<Bytes> named = new ArrayList<>(keys.size());
    List<StoredKey> stored = new ArrayList<>(keys.size());
    for (KeyName name : keys) {
      StoredTable known = catalog.stored(name.getTable());
      Table table = known.table();
      Bytes key = Wire.shared(name.getKey());
      // A record's rows may have retired to the archive, and the audit trail points to them.
      if (table.layout() == Table.Layout.RECORD
          || table.name().equals(Act.TABLE.name())
          || !isAllowedUnasked(caller, table, key)) {
        return null;
      }
      named.add(key);
      stored.add(known.key(key));
    }
    if (stored.size() > 1) {
      memory.prefetch(stored);
    }
    List<@Nullable Row> rows = new ArrayList<>(keys.size());
    long bytes = 0;
    for (int i = 0; i < stored.size(); i++) {
      Versioned found = memory.read(stored.get(i));
      bytes += found == null ? 0 : found.value().length;
      if (bytes > MOST_BYTES) {
        return null;
      }
      rows.add(found == null ? null : new Row(named.get(i), found.bytes(), found.version()));
    }
    return rows;
  }

  /**
   * The tables, if the caller is not revoked, and neither a revocation nor a change of tables can
   * lie between the watermark and the data. Both are settings.
   */
  private static @Nullable Catalog committedCatalog(
      Snapshot data, CertifiedCaller caller, ReadSources sources) {
    ReadRights.requireRecent(caller, sources);
    long settled = Math.min(sources.revocations().throughSeqno(), data.version().seqno());
    return data.settingsSince() > settled
            || sources.revocations().isRevoked(caller.principal(), caller.serial())
        ? null
        : sources.catalog().latestIfKnownBy(settled);
  }

  private static boolean isAllowedUnasked(Principal caller, Table table, Bytes key) {
    return caller.readsEverything()
        || (table.readRule() instanceof OwnerRule rule
            && (caller.owns(key) || rule.allowsAll(caller)));
  }
}
