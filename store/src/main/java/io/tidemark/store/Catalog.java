package io.tidemark.store;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.EventType;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.Sweep;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.os.ContextLoader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The tables and procedures that applications declare, at one moment. Any other valid name is a
 * plain table, which exists once it is written. Tables named {@code sys.*} belong to the server.
 * Immutable; as {@link Catalogs}, it is one that never changes.
 */
public final class Catalog implements Catalogs {
  private static final String SYSTEM_PREFIX = "sys.";

  /** Made once, because most transactions of the ledger look into it. */
  private static final StoredTable REVOKED = new StoredTable(unreadable(Table.REVOKED));

  private final Map<String, StoredTable> tables = new HashMap<>();
  private final Map<String, String> tableOwners = new HashMap<>();
  private final Map<String, Application> applications = new HashMap<>();
  private final Map<String, Procedure<?>> procedures = new HashMap<>();
  private final Map<String, String> procedureOwners = new HashMap<>();
  private final Map<String, ClassLoader> procedureLoaders = new HashMap<>();
  private final Map<String, StoredTable> retired = new HashMap<>();
  private final List<Sweep> sweeps = new ArrayList<>();
  private final Map<String, List<EventType>> events = new HashMap<>();
  private final Set<String> expected = new HashSet<>();
  private final Set<String> audited = new HashSet<>();
  private final Set<ClassLoader> newestJars = new HashSet<>();
  private final TablePast past = new TablePast();

  /** Why each of these plain tables takes no write now. */
  private final Map<String, String> closed = new HashMap<>();

  /** Why each of these cannot be used here and now. */
  private final Map<String, String> withheldTables = new HashMap<>();

  private final Map<String, String> withheldProcedures = new HashMap<>();
  private final Map<String, String> withheldApplications = new HashMap<>();

  private record Declared(String name, StoredTable stored, String owner) {}

  /**
   * Most of the applications' tables again, by their names' hashes. A run asks a dozen times, and a
   * shared map's calls to its keys are not inlined.
   */
  private final @Nullable Declared[] atHand = new Declared[1024];

  private Catalog() {}

  /** Refuses applications whose names clash with each other or with the server's. */
  public static Catalog of(List<? extends Application> applications) {
    Builder builder = new Builder();
    applications.forEach(application -> builder.serve(application, StoredTable::new));
    return builder.build();
  }

  /** Makes one catalog. Whatever is served outranks whatever is said of the same name otherwise. */
  public static final class Builder {
    private final Catalog catalog = new Catalog();
    private final Map<String, String> names = new HashMap<>();

    public void serve(Application application, Function<Table, StoredTable> storing) {
      String name = application.name();
      claim(names, "application", name, name);
      catalog.applications.put(name, application);
      for (Table table : application.tables()) {
        requireSound(table, name);
        claim(catalog.tableOwners, "table", table.name(), name);
        StoredTable stored = storing.apply(table);
        catalog.tables.put(table.name(), stored);
        catalog.atHand[catalog.slotOf(table.name())] = new Declared(table.name(), stored, name);
      }
      for (Procedure<?> procedure : application.procedures()) {
        claim(catalog.procedureOwners, "procedure", procedure.name(), name);
        catalog.procedures.put(procedure.name(), procedure);
        if (application instanceof ContextLoader.Owner owner) {
          catalog.procedureLoaders.put(procedure.name(), owner.loader());
        }
        if (!procedure.isQuery() && !application.unaudited().contains(procedure.name())) {
          catalog.audited.add(procedure.name());
        }
      }
      catalog.sweeps.addAll(application.sweeps());
      catalog.events.put(name, soundEvents(application));
    }

    /** Says of a served application that no later version of it has run. */
    public void noteNewest(Application application) {
      if (application instanceof ContextLoader.Owner owner) {
        catalog.newestJars.add(owner.loader());
      }
    }

    /** A table that its application has given up. Only admins and auditors can still read it. */
    public void retire(String table, Table.Layout layout) {
      catalog.retired.put(table, new StoredTable(unreadable(Table.of(table, layout))));
    }

    /** A plain table that an application is about to declare, and that takes no raw writes. */
    public void expect(String table) {
      catalog.expected.add(table);
    }

    /** Makes every write to a plain table {@code UNAVAILABLE}. */
    public void close(String table, String reason) {
      catalog.closed.put(table, reason);
    }

    public TablePast past() {
      return catalog.past;
    }

    /** Makes every use of the table {@code UNAVAILABLE}. The first reason given stands. */
    public void withholdTable(String table, String reason) {
      catalog.withheldTables.putIfAbsent(table, reason);
    }

    public void withholdProcedure(String procedure, String reason) {
      catalog.withheldProcedures.putIfAbsent(procedure, reason);
    }

    /** Makes the application's events {@code UNAVAILABLE}. */
    public void withholdEvents(String application, String reason) {
      catalog.withheldApplications.putIfAbsent(application, reason);
    }

    public Catalog build() {
      return catalog;
    }
  }

  @Override
  public Catalog at(Snapshot snapshot) {
    return this;
  }

  @Override
  public Catalog knownAt(Snapshot snapshot) {
    return this;
  }

  @Override
  public Catalog latest() {
    return this;
  }

  /** The table of this name, declared or plain. An invalid name is refused. */
  @Override
  public Table table(String name) {
    return stored(name).table();
  }

  public StoredTable stored(String name) {
    StoredTable declared = tables.get(name);
    if (declared != null) {
      return declared;
    }
    if (name.equals(Table.REVOKED.name())) {
      return REVOKED;
    }
    requireNotWithheld(withheldTables, "table", name);
    StoredTable givenUp = retired.get(name);
    if (givenUp != null) {
      return givenUp;
    }
    if (name.equals(Table.RESTATED.name())) {
      return new StoredTable(unreadable(Table.RESTATED));
    }
    Table plain = Table.of(name, Table.Layout.LARGE);
    var stored = new StoredTable(isSystem(name) ? unreadable(plain) : plain);
    String whyClosed = closed.get(name);
    return whyClosed == null ? stored : stored.withoutWrites(whyClosed);
  }

  public TablePast past() {
    return past;
  }

  /** The table's whole past, oldest first. */
  public List<TablePast.Era> eras(String table) {
    return past.eras(table, tableOwners.get(table));
  }

  /** The table with the rules for its rows of this sequence number. */
  public Table rulesAt(long seqno, Table present) {
    return eras(present.name()).stream()
        .filter(era -> era.seqnos().contains(seqno))
        .findAny()
        .orElseThrow()
        .rulesOf(present);
  }

  /** The table as the catalog has it. One that is stored otherwise than it says is refused. */
  @SuppressWarnings("ReferenceEquality") // The declared table itself needs no comparing.
  public StoredTable stored(Table table) {
    Declared declared = atHand(table.name());
    StoredTable stored = declared != null ? declared.stored : stored(table.name());
    Table known = stored.table();
    if (known != table
        && (known.layout() != table.layout() || known.indexes().size() < table.indexes().size())) {
      throw TidemarkException.badRequest(
          "no application declares table " + table.name() + " with this layout and these indexes");
    }
    return stored;
  }

  /** Whether the table belongs to an application or to the server, and so takes no raw writes. */
  public boolean isReserved(String table) {
    return tables.containsKey(table) || !isPlain(table) || expected.contains(table);
  }

  /** Whether the table is declared, and no active version has it. */
  public boolean isRetired(String table) {
    return retired.containsKey(table) && !tables.containsKey(table);
  }

  /** Whether the table is plain, or belongs to this application. */
  public boolean mayWrite(@Nullable String application, String table) {
    Declared declared = atHand(table);
    String owner = declared != null ? declared.owner : tableOwners.get(table);
    return owner == null ? isPlain(table) : owner.equals(application);
  }

  private @Nullable Declared atHand(String table) {
    Declared declared = atHand[slotOf(table)];
    return declared != null && declared.name.equals(table) ? declared : null;
  }

  private int slotOf(String table) {
    return table.hashCode() & (atHand.length - 1);
  }

  /** Those that this node runs. */
  public List<Application> applications() {
    return List.copyOf(applications.values());
  }

  public List<Sweep> sweeps() {
    return Collections.unmodifiableList(sweeps);
  }

  /** The types of an application's events. Throws if it has none, or this node lacks its code. */
  public List<EventType> events(String application) {
    List<EventType> types = events.get(application);
    if (types == null) {
      requireNotWithheld(withheldApplications, "application", application);
    }
    List<EventType> declared = found(types, "application", application);
    if (declared.isEmpty()) {
      throw new TidemarkException(ErrorCode.NOT_FOUND, application + " declares no events");
    }
    return declared;
  }

  /** The application that declares the table, if this node runs it. */
  public Optional<Application> applicationOf(String table) {
    return Optional.ofNullable(tableOwners.get(table)).map(applications::get);
  }

  /** The context class loader for a procedure's code. Null if it is on the class path. */
  public @Nullable ClassLoader loaderOf(String procedure) {
    return procedureLoaders.get(procedure);
  }

  /** Whether a class is known to be of the latest version of its application that has run. */
  public boolean isOfNewestJar(Class<?> type) {
    return newestJars.contains(type.getClassLoader());
  }

  public boolean hasProcedure(String name) {
    return procedures.containsKey(name);
  }

  /** Whether both have the procedure, from one version of its application. */
  public boolean hasSameCode(String procedure, Catalog other) {
    return hasSameVersion(procedureOwners.get(procedure), other);
  }

  /** Whether both have one version of the table's application, if it has any. */
  public boolean hasSameCodeForTable(String table, Catalog other) {
    return !tableOwners.containsKey(table) || hasSameVersion(tableOwners.get(table), other);
  }

  private boolean hasSameVersion(@Nullable String owner, Catalog other) {
    return owner != null && Objects.equals(applications.get(owner), other.applications.get(owner));
  }

  /** Whether an application is active. Throws if this node lacks its code. */
  public boolean serves(String application) {
    if (!applications.containsKey(application)) {
      requireNotWithheld(withheldApplications, "application", application);
    }
    return applications.containsKey(application);
  }

  /** The application that has a procedure, if any does. Throws if this node lacks its code. */
  public @Nullable String ownerOf(String procedure) {
    String owner = procedureOwners.get(procedure);
    if (owner == null) {
      requireNotWithheld(withheldProcedures, "procedure", procedure);
    }
    return owner;
  }

  /** Whether an administrator's or operator's call of the procedure enters the audit trail. */
  public boolean isAudited(String procedure) {
    return audited.contains(procedure);
  }

  public Procedure<?> procedure(String name) {
    Procedure<?> procedure = procedures.get(name);
    if (procedure == null) {
      requireNotWithheld(withheldProcedures, "procedure", name);
    }
    return found(procedure, "procedure", name);
  }

  @Override
  public Index index(String table, String name) {
    Index index =
        table(table).indexes().stream().filter(i -> i.name().equals(name)).findAny().orElse(null);
    return found(index, "index", name);
  }

  /** The declared tables, by name. */
  @Override
  public List<Table> tables() {
    return tables.keySet().stream().sorted().map(this::table).toList();
  }

  private boolean isPlain(String undeclared) {
    return !isSystem(undeclared) && !retired.containsKey(undeclared);
  }

  static Table unreadable(Table table) {
    return table.readableBy((_, _, _) -> false);
  }

  private static boolean isSystem(String table) {
    return table.startsWith(SYSTEM_PREFIX);
  }

  private static void requireNotWithheld(Map<String, String> reasons, String kind, String name) {
    String reason = reasons.get(name);
    if (reason != null) {
      throw TidemarkException.unavailable("%s %s cannot be used: %s".formatted(kind, name, reason));
    }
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

  /** An event's cursor names its row, so a row can make only one. */
  private static List<EventType> soundEvents(Application application) {
    List<EventType> types = List.copyOf(application.events());
    Set<String> unused = new HashSet<>();
    application.tables().forEach(table -> unused.add(table.name()));
    for (EventType type : types) {
      if (!unused.remove(type.table().name())) {
        throw TidemarkException.badRequest(
            "the event type %s needs a table of its own in %s, which %s is not"
                .formatted(type.name(), application.name(), type.table().name()));
      }
    }
    return types;
  }

  private static void requireSound(Table table, String application) {
    if (isSystem(table.name()) && !table.holdsSettings()) {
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
