package io.tidemark.replica.answer;

import com.google.common.collect.DiscreteDomain;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Order;
import io.tidemark.api.Principal;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.ReadRule;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Catalog;
import io.tidemark.store.Catalogs;
import io.tidemark.store.Snapshot;
import io.tidemark.store.rights.KeyCheck;
import io.tidemark.store.rights.Rights;
import io.tidemark.store.rights.RuleReader;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What one caller may read, for one request. Rights are never older than the data: rules, grants
 * and revocations are read at the watermark, and data beyond it is shown only if its own version
 * allows that too. Nor is that watermark old, unless the caller {@linkplain
 * CertifiedCaller#readsInAnOutage reads in an outage}. A refusal depends on the key alone, so it
 * tells nothing about the data.
 */
public final class ReadRights implements Reader, AutoCloseable {
  private final Principal caller;
  private final ReadSources sources;
  private final TxId watermark;

  /** Null if the rights are for any committed data. */
  private @Nullable Snapshot data;

  /** The data, if it is not committed yet. */
  private @Nullable Snapshot uncommitted;

  private @Nullable Snapshot committed;
  private @Nullable Catalogs catalog;

  private ReadRights(CertifiedCaller caller, ReadSources sources) {
    requireRecent(caller, sources);
    this.caller = caller.principal();
    this.sources = sources;
    this.watermark = sources.replica().replicaStatus().committed();
  }

  /** Throws if the node has been out of date for so long that it must not trust this caller. */
  static void requireRecent(CertifiedCaller caller, ReadSources sources) {
    try {
      sources.replica().requireRecentRights(caller.principal().role());
    } catch (TidemarkException outOfDate) {
      if (!caller.readsInAnOutage()) {
        throw outOfDate;
      }
    }
  }

  /** For any data that is committed by now. Throws if the caller is revoked. */
  public static ReadRights toCommitted(CertifiedCaller caller, ReadSources sources) {
    var access = new ReadRights(caller, sources);
    try {
      sources.revocations().check(caller, access.watermark, access::committed, access.watermark);
      return access;
    } catch (RuntimeException e) {
      access.close();
      throw e;
    }
  }

  /** For the data in a snapshot, which must outlive this. Throws if the caller is revoked. */
  public static ReadRights to(Snapshot data, CertifiedCaller caller, ReadSources sources) {
    var access = new ReadRights(caller, sources);
    sources.revocations().check(caller, data.version(), () -> data, access.watermark);
    access.data = data;
    access.uncommitted = data.version().seqno() > access.watermark.seqno() ? data : null;
    return access;
  }

  /** The tables at the watermark. A drop or an activation beyond it may yet be undone. */
  public Catalogs catalog() {
    if (catalog == null) {
      catalog = sources.catalog().asOf(watermark, this::committed);
    }
    return catalog;
  }

  /** The table as the data has it stored, with the rule that decides who may read it. */
  public Table table(String name, Snapshot data) {
    Table table = catalog().table(name, data);
    Catalog pending = pendingCatalog();
    if (pending == null) {
      return table;
    }
    Table next = pending.table(name);
    return next.readableBy(both(table.readRule(), next.readRule()));
  }

  /** Likewise for an index. One whose extractor is only Pending shows a member nothing. */
  public Index index(String table, String name) {
    Catalog pending = pendingCatalog();
    if (pending == null) {
      Table then = data == null ? catalog().table(table) : catalog().table(table, data);
      return then.indexes().stream()
          .filter(index -> index.name().equals(name))
          .findAny()
          .orElseGet(() -> catalog().index(table, name));
    }
    Index next = pending.index(table, name);
    ReadRule ofNext =
        pending.hasSameCodeForTable(table, catalog().latest())
            ? next.readRule()
            : (_, _, _) -> false;
    ReadRule rule =
        catalog().table(table).indexes().stream()
            .filter(index -> index.name().equals(name))
            .map(index -> both(index.readRule(), ofNext))
            .findAny()
            .orElse(both((_, _, _) -> true, (_, _, _) -> false));
    return new Index(name, next.extractor(), rule);
  }

  /** The data's catalog, if that is later than the watermark's. */
  private @Nullable Catalog pendingCatalog() {
    Catalog ofData = uncommitted == null ? null : catalog().at(uncommitted);
    return Objects.equals(ofData, catalog().latest()) ? null : ofData;
  }

  private static ReadRule both(ReadRule committed, ReadRule pending) {
    return (who, key, state) -> {
      boolean allowed = committed.allows(who, key, state);
      if (allowed && !pending.allows(who, key, state)) {
        throw Rights.beingChanged(who);
      }
      return allowed;
    };
  }

  public boolean allows(ReadRule rule, Bytes key) {
    return caller.readsEverything() || rule.allows(caller, key, this);
  }

  /** The check for a query at this version, or null if the rules have not changed since. */
  public @Nullable KeyCheck hiddenSince(Snapshot version) {
    if (caller.readsEverything() || version.version().seqno() >= watermark.seqno()) {
      return null;
    }
    Catalog then = catalog().at(version);
    return then.equals(catalog().latest()) ? null : new FormerRules(this, then, version);
  }

  public void requireKey(Table table, Bytes key) {
    require(table.readRule(), key, "key", table.name());
  }

  /** The sequence numbers at which a key's changes are not hidden by a rule of their own time. */
  public RangeSet<Long> shownSeqnos(Table table, Bytes key) {
    Catalog latest = catalog().latest();
    return TreeRangeSet.create(
        latest.eras(table.name()).stream()
            .filter(era -> allows(era.rulesOf(latest.table(table.name())).readRule(), key))
            .map(era -> era.seqnos().canonical(DiscreteDomain.longs()))
            .toList());
  }

  public void requireRange(Table table, KeyRange range) {
    require(table.readRule(), range.enclosingPrefix(), "every key under", table.name());
  }

  public void requireIndexKeys(Index index, KeyRange indexKeys) {
    boolean isOneKey = indexKeys.equals(KeyRange.only(indexKeys.from()));
    String what = isOneKey ? "index key" : "every index key under";
    require(index.readRule(), indexKeys.enclosingPrefix(), what, index.name());
  }

  /** Whether the rule allows the key at the watermark, and in the data too if that is newer. */
  public boolean shows(ReadRule rule, Bytes key) {
    return allows(rule, key) && allowsInData(rule, key);
  }

  private void require(ReadRule rule, Bytes key, String what, String where) {
    if (!allows(rule, key)) {
      Bytes own = Bytes.utf8(caller.name() + "/");
      String hint = own.startsWith(key) && allows(rule, own) ? "; try the prefix " + own : "";
      throw TidemarkException.forbidden(
          "%s may not read %s %s in %s%s".formatted(caller.name(), what, key, where, hint));
    }
    if (!allowsInData(rule, key)) {
      throw Rights.beingChanged(caller);
    }
  }

  public TxId watermark() {
    return watermark;
  }

  /** The rights at the watermark, for a query. Throws if its data is newer, and has others. */
  public Reader agreed() {
    return new Rights() {
      @Override
      public boolean hasCommittedCode(Predicate<Catalog> hasTheRunsCode) {
        return uncommitted == null || hasTheRunsCode.test(catalog().latest());
      }

      @Override
      protected <T> T agreed(Function<Reader, T> lookUp) {
        T found = lookUp.apply(ReadRights.this);
        if (uncommitted != null
            && !found.equals(lookUp.apply(ReadRights.this.rights(uncommitted)))) {
          throw beingChanged(caller);
        }
        return found;
      }
    };
  }

  private boolean allowsInData(ReadRule rule, Bytes key) {
    // If no rule has looked at the state, no version of it can give another answer.
    return caller.readsEverything()
        || committed == null
        || uncommitted == null
        || rule.allows(caller, key, rights(uncommitted));
  }

  @Override
  public @Nullable Bytes get(Table table, Bytes key) {
    return rights(committed()).get(table, key);
  }

  @Override
  public List<Row> scan(Table table, KeyRange range, Order order, int limit) {
    return rights(committed()).scan(table, range, order, limit);
  }

  @Override
  public List<Row> scanIndex(
      Table table, Index index, KeyRange indexKeys, Order order, @Nullable Row after, int limit) {
    return rights(committed()).scanIndex(table, index, indexKeys, order, after, limit);
  }

  private Reader rights(Snapshot state) {
    return new RuleReader(sources.catalog(), state);
  }

  /**
   * Opened on demand, because most rules look at the key only. The store's own committed snapshot
   * would not do, as it waits for this node's disk.
   */
  public Snapshot committed() {
    if (committed == null) {
      committed = sources.store().snapshotAt(watermark);
    }
    return committed;
  }

  @Override
  public void close() {
    if (committed != null) {
      committed.close();
    }
  }
}
