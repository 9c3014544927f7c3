package io.tidemark.store.app;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the log says of one application: a row of JSON, under its name.
 *
 * @param active the version that runs, or {@link #NONE}
 * @param tables those that the active version declares
 * @param procedures likewise
 * @param agreed the last version that all voters listed, or {@link #NONE}. An upgrade begins when
 *     this changes, so an operator's choice of another version stands until then
 * @param next the upgrade under way
 * @param refused why the last upgrade was given up
 */
public record Deployment(
    String active,
    List<String> tables,
    List<String> procedures,
    String agreed,
    @Nullable Upgrade next,
    @Nullable Refusal refused) {
  public static final String NONE = "";

  /** Holds a deployment for each application, and the two rows below. */
  public static final Table TABLE = Table.settings("applications").readableBy((_, _, _) -> false);

  /**
   * Counts the changes to deployments and declarations, so that its version stands for them all.
   */
  static final Bytes EPOCH = Bytes.utf8("/epoch");

  /** The version that an operator has asked for, until the leader takes it up. */
  static final Bytes WANTED = Bytes.utf8("/wanted");

  /** In that row and before an application's name, this asks for no version of it. */
  static final String REMOVAL = "remove ";

  public static final Deployment NEW = new Deployment(NONE, List.of(), List.of(), NONE, null, null);

  /**
   * A version that becomes active once its indexes are right.
   *
   * @param builds for each of its indexes, as {@code TABLE/INDEX}, the build that it will use. Null
   *     until a leader that holds the version has looked at it
   */
  public record Upgrade(String version, @Nullable SortedMap<String, String> builds) {}

  /** A version that was given up. The reason may end with a row, which not everyone may see. */
  public record Refusal(String version, String reason) {
    /** All that follows this in a reason comes from a row. */
    static final String ON_ROW = " on row ";

    /** As much of a reason as anyone may be told. */
    public static String withoutRow(String reason) {
      int row = reason.indexOf(ON_ROW);
      return row < 0 ? reason : reason.substring(0, row) + " on a row, which an admin is shown";
    }
  }

  /** Every application that has ever been listed, by name. */
  public static SortedMap<String, Deployment> all(Reader state) {
    SortedMap<String, Deployment> all = new TreeMap<>();
    for (Row row : state.scan(TABLE, KeyRange.ALL, Integer.MAX_VALUE)) {
      if (!row.key().equals(EPOCH) && !row.key().equals(WANTED)) {
        all.put(row.key().asUtf8(), Json.readKnown(row.value(), Deployment.class));
      }
    }
    return all;
  }

  /** The active version and that of the upgrade under way, as far as there are any. */
  public List<String> versionsInUse() {
    return Stream.of(active, next == null ? NONE : next.version())
        .filter(version -> !version.equals(NONE))
        .toList();
  }

  /** The number that the next change will have. */
  static long nextEpoch(Reader state) {
    Bytes epoch = state.get(TABLE, EPOCH);
    return epoch == null ? 1 : Long.parseLong(epoch.asUtf8()) + 1;
  }

  void store(String application, Transaction tx) {
    Tenures.noteChange(application, tx);
    tx.put(TABLE, Bytes.utf8(application), Json.write(this));
    beginEpoch(tx);
  }

  /** Follows any change to a deployment or a declaration, so that catalogs are made anew. */
  static void beginEpoch(Transaction tx) {
    tx.put(TABLE, EPOCH, Bytes.utf8(Long.toString(nextEpoch(tx))));
  }

  Deployment withAgreed(String version) {
    return new Deployment(active, tables, procedures, version, next, refused);
  }

  Deployment withNext(@Nullable Upgrade upgrade) {
    boolean onlyChecks = upgrade != null && upgrade.version().equals(active);
    return new Deployment(active, tables, procedures, agreed, upgrade, onlyChecks ? refused : null);
  }

  Deployment withRefusal(Refusal refusal) {
    return new Deployment(active, tables, procedures, agreed, null, refusal);
  }

  Deployment withActive(String version, List<String> newTables, List<String> newProcedures) {
    return new Deployment(
        version, newTables, newProcedures, agreed, null, version.equals(active) ? refused : null);
  }
}
