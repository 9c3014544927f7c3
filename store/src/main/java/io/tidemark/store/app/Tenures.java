package io.tidemark.store.app;

import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.Table;
import io.tidemark.api.procedure.Transaction;
import io.tidemark.store.Catalog;
import io.tidemark.store.Declaration;
import io.tidemark.store.StoredTable;
import io.tidemark.store.TablePast;
import io.tidemark.store.txn.StoredTransaction;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * When each table became an application's, and which version last knew what its rows mean. So a row
 * is judged by what was declared when it was written, whatever has been deployed since.
 *
 * <p>Each mark is written by the transaction that makes the change, so its version is the moment.
 */
final class Tenures {
  /** It also holds the {@link Listings}. */
  static final Table TABLE = Table.of("sys.tenures", Table.Layout.LARGE);

  /** Before a table and a number: its rows so far were those of the named application, or plain. */
  private static final String BEGUN = "begun/";

  /** The named version was the last to declare the table. */
  private static final String LEFT = "left/";

  /** Before an application's name: the named version's indexes have been held against its rows. */
  private static final String CHECKED = "checked/";

  /** Before a table and a number: the named version made events of it, and the next makes none. */
  private static final String SILENCED = "silenced/";

  /** Before an application's name: when a release that leaves no marks last changed it. */
  private static final String UNMARKED = "unmarked/";

  /** Before an application's name: the named version was made active after a later one came. */
  private static final String BACK = "back/";

  private record Mark(String application, String version) {}

  /** Null for a plain table. */
  private record Before(@Nullable String application) {}

  private Tenures() {}

  /**
   * Notes a change of an application's version. Call it before the new declarations are written.
   *
   * @param active the active version's code. If this node lacks it, any table may have had events
   * @param next the new version's parts, which are none if the application is removed
   */
  static void noteWhatEnds(
      String application,
      Deployment now,
      @Nullable ApplicationVersion active,
      List<Application> next,
      StoredTransaction tx) {
    Bytes last = Json.write(new Mark(application, now.active()));
    List<String> nextWithEvents = new ApplicationVersion(next).tablesWithEvents();
    for (String table : now.tables()) {
      if (next.stream().noneMatch(part -> declares(part, table))) {
        tx.put(TABLE, Bytes.utf8(LEFT + table), last);
      }
      if ((active == null || active.tablesWithEvents().contains(table))
          && !nextWithEvents.contains(table)) {
        tx.put(TABLE, numbered(SILENCED, table, tx), last);
      }
    }
  }

  /**
   * Notes that an application takes up a table that its active version does not have. It gets the
   * rows that are there, but the table's past only if it was the last to have the table.
   */
  static void noteBeginning(String application, String table, StoredTransaction tx) {
    String before = Declaration.of(table, tx) == null ? null : lastHolder(table, tx);
    if (!application.equals(before)) {
      endEra(table, before, tx);
    }
  }

  /** A drop ends its application's time too. If that left no mark, it may still be owed events. */
  static void noteEndOfDrop(String table, StoredTransaction tx) {
    Mark left = find(LEFT + table, tx);
    boolean isKnown = left != null && !left.version().equals(Deployment.NONE);
    endEra(table, isKnown ? TablePast.NOBODY : TablePast.SOME_APPLICATION, tx);
  }

  private static void endEra(String table, @Nullable String holder, StoredTransaction tx) {
    tx.put(TABLE, numbered(BEGUN, table, tx), Json.write(new Before(holder)));
  }

  /**
   * Releases before 0.4.0 left no mark. But whoever gave the table up has changed since it was last
   * declared, and often just one application has. That fails for an empty table, as a drop declares
   * it anew.
   */
  private static String lastHolder(String table, StoredTransaction tx) {
    Mark left = find(LEFT + table, tx);
    if (left != null) {
      return left.application();
    }
    SortedMap<String, Deployment> ever = Deployment.all(tx);
    if (ever.size() == 1) {
      return ever.firstKey();
    }
    Row declared = rowOf(Declaration.TABLE, table, tx);
    List<String> changed =
        ever.keySet().stream()
            .filter(
                name ->
                    rowOf(Deployment.TABLE, name, tx).version().compareTo(declared.version()) > 0)
            .toList();
    return changed.size() == 1
            && !Suitability.isEmpty(table, Declaration.decode(declared.value()).layout(), tx)
        ? changed.getFirst()
        : TablePast.SOME_APPLICATION;
  }

  private static Row rowOf(Table table, String key, Reader state) {
    return state.scan(table, KeyRange.only(Bytes.utf8(key)), 1).getFirst();
  }

  /** Sets a drop's deletes apart from the rows of a version that left no mark. */
  static void noteDrop(String table, StoredTransaction tx) {
    if (find(LEFT + table, tx) == null) {
      Bytes mark = Json.write(new Mark(lastHolder(table, tx), Deployment.NONE));
      tx.set(new StoredTable(TABLE).key(Bytes.utf8(LEFT + table)), mark.array());
    }
  }

  /** Call it before each write of the application's deployment, so that both have one version. */
  static void noteChange(String application, Transaction tx) {
    tx.put(TABLE, Bytes.utf8(UNMARKED + application), Json.write(unmarkedThrough(application, tx)));
  }

  /** The sequence number at which a release before 0.4.0 last changed a deployment, or zero. */
  static long unmarkedThrough(String application, Reader state) {
    if (state.get(Deployment.TABLE, Bytes.utf8(application)) == null) {
      return 0;
    }
    TxId changed = rowOf(Deployment.TABLE, application, state).version();
    return state.scan(TABLE, KeyRange.only(Bytes.utf8(UNMARKED + application)), 1).stream()
        .filter(mark -> mark.version().equals(changed))
        .map(mark -> Json.readKnown(mark.value(), Long.class))
        .findAny()
        .orElse(changed.seqno());
  }

  static void noteChecked(String application, String version, StoredTransaction tx) {
    tx.put(TABLE, Bytes.utf8(CHECKED + application), Json.write(new Mark(application, version)));
  }

  static void noteGoingBack(String application, String version, StoredTransaction tx) {
    tx.put(TABLE, Bytes.utf8(BACK + application), Json.write(new Mark(application, version)));
  }

  static boolean hasGoneBackTo(String application, String version, Reader state) {
    return new Mark(application, version).equals(find(BACK + application, state));
  }

  static void forgetChecks(Transaction tx) {
    tx.scan(TABLE, KeyRange.prefix(Bytes.utf8(CHECKED)), Integer.MAX_VALUE)
        .forEach(mark -> tx.delete(TABLE, mark.key()));
  }

  /** False for a version that a release before 0.4.0 activated, whose indexes may be wrong. */
  static boolean isChecked(String application, String version, Reader state) {
    Mark checked = find(CHECKED + application, state);
    return checked != null && checked.version().equals(version);
  }

  static void addTo(Catalog.Builder catalog, Library library, Reader state) {
    for (Row row : state.scan(TABLE, KeyRange.ALL, Integer.MAX_VALUE)) {
      String key = row.key().asUtf8();
      long seqno = row.version().seqno();
      if (key.startsWith(BEGUN)) {
        String table = key.substring(BEGUN.length(), key.lastIndexOf('/'));
        catalog
            .past()
            .held(table, Json.readKnown(row.value(), Before.class).application(), seqno - 1);
      } else if (key.startsWith(LEFT)) {
        Mark mark = Json.readKnown(row.value(), Mark.class);
        String table = key.substring(LEFT.length());
        catalog.past().left(former(table, mark.application(), mark.version(), seqno, library));
        if (TableDrop.of(table, state) != null) {
          catalog.past().dropping(table);
        }
      } else if (key.startsWith(SILENCED)) {
        Mark mark = Json.readKnown(row.value(), Mark.class);
        String table = key.substring(SILENCED.length(), key.lastIndexOf('/'));
        catalog.past().silenced(former(table, mark.application(), mark.version(), seqno, library));
      }
    }
  }

  private static TablePast.Former former(
      String table, String application, String version, long seqno, Library library) {
    Supplier<Optional<Application>> code =
        () ->
            Optional.ofNullable(library.find(application, version))
                .flatMap(
                    found ->
                        found.parts().stream().filter(part -> declares(part, table)).findAny());
    return new TablePast.Former(table, application, code, seqno);
  }

  private static @Nullable Mark find(String key, Reader state) {
    Bytes row = state.get(TABLE, Bytes.utf8(key));
    return row == null ? null : Json.readKnown(row, Mark.class);
  }

  private static boolean declares(Application part, String table) {
    return part.tables().stream().anyMatch(each -> each.name().equals(table));
  }

  private static Bytes numbered(String kind, String table, Reader state) {
    return Bytes.utf8(kind + table + "/" + Deployment.nextEpoch(state));
  }
}
