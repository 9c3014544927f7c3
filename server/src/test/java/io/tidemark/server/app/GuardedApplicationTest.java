package io.tidemark.server.app;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tidemark.api.Bytes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Json;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.EventType;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.ReadRule;
import io.tidemark.api.procedure.RecordIndexer;
import io.tidemark.api.procedure.RowChange;
import io.tidemark.api.procedure.Sweep;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Snapshot;
import io.tidemark.store.embedded.EmbeddedStore;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ObjLongConsumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each function of the application's interface, as it throws, hangs or looks for its loader. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class GuardedApplicationTest {
  private static final Principal NORTH = new Principal("north", Role.MEMBER);
  private static final Bytes KEY = Bytes.utf8("south/1");
  private static final Row ROW = new Row(KEY, KEY, TxId.ZERO);
  private static final ClassLoader LOADER = new ClassLoader("own", null) {};

  @AutoClose final EmbeddedStore store = EmbeddedStore.inMemory();

  /** Runs the hook when it is written as JSON. */
  public static final class Fields {
    private final Runnable hook;

    Fields(Runnable hook) {
      this.hook = hook;
    }

    public int getAmount() {
      hook.run();
      return 7;
    }
  }

  /** Each of its functions runs the hook. */
  private record Hooked(Runnable hook) implements Application, RecordIndexer {
    <T> T hooked(T result) {
      hook.run();
      return result;
    }

    @Override
    public String name() {
      return "shop";
    }

    @Override
    public List<Table> tables() {
      return List.of(
          Table.of("stock", Table.Layout.LARGE)
              .readableBy(ReadRule.ownedBy(1).orGranted((_, _, _) -> hooked(true)))
              .withIndex(new Index("by_key", (key, _) -> hooked(key), (_, _, _) -> hooked(true))));
    }

    @Override
    public List<Procedure<?>> procedures() {
      return List.of();
    }

    @Override
    public List<Sweep> sweeps() {
      return List.of(
          new Sweep(tables().getFirst(), "p", _ -> hooked(Instant.EPOCH), _ -> new Fields(hook)));
    }

    @Override
    public List<EventType> events() {
      return List.of(
          EventType.of("sale", tables().getFirst(), _ -> new Fields(hook))
              .shownBy((_, _, _) -> hooked(true), _ -> hooked(KEY)));
    }

    @Override
    public RecordIndexer recordIndexer() {
      return this;
    }

    @Override
    public int version() {
      return hooked(1);
    }

    @Override
    public void index(Table table, Bytes key, Bytes value, Postings postings) {
      hook.run();
    }

    @Override
    public void total(Table table, Row row, ObjLongConsumer<String> totals) {
      hook.run();
    }
  }

  /** Calls of all the functions, as a node makes them. */
  @SuppressWarnings("NullAway") // The indexer posts nothing.
  private Map<String, Runnable> functionsOf(Application shop) {
    Table table = shop.tables().getFirst();
    Index index = table.indexes().getFirst();
    Sweep sweep = shop.sweeps().getFirst();
    EventType event = shop.events().getFirst();
    RecordIndexer indexer = Objects.requireNonNull(shop.recordIndexer());
    var change = new RowChange(KEY, KEY, false, 0);
    Map<String, Runnable> all = new TreeMap<>();
    all.put("grants", () -> ask(table.readRule()));
    all.put("index's rule", () -> ask(index.readRule()));
    all.put("extractor", () -> index.extractor().indexKey(KEY, KEY));
    all.put("due", () -> sweep.due().at(ROW));
    all.put("arguments", () -> requireFields(sweep.arguments().apply(ROW)));
    all.put("fields", () -> requireFields(event.fields().apply(change)));
    all.put("audience", () -> event.audience().keyOf(change));
    all.put("event's rule", () -> ask(event.readRule()));
    all.put("indexer's version", indexer::version);
    all.put("indexer", () -> indexer.index(table, KEY, KEY, null));
    all.put("total", () -> shop.total(table, ROW, (_, _) -> {}));
    return all;
  }

  private Iterable<String> functions() {
    return functionsOf(new Hooked(() -> {})).keySet();
  }

  private Runnable function(String name, Application shop) {
    return Objects.requireNonNull(functionsOf(shop).get(name));
  }

  private static void requireFields(Object fields) {
    assertThat(Json.write(fields).asUtf8()).isEqualTo("{\"amount\":7}");
  }

  private void ask(ReadRule rule) {
    try (Snapshot state = store.snapshot()) {
      assertThat(rule.allows(NORTH, KEY, state)).isTrue();
    }
  }

  private static GuardedApplication guarded(Runnable hook) {
    return new GuardedApplication(new Hooked(hook), LOADER);
  }

  static List<Throwable> throwables() {
    return List.of(
        new IllegalStateException("secret"),
        new IOException("secret"),
        new InterruptedException("secret"),
        new AssertionError("secret"),
        new NoClassDefFoundError("secret"),
        new StackOverflowError("secret"),
        new OutOfMemoryError("secret"),
        new Error("secret"),
        new Throwable("secret"));
  }

  @SuppressWarnings("unchecked") // Other languages throw checked exceptions freely.
  private static <T extends Throwable> void sneak(Throwable thrown) throws T {
    throw (T) thrown;
  }

  @ParameterizedTest
  @MethodSource("throwables")
  void whateverAFunctionThrowsIsAnOrdinaryFailureAndIsNamed(Throwable thrown) {
    for (String name : functions()) {
      GuardedApplication shop = guarded(() -> sneak(thrown));

      assertThatThrownBy(function(name, shop)::run, name)
          .isInstanceOfSatisfying(
              TidemarkException.class,
              refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.PROCEDURE_FAILED))
          .hasMessageNotContaining("secret");

      assertThat(shop.faults())
          .singleElement()
          .asString()
          .contains("application shop", "threw")
          .doesNotContain("secret");
    }
  }

  @Test
  void aFunctionThatHangsLetsItsCallerGoAndIsNamed() {
    var release = new CompletableFuture<Boolean>();
    List<CompletableFuture<?>> checks = new ArrayList<>();
    try (var callers = Executors.newCachedThreadPool()) {
      for (String name : functions()) {
        GuardedApplication shop = guarded(release::join);
        checks.add(
            CompletableFuture.runAsync(
                () -> {
                  assertThat(catchThrowable(function(name, shop)::run))
                      .hasMessageContaining("overran");
                  assertThat(catchThrowable(function(name, shop)::run))
                      .hasMessageContaining("not run for now");
                  assertThat(shop.faults()).singleElement().asString().endsWith("has not returned");
                },
                callers));
      }
    }
    release.complete(true);
    checks.forEach(CompletableFuture::join);
  }

  private static String contextLoader() {
    return String.valueOf(
        Objects.requireNonNull(Thread.currentThread().getContextClassLoader()).getName());
  }

  @Test
  void eachFunctionHasItsApplicationsLoader() {
    for (String name : functions()) {
      List<String> seen = new ArrayList<>();
      GuardedApplication shop = guarded(() -> seen.add(contextLoader()));

      function(name, shop).run();

      assertThat(seen).as(name).containsExactly("own");
      assertThat(shop.faults()).isEmpty();
    }
  }

  private record Comparing(List<Table> tables, List<Table> given, List<Bytes> kept)
      implements Application, RecordIndexer {
    @Override
    public String name() {
      return "fees";
    }

    @Override
    public List<Procedure<?>> procedures() {
      return List.of();
    }

    @Override
    public RecordIndexer recordIndexer() {
      return this;
    }

    @Override
    public int version() {
      return 1;
    }

    @Override
    public void index(Table table, Bytes key, Bytes value, Postings postings) {
      given.add(table);
      kept.addAll(List.of(key, value));
    }

    @Override
    public void total(Table table, Row row, ObjLongConsumer<String> totals) {
      given.add(table);
    }
  }

  @Test
  @SuppressWarnings("NullAway") // The indexer posts nothing.
  void totalsAndTheIndexerGetTheApplicationsOwnTable() {
    Table fees = Table.of("fees", Table.Layout.RECORD).readableBy((_, _, _) -> true);
    var code = new Comparing(List.of(fees), new ArrayList<>(), new ArrayList<>());
    var guarded = new GuardedApplication(code, LOADER);
    Table ofNode = guarded.tables().getFirst();

    guarded.total(ofNode, ROW, (_, _) -> {});
    guarded.recordIndexer().index(ofNode, KEY, KEY, null);

    assertThat(code.given()).hasSize(2).allSatisfy(each -> assertThat(each).isSameAs(fees));
  }

  @Test
  @SuppressWarnings("NullAway") // The indexer posts nothing.
  void aJarsIndexerMayKeepARowThoughTheNodeUsesItsArraysAgain() {
    Table fees = Table.of("fees", Table.Layout.RECORD);
    var code = new Comparing(List.of(fees), new ArrayList<>(), new ArrayList<>());
    byte[] lent = {1};

    new GuardedApplication(code, LOADER)
        .recordIndexer()
        .index(fees, Bytes.wrap(lent), Bytes.wrap(lent), null);
    lent[0] = 2;

    assertThat(code.kept()).hasSize(2).containsOnly(Bytes.wrap(new byte[] {1}));
  }

  private record OneProcedure(String name, Procedure.Body<String> body) implements Application {
    @Override
    public List<Table> tables() {
      return List.of();
    }

    @Override
    public List<Procedure<?>> procedures() {
      return List.of(new Procedure<>(name, String.class, body));
    }

    Application loaded() {
      return new GuardedApplication(this, new ClassLoader(name, null) {});
    }
  }

  @Test
  void aProcedureAndItsLastStepsHaveTheirOwnLoaderWhoeverCallsThem() {
    List<String> seen = new ArrayList<>();
    var inner =
        new OneProcedure(
            "inner",
            (tx, _) -> {
              tx.atEnd(() -> seen.add(contextLoader()));
              return seen.add(contextLoader());
            });
    var outer =
        new OneProcedure(
            "outer",
            (tx, _) -> {
              var _ = tx.call("inner", "");
              return seen.add(contextLoader());
            });
    String before = contextLoader();

    try (var both = EmbeddedStore.inMemory(inner.loaded(), outer.loaded())) {
      var _ = both.call(NORTH, "outer", "");
    }

    assertThat(seen).containsExactly("inner", "outer", "inner");
    assertThat(contextLoader()).isEqualTo(before);
  }

  @Test
  void aRowOnWhichASweepHangsCostsOnlyThatRow() {
    var isFirst = new AtomicBoolean(true);
    var release = new CompletableFuture<Boolean>();
    Sweep sweep =
        guarded(
                () -> {
                  if (isFirst.getAndSet(false)) {
                    release.join();
                  }
                })
            .sweeps()
            .getFirst();
    assertThatThrownBy(() -> sweep.due().at(ROW)).hasMessageContaining("overran");
    release.complete(true);

    assertThat(sweep.due().at(new Row(Bytes.utf8("south/2"), KEY, TxId.ZERO)))
        .isEqualTo(Instant.EPOCH);
  }
}
