package io.tidemark.store.app;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.ReadRule;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Catalog;
import io.tidemark.store.Catalogs;
import io.tidemark.store.Declaration;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.StoredTable;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.window.SettingsCache;
import io.tidemark.store.window.StoredKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The catalogs that follow from the deployments in the store, and the code that this node has. */
public final class DeployedCatalogs implements Catalogs {
  private static final StoredKey EPOCH = new StoredTable(Deployment.TABLE).key(Deployment.EPOCH);

  /**
   * What follows from the change that the transaction {@code epoch} made, after so many additions
   * to the library.
   */
  private record State(
      TxId epoch,
      int additions,
      Catalog catalog,
      SortedMap<String, Deployment> deployments,
      Map<String, Declaration> declarations) {}

  /** The state at the head, for as long as no setting is written or rolled back. */
  private record Head(SettingsCache settings, State state) {}

  /** The catalog of every snapshot that has these settings. */
  private record Found(SettingsCache settings, Catalog catalog, int additions) {}

  private record StateKey(TxId epoch, int additions) {}

  private final Store store;
  private final Library library;
  private final List<Application> builtIn;
  private final Catalog builtInCatalog;
  private final Cache<StateKey, State> recent =
      Caffeine.newBuilder().maximumSize(8).executor(Runnable::run).build();
  private volatile @Nullable State lastUsed;
  private volatile @Nullable Head head;
  private volatile @Nullable Found lastFound;

  /** The {@code builtIn} applications are part of the program, and have no versions. */
  public DeployedCatalogs(Store store, List<? extends Application> builtIn, Library library) {
    this.store = store;
    this.library = library;
    this.builtIn =
        Stream.<Application>concat(builtIn.stream(), Stream.of(new Activation())).toList();
    this.builtInCatalog = Catalog.of(this.builtIn);
  }

  @Override
  public Catalog at(Snapshot snapshot) {
    State state = stateAt(snapshot);
    SettingsCache settings = snapshot.settings();
    if (settings != null && knownAt(snapshot) == null) {
      lastFound = new Found(settings, state.catalog(), state.additions());
    }
    return state.catalog();
  }

  @Override
  public @Nullable Catalog knownAt(Snapshot snapshot) {
    Found found = lastFound;
    return found != null
            && found.settings().equals(snapshot.settings())
            && found.additions() == library.additions()
        ? found.catalog()
        : null;
  }

  @Override
  public Catalog latest() {
    return stateAtHead().catalog();
  }

  @Override
  public @Nullable Catalog latestIfKnownBy(long seqno) {
    Head known = head;
    return known != null
            && known.settings().equals(store.window().view().settings())
            && known.state().additions() == library.additions()
            && known.state().epoch().seqno() <= seqno
        ? known.state().catalog()
        : null;
  }

  @Override
  public Catalogs asOf(TxId committed, Supplier<Snapshot> state) {
    State atHead = stateAtHead();
    State last = atHead.epoch().seqno() <= committed.seqno() ? atHead : stateAt(state.get());
    return new Catalogs() {
      @Override
      public Catalog at(Snapshot snapshot) {
        return DeployedCatalogs.this.at(snapshot);
      }

      @Override
      public Catalog latest() {
        return last.catalog();
      }

      @Override
      public Table table(String name, Snapshot snapshot) {
        return tableOf(last, name, snapshot);
      }
    };
  }

  @Override
  public Table table(String name, Snapshot snapshot) {
    return tableOf(stateAtHead(), name, snapshot);
  }

  private Table tableOf(State state, String name, Snapshot snapshot) {
    Table table = state.catalog().table(name);
    if (snapshot.version().compareTo(state.epoch()) >= 0
        || !state.declarations().containsKey(name)) {
      return table;
    }
    Declaration then = Declaration.of(name, snapshot);
    if (then == null && wasBuiltIn(state, name)) { // It has no index from that time.
      return new Table(name, table.layout(), table.readRule(), List.of());
    }
    if (then == null || TableDrop.closesPlain(name, snapshot)) {
      Table plain = Table.of(name, Table.Layout.LARGE);
      return state.catalog().isRetired(name) ? plain.readableBy(table.readRule()) : plain;
    }
    Table ruling = state.catalog().rulesAt(snapshot.version().seqno(), table);
    return new Table(name, then.layout(), ruling.readRule(), indexesThen(ruling, then, snapshot));
  }

  /**
   * An index that has been dropped since has no rule left, so it shows a member nothing. Any other
   * needs its rule of that time too, since today's was written for what today's extractor lists.
   */
  private List<Index> indexesThen(Table table, Declaration then, Snapshot snapshot) {
    Map<String, Index> indexes = new TreeMap<>();
    then.indexes()
        .keySet()
        .forEach(name -> indexes.put(name, new Index(name, (_, _) -> null, (_, _, _) -> false)));
    for (Index index : table.indexes()) {
      ReadRule both =
          (who, key, state) ->
              index.readRule().allows(who, key, state)
                  && stateAt(snapshot)
                      .catalog()
                      .index(table.name(), index.name())
                      .readRule()
                      .allows(who, key, state);
      indexes.replace(index.name(), new Index(index.name(), index.extractor(), both));
    }
    return List.copyOf(indexes.values());
  }

  private boolean wasBuiltIn(State state, String table) {
    return state.deployments().entrySet().stream()
        .filter(each -> each.getValue().tables().contains(table))
        .map(each -> library.find(each.getKey(), each.getValue().active()))
        .anyMatch(code -> code != null && code.wasBuiltIn());
  }

  /** The deployments at the head, by application. */
  public SortedMap<String, Deployment> deployments() {
    return stateAtHead().deployments();
  }

  public SortedMap<String, Deployment> deployments(Snapshot snapshot) {
    return stateAt(snapshot).deployments();
  }

  /** Whether the head has no deployment and no declaration, and so nothing to upgrade or drop. */
  public boolean isBare() {
    State state = stateAtHead();
    return state.deployments().isEmpty() && state.declarations().isEmpty();
  }

  public Library library() {
    return library;
  }

  @Override
  public List<String> faults() {
    return library.faults();
  }

  /** The catalog of the built-in applications alone. It never reads the store. */
  public Catalog builtIn() {
    return builtInCatalog;
  }

  private State stateAtHead() {
    Head known = head;
    SettingsCache settings = store.window().view().settings();
    if (known == null
        || !known.settings().equals(settings)
        || known.state().additions() != library.additions()) {
      // The snapshot is no older than those settings. If it is newer, the next call looks again.
      try (Snapshot snapshot = store.snapshot()) {
        known = new Head(settings, stateAt(snapshot));
      }
      head = known;
    }
    return known.state();
  }

  private State stateAt(Snapshot snapshot) {
    Versioned row = snapshot.readSetting(EPOCH);
    TxId epoch = row == null ? TxId.ZERO : row.version();
    State state = lastUsed;
    int additions = library.additions();
    if (state == null || !state.epoch().equals(epoch) || state.additions() != additions) {
      state = recent.get(new StateKey(epoch, additions), key -> read(key, snapshot));
      lastUsed = state;
    }
    return state;
  }

  private State read(StateKey key, Snapshot snapshot) {
    SortedMap<String, Deployment> deployments = Deployment.all(snapshot);
    Map<String, Declaration> declarations = new HashMap<>();
    for (Row row : snapshot.scan(Declaration.TABLE, KeyRange.ALL, Integer.MAX_VALUE)) {
      declarations.put(row.key().asUtf8(), Declaration.decode(row.value()));
    }
    var catalog = new Catalog.Builder();
    builtIn.forEach(application -> catalog.serve(application, StoredTable::new));
    deployments.forEach(
        (name, deployment) -> addActive(catalog, name, deployment, declarations, snapshot));
    library
        .holdings()
        .listed()
        .forEach(
            (name, version) ->
                addListed(
                    catalog,
                    name,
                    version,
                    deployments.getOrDefault(name, Deployment.NEW),
                    declarations));
    declarations.forEach((table, declaration) -> catalog.retire(table, declaration.layout()));
    deployments.forEach((name, deployment) -> closeWhileIndexed(catalog, name, deployment.next()));
    Tenures.addTo(catalog, library, snapshot);
    for (String name : deployments.keySet()) {
      catalog.past().unmarked(name, Tenures.unmarkedThrough(name, snapshot));
    }
    return new State(key.epoch(), key.additions(), catalog.build(), deployments, declarations);
  }

  private void addActive(
      Catalog.Builder catalog,
      String name,
      Deployment deployment,
      Map<String, Declaration> declarations,
      Snapshot snapshot) {
    if (deployment.active().equals(Deployment.NONE)) {
      return;
    }
    ApplicationVersion code = library.find(name, deployment.active());
    if (code == null) {
      String reason = lacks(name, deployment.active());
      deployment.tables().forEach(table -> catalog.withholdTable(table, reason));
      deployment.procedures().forEach(procedure -> catalog.withholdProcedure(procedure, reason));
      catalog.withholdEvents(name, reason);
      return;
    }
    if (!Tenures.hasGoneBackTo(name, deployment.active(), snapshot)) {
      code.parts().forEach(catalog::noteNewest);
    }
    for (Application part : code.parts()) {
      catalog.serve(
          part,
          table -> {
            Declaration declared = Objects.requireNonNull(declarations.get(table.name()));
            return duringUpgrade(new StoredTable(table, declared), name, deployment.next());
          });
    }
  }

  /** While an upgrade checks or builds indexes, the active version's writes keep them right. */
  private StoredTable duringUpgrade(
      StoredTable table, String application, Deployment.@Nullable Upgrade next) {
    String name = table.table().name();
    if (next == null || next.builds() == null) {
      return table;
    }
    ApplicationVersion code = library.find(application, next.version());
    if (code == null) {
      return next.builds().keySet().stream().anyMatch(index -> index.startsWith(name + "/"))
          ? table.withoutWrites(lacks(application, next.version()))
          : table;
    }
    return table.withUpcoming(
        IndexBuild.allOf(application, code, next).stream()
            .filter(build -> build.table().name().equals(name))
            .map(IndexBuild::upcoming)
            .toList());
  }

  /** A write to a plain table keeps no index right, so none may come while one is being built. */
  private static void closeWhileIndexed(
      Catalog.Builder catalog, String application, Deployment.@Nullable Upgrade next) {
    if (next != null && next.builds() != null) {
      String reason =
          "version %s of %s is about to declare it".formatted(brief(next.version()), application);
      next.builds().keySet().forEach(index -> catalog.close(IndexBuild.tableOf(index), reason));
    }
  }

  /** What a listed version adds is not there yet, and nobody may write there meanwhile. */
  private void addListed(
      Catalog.Builder catalog,
      String name,
      String version,
      Deployment deployment,
      Map<String, Declaration> declarations) {
    ApplicationVersion code = Objects.requireNonNull(library.find(name, version));
    String reason =
        "version %s of %s is not active; see tidemark app list".formatted(brief(version), name);
    code.procedureNames().forEach(procedure -> catalog.withholdProcedure(procedure, reason));
    catalog.withholdEvents(name, reason);
    boolean refused =
        deployment.refused() != null && deployment.refused().version().equals(version);
    for (String table : code.tableNames()) {
      boolean mayHaveRows = declarations.containsKey(table) || code.wasBuiltIn();
      if (mayHaveRows && deployment.active().equals(Deployment.NONE)) {
        catalog.withholdTable(table, reason);
      } else if (!declarations.containsKey(table) && !refused) {
        catalog.expect(table);
      }
    }
  }

  private static String lacks(String application, String version) {
    return "this node lacks version %s of %s".formatted(brief(version), application);
  }

  private static String brief(String version) {
    return version.substring(0, Math.min(12, version.length()));
  }
}
