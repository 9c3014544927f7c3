package io.tidemark.replica.answer;

import com.google.common.collect.Sets;
import io.tidemark.api.Bytes;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Table;
import io.tidemark.replica.lead.MemberNames;
import io.tidemark.store.Catalog;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.rights.Rights;
import io.tidemark.store.txn.Mutation;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The committed rows of {@code sys.revoked}, in memory, and those that a recovery has lost. The
 * {@link LossNotes} are kept with them. Any thread may ask.
 */
public final class Revocations {
  public static final String TABLE = "sys.revoked";

  /** A row's key is a serial number in hexadecimal, or this and a name. */
  public static final String NAME_PREFIX = MemberNames.REVOKED_PREFIX;

  /** In place of the revoker's name, it says that a restore has made the revocation. */
  public static final String BY_RESTORE = "init";

  public static final String UNCONFIRMED =
      "a recovery may have lost revocations, so only administrators are served until one runs"
          + " 'tidemark cert confirm-revocations'";

  /** About 2 MiB of a greeting. */
  private static final int MOST_REVOKED_SERIALS = 50_000;

  private final Store store;
  private final Catalog catalog;
  private volatile Set<String> revoked = Set.of();

  /** Those that the table was last seen to have. */
  private Set<String> stored = Set.of();

  private Consumer<Set<String>> keeper = _ -> {};
  private volatile boolean complete = true;
  private volatile List<String> owedConfirmations = List.of();

  /** {@link #revoked} is complete up to this sequence number. */
  private volatile long throughSeqno = -1;

  /** By serial number, a later version in which a certificate was last found to be good. */
  private final Map<String, TxId> cleared = new ConcurrentHashMap<>();

  /** Reads what the store holds now. */
  public Revocations(Store store, Catalog catalog) {
    this.store = store;
    this.catalog = catalog;
    refresh(store.committed());
  }

  /** The keys of all rows that this node knows of. Only a serial number has no slash. */
  public Set<String> keys() {
    return revoked;
  }

  /** The serial numbers that sessions are told. Nodes with the same keys give the same list. */
  public List<String> serials() {
    return revoked.stream()
        .filter(key -> !key.contains("/"))
        .sorted()
        .limit(MOST_REVOKED_SERIALS)
        .toList();
  }

  /** Adds the keys that an earlier start kept, and says how to keep them all for the next. */
  public synchronized void recall(Set<String> keys, Consumer<Set<String>> keeper) {
    this.keeper = keeper;
    add(keys);
  }

  private synchronized void add(Set<String> keys) {
    revoked = Set.copyOf(Sets.union(revoked, keys));
    owedConfirmations = LossNotes.owedBy(revoked);
  }

  /** The keys that an administrator must write before anyone else is served. */
  public List<String> owedConfirmations() {
    return owedConfirmations;
  }

  /** False from a start with a damaged copy of the keys until the node has caught up. */
  public boolean isComplete() {
    return complete;
  }

  public void setComplete(boolean isComplete) {
    complete = isComplete;
  }

  /**
   * Why the caller is not served while some revocations may be unknown here. An administrator is
   * let in, as on a node with an empty disk, because it may take {@code recover} for the node to
   * catch up.
   */
  public Optional<String> doubtAbout(Principal caller) {
    if (caller.role() == Role.ADMIN) {
      return Optional.empty();
    }
    if (!owedConfirmations.isEmpty()) {
      return Optional.of(UNCONFIRMED);
    }
    return complete
        ? Optional.empty()
        : Optional.of(
            "this node's list of revocations was damaged, and is being rebuilt; ask another node");
  }

  /** Throws if there is a {@link #doubtAbout} the caller. */
  public void requireCompleteFor(Principal caller) {
    Optional<String> doubt = doubtAbout(caller);
    if (doubt.isPresent()) {
      throw TidemarkException.unavailable(doubt.get());
    }
  }

  /**
   * Puts in force all that the survivors of a recovery know of, which the table may lack. They are
   * on disk when this returns.
   */
  public synchronized void takeUp(Set<String> keys) {
    keeper.accept(Set.copyOf(Sets.union(revoked, keys)));
    add(keys);
    complete = true;
  }

  /** The keys that are in force here, and not in the table at the last {@link #refresh}. */
  public synchronized List<String> missing(int limit) {
    return revoked.size() == stored.size()
        ? List.of()
        : Sets.difference(revoked, stored).stream().sorted().limit(limit).toList();
  }

  /** {@link #isRevoked} knows of all revocations up to this sequence number, which is Committed. */
  long throughSeqno() {
    return throughSeqno;
  }

  /** The answer may be a moment old. It never waits. */
  public boolean isRevoked(Principal principal, String serial) {
    Set<String> keys = revoked;
    return !keys.isEmpty()
        && (keys.contains(serial) || keys.contains(NAME_PREFIX + principal.name()));
  }

  /** Takes up the rows as far as the watermark. It reads the store, so keep it off event loops. */
  public synchronized void refresh(TxId watermark) {
    if (watermark.seqno() > throughSeqno) {
      try (Snapshot committed = store.snapshotAt(watermark)) {
        // Even a scan that finds nothing looks at every write in the window.
        if (committed.settingsSince() > throughSeqno) {
          Set<String> keys = new HashSet<>();
          for (String table : List.of(TABLE, LossNotes.TABLE.name())) {
            committed
                .scan(catalog.table(table), KeyRange.ALL, Integer.MAX_VALUE)
                .forEach(row -> keys.add(row.key().asUtf8()));
          }
          stored = keys;
          add(keys);
        }
      }
      throughSeqno = watermark.seqno();
    }
  }

  /**
   * Throws if the caller was revoked in or before a version that it is about to be shown.
   *
   * @param state that version; asked for only if it is newer than the last refresh
   */
  public void check(
      CertifiedCaller caller, TxId version, Supplier<Snapshot> state, TxId watermark) {
    long knownSeqno = throughSeqno;
    if (isRevoked(caller.principal(), caller.serial())) {
      throw Rights.revoked(caller.principal());
    }
    if (version.seqno() <= knownSeqno
        || state.get().settingsSince() <= knownSeqno
        || version.equals(cleared.get(caller.serial()))) {
      return;
    }
    for (String key : keysOf(caller)) {
      Row row = state.get().row(catalog.table(TABLE), Bytes.utf8(key));
      if (row != null) {
        throw row.version().seqno() <= watermark.seqno()
            ? Rights.revoked(caller.principal())
            : TidemarkException.unavailable("this certificate is being revoked");
      }
    }
    cleared.put(caller.serial(), version);
  }

  /** The whole table at a committed version. */
  public static List<Row> rowsAt(TxId version, Store store) {
    try (Snapshot committed = store.snapshotAt(version)) {
      return committed.scan(Table.REVOKED, KeyRange.ALL, Integer.MAX_VALUE);
    }
  }

  /** The keys of the rows that would shut this caller out. */
  public static List<String> keysOf(CertifiedCaller caller) {
    return List.of(caller.serial(), NAME_PREFIX + caller.principal().name());
  }

  public static Mutation rowOf(String key, Principal by) {
    String table = LossNotes.isNote(key) ? LossNotes.TABLE.name() : TABLE;
    String revoker = by.name().equals(BY_RESTORE) ? NAME_PREFIX + BY_RESTORE : by.name();
    return new Mutation.Put(table, Bytes.utf8(key), Bytes.utf8(revoker));
  }

  public static Mutation ofName(String name, Principal by) {
    return rowOf(NAME_PREFIX + name, by);
  }
}
