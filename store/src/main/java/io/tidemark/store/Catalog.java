package io.tidemark.store;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Table;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The tables and procedures that applications declare. Any other valid name is a plain table, which
 * exists once it is written. Tables named {@code sys.*} belong to the server. Thread-safe.
 */
public final class Catalog {
  /** Each table's layout and index names, as it was first declared. */
  public static final String DECLARATIONS = "sys.tables";

  private static final String SYSTEM_PREFIX = "sys.";

  private final Map<String, StoredTable> tables = new HashMap<>();
  private final Map<String, String> tableOwners = new HashMap<>();
  private final Map<String, Procedure<?>> procedures = new HashMap<>();
  private final Map<String, String> procedureOwners = new HashMap<>();
  private volatile Set<String> withheld = Set.of();

  private Catalog() {}

  /** Refuses applications whose names clash with each other or with the server's. */
  public static Catalog of(List<? extends Application> applications) {
    Catalog catalog = new Catalog();
    Map<String, String> names = new HashMap<>();
    for (Application application : applications) {
      String name = application.name();
      claim(names, "application", name, name);
      for (Table table : application.tables()) {
        requireSound(table, name);
        claim(catalog.tableOwners, "table", table.name(), name);
        catalog.tables.put(table.name(), new StoredTable(table));
      }
      for (Procedure<?> procedure : application.procedures()) {
        claim(catalog.procedureOwners, "procedure", procedure.name(), name);
        catalog.procedures.put(procedure.name(), procedure);
      }
    }
    return catalog;
  }

  /**
   * From now on refuses all use of the tables that the store records otherwise: one would look
   * empty under another layout, and an index that came later would lack rows.
   *
   * @return the declarations that are not recorded yet, by table
   */
  public Map<String, String> checkDeclarations(Snapshot snapshot) {
    Map<String, String> own = new TreeMap<>();
    tables.forEach((name, stored) -> own.put(name, declaration(stored.table())));
    Set<String> differing = new HashSet<>();
    for (Row row : snapshot.scan(table(DECLARATIONS), KeyRange.ALL, Integer.MAX_VALUE)) {
      if (!row.value().asUtf8().equals(own.remove(row.key().asUtf8()))) {
        differing.add(row.key().asUtf8());
      }
    }
    withheld = Set.copyOf(differing);
    return own;
  }

  public Set<String> withheld() {
    return withheld;
  }

  /** The table of this name, declared or plain. An invalid name is refused. */
  public Table table(String name) {
    return stored(name).table();
  }

  public StoredTable stored(String name) {
    if (withheld.contains(name)) {
      throw TidemarkException.unavailable(
          "the applications here lack table %s, or give it another layout or other indexes"
              .formatted(name));
    }
    StoredTable declared = tables.get(name);
    if (declared != null) {
      return declared;
    }
    Table plain = Table.of(name, Table.Layout.LARGE);
    return new StoredTable(isSystem(name) ? plain.readableBy((_, _, _) -> false) : plain);
  }

  /** The table as the catalog has it. One that is stored otherwise than it says is refused. */
  public StoredTable stored(Table table) {
    StoredTable stored = stored(table.name());
    Table known = stored.table();
    if (known.layout() != table.layout() || known.indexes().size() < table.indexes().size()) {
      throw TidemarkException.badRequest(
          "no application declares table " + table.name() + " with this layout and these indexes");
    }
    return stored;
  }

  /** Whether the table belongs to an application or to the server, and so takes no raw writes. */
  public boolean isReserved(String table) {
    return tables.containsKey(table) || isSystem(table);
  }

  /** Whether the table is plain, or belongs to the same application as the procedure. */
  public boolean mayWrite(String procedure, String table) {
    String owner = tableOwners.get(table);
    return owner == null ? !isSystem(table) : owner.equals(procedureOwners.get(procedure));
  }

  public Procedure<?> procedure(String name) {
    return found(procedures.get(name), "procedure", name);
  }

  public Index index(String table, String name) {
    Index index =
        table(table).indexes().stream().filter(i -> i.name().equals(name)).findAny().orElse(null);
    return found(index, "index", name);
  }

  /** The declared tables, by name. */
  public List<Table> tables() {
    return tables.keySet().stream().sorted().map(this::table).toList();
  }

  private static String declaration(Table table) {
    return table.indexes().stream()
        .map(index -> " " + index.name())
        .sorted()
        .collect(Collectors.joining("", table.layout().name(), ""));
  }

  private static boolean isSystem(String table) {
    return table.startsWith(SYSTEM_PREFIX);
  }

  private static <V> V found(@Nullable V value, String kind, String name) {
    if (value == null) {
      throw new TidemarkException(
          ErrorCode.NOT_FOUND, "there is no " + kind + " " + Bytes.utf8(name));
    }
    return value;
  }

  private static void claim(Map<String, String> owners, String kind, String name, String owner) {
    String earlier = owners.putIfAbsent(name, owner);
    if (earlier != null) {
      throw TidemarkException.badRequest(
          "%s %s is declared twice, by %s and by %s".formatted(kind, name, earlier, owner));
    }
  }

  private static void requireSound(Table table, String application) {
    if (isSystem(table.name())) {
      throw TidemarkException.badRequest(
          "%s declares %s, but tables named sys.* are the server's"
              .formatted(application, table.name()));
    }
    Set<String> indexes = new HashSet<>();
    for (Index index : table.indexes()) {
      if (!indexes.add(index.name())) {
        throw TidemarkException.badRequest(
            "table %s has two indexes named %s".formatted(table.name(), index.name()));
      }
    }
  }
}
