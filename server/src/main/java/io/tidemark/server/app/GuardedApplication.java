package io.tidemark.server.app;

import com.fasterxml.jackson.databind.util.RawValue;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.api.Order;
import io.tidemark.api.Row;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.EventType;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.OwnerRule;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.ReadRule;
import io.tidemark.api.procedure.Reader;
import io.tidemark.api.procedure.RecordIndexer;
import io.tidemark.api.procedure.Retired;
import io.tidemark.api.procedure.Sweep;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.app.InBulk;
import io.tidemark.store.os.ContextLoader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An application from a jar, as the node sees it. It is asked only once what it declares, and each
 * of its functions is behind a {@link Guard}. Procedures are the exception: their runs are watched
 * where they are made, and take the {@link #loader} from here.
 */
final class GuardedApplication implements Application, ContextLoader.Owner {
  /** Shorter than the silence after which a reader of events takes its node for dead. */
  static final Duration TIME_LIMIT = Duration.ofSeconds(2);

  private static final int MOST_OUTPUTS_OF_ROW = 100_000;

  private final Application code;
  private final ClassLoader loader;
  private final Map<String, Guard> guards = new ConcurrentHashMap<>();
  private final String name;
  private final List<Table> tables;

  /** By name. The code gets these back, since it may compare them with its constants. */
  private final Map<String, Table> ownTables = new HashMap<>();

  private final List<Procedure<?>> procedures;
  private final List<Sweep> sweeps;
  private final List<EventType> events;
  private final Set<String> unaudited;
  private final @Nullable RecordIndexer recordIndexer;

  /** This runs the application's code, so call it behind a guard. */
  GuardedApplication(Application code, ClassLoader loader) {
    this.code = code;
    this.loader = loader;
    name = code.name();
    List<Table> declared = code.tables();
    declared.forEach(table -> ownTables.put(table.name(), table));
    tables = declared.stream().map(this::guardTable).toList();
    procedures = List.copyOf(code.procedures());
    sweeps = code.sweeps().stream().map(this::guardSweep).toList();
    events = code.events().stream().map(this::guardEvents).toList();
    unaudited = Set.copyOf(code.unaudited());
    RecordIndexer indexer = code.recordIndexer();
    recordIndexer = indexer == null ? null : new GuardedIndexer(indexer);
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public List<Table> tables() {
    return tables;
  }

  @Override
  public List<Procedure<?>> procedures() {
    return procedures;
  }

  @Override
  public List<Sweep> sweeps() {
    return sweeps;
  }

  @Override
  public List<EventType> events() {
    return events;
  }

  @Override
  public Set<String> unaudited() {
    return unaudited;
  }

  @Override
  public @Nullable RecordIndexer recordIndexer() {
    return recordIndexer;
  }

  @Override
  public void total(Table table, Row row, ObjLongConsumer<String> totals) {
    guard("the total of table " + table.name())
        .call(
            loader,
            () -> row,
            _ -> {
              var out = new Outputs<ObjLongConsumer<String>>(new ArrayList<>());
              code.total(
                  ownTable(table), row, (sum, amount) -> out.add(to -> to.accept(sum, amount)));
              return out.sealed();
            })
        .accept(totals);
  }

  @Override
  public ClassLoader loader() {
    return loader;
  }

  Stream<String> faults() {
    return guards.values().stream().flatMap(guard -> guard.fault().stream());
  }

  private Table ownTable(Table table) {
    return ownTables.getOrDefault(table.name(), table);
  }

  private Guard guard(String function) {
    return guard(function, true);
  }

  private Guard guard(String function, boolean sharesThreads) {
    return guards.computeIfAbsent(
        function,
        _ ->
            new Guard(
                "application " + name + ": " + function,
                TIME_LIMIT,
                System::nanoTime,
                sharesThreads));
  }

  private Table guardTable(Table table) {
    return new Table(
        table.name(),
        table.layout(),
        guardRule(table.readRule(), "table " + table.name()),
        table.indexes().stream().map(index -> guardIndex(index, table)).toList());
  }

  private Index guardIndex(Index index, Table table) {
    String what = "index " + index.name() + " of table " + table.name();
    Guard guard = guard("the extractor of " + what);
    Index.Extractor own = index.extractor();
    return new Index(
        index.name(),
        // Within one of this version's procedures, it is a part of that run and has its limit.
        (key, value) ->
            loader.equals(Thread.currentThread().getContextClassLoader())
                ? own.indexKey(key, value)
                : guard.<@Nullable Bytes>call(
                    loader, () -> List.of(key, value), _ -> own.indexKey(key, value)),
        guardRule(index.readRule(), what));
  }

  /** An {@link OwnerRule} stays one, since feeds route by it. Only its grants are foreign code. */
  private ReadRule guardRule(ReadRule rule, String of) {
    Guard guard = guard("the read rule of " + of);
    if (!(rule instanceof OwnerRule owned)) {
      return (caller, key, state) ->
          guard.call(
              loader, () -> key, run -> rule.allows(caller, key, new RelayedReader(state, run)));
    }
    OwnerRule.Grants grants = owned.grants();
    return grants == null
        ? owned
        : owned.orGranted(
            (caller, owner, state) ->
                guard.call(
                    loader,
                    () -> owner,
                    run -> grants.allow(caller, owner, new RelayedReader(state, run))));
  }

  private Sweep guardSweep(Sweep sweep) {
    Guard guard = guard("the sweep of table " + sweep.table().name(), /* sharesThreads= */ false);
    InBulk.Due due = rows -> guard.callForFirstOf(loader, rows, sweep.due()::at);
    return new Sweep(
        guardTable(sweep.table()),
        sweep.procedure(),
        due,
        row -> guard.call(loader, () -> row, _ -> written(sweep.arguments().apply(row))));
  }

  private EventType guardEvents(EventType type) {
    String what = "the event of table " + type.table().name();
    Guard guard = guard(what);
    InBulk.Fields fields =
        rows -> guard.callForFirstOf(loader, rows, row -> written(type.fields().apply(row)));
    InBulk.Audience audience = rows -> guard.callForFirstOf(loader, rows, type.audience()::keyOf);
    return new EventType(
        type.name(),
        guardTable(type.table()),
        fields,
        guardRule(type.readRule(), what),
        type.audience().equals(EventType.Audience.OF_KEY) ? type.audience() : audience);
  }

  /** Writing an object as JSON runs its accessors, which are the application's code too. */
  private static Object written(Object value) {
    return new RawValue(Json.write(value).asUtf8());
  }

  /** What a function puts out, which is handed on only once it has returned. */
  private record Outputs<T>(List<Consumer<T>> all) {
    void add(Consumer<T> output) {
      Limits.require(
          "the number of a row's postings or totals", all.size() + 1, MOST_OUTPUTS_OF_ROW);
      all.add(output);
    }

    Consumer<T> sealed() {
      List<Consumer<T>> soFar = List.copyOf(all);
      return taker -> soFar.forEach(output -> output.accept(taker));
    }
  }

  private final class GuardedIndexer implements InBulk.Indexer {
    private final RecordIndexer own;
    private final Guard guard = guard("the record indexer");

    GuardedIndexer(RecordIndexer own) {
      this.own = own;
    }

    @Override
    public int version() {
      return guard.call(loader, _ -> own.version());
    }

    @Override
    public List<@Nullable Consumer<Postings>> forFirstOf(List<Input> rows) {
      return guard.callForFirstOf(
          loader,
          rows,
          row -> {
            var held = new HeldPostings(new Outputs<>(new ArrayList<>()));
            own.index(ownTable(row.table()), row.key(), row.value(), held);
            return held.out.sealed();
          });
    }
  }

  private record HeldPostings(Outputs<RecordIndexer.Postings> out)
      implements RecordIndexer.Postings {
    @Override
    public void list(Bytes key, long amount) {
      out.add(postings -> postings.list(key, amount));
    }

    @Override
    public void add(Bytes key, long amount) {
      out.add(postings -> postings.add(key, amount));
    }

    @Override
    public void date(long millis) {
      out.add(postings -> postings.date(millis));
    }
  }

  /** A read rule's view of the state, through the thread that owns the snapshot. */
  private final class RelayedReader implements Reader {
    private final Reader state;
    private final GuardedRun<?> run;

    RelayedReader(Reader state, GuardedRun<?> run) {
      this.state = state;
      this.run = run;
    }

    @Override
    public @Nullable Bytes get(Table table, Bytes key) {
      return run.<@Nullable Bytes>onNodesThread(() -> state.get(table, key));
    }

    @Override
    public List<Row> scan(Table table, KeyRange range, Order order, int limit) {
      return run.onNodesThread(() -> state.scan(table, range, order, limit));
    }

    @Override
    public List<Row> scanIndex(
        Table table, Index index, KeyRange keys, Order order, @Nullable Row after, int limit) {
      return run.onNodesThread(
          () -> state.scanIndex(guardTable(table), index, keys, order, after, limit));
    }

    @Override
    public Retired retired() {
      return run.onNodesThread(state::retired);
    }

    @Override
    public Reader rights() {
      return new RelayedReader(run.onNodesThread(state::rights), run);
    }

    @Override
    public boolean isRevoked(String identity) {
      return run.onNodesThread(() -> state.isRevoked(identity));
    }
  }
}
