package io.tidemark.server.app;

import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.EventType;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.Procedure;
import io.tidemark.api.procedure.RecordIndexer;
import io.tidemark.api.procedure.Table;
import io.tidemark.server.peer.TestNetwork;
import io.tidemark.store.Store;
import io.tidemark.store.app.StoredVersion;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.batch.BatchWriter;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.os.ContextLoader;
import io.tidemark.store.window.WindowLimits;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.constant.ClassDesc;
import java.lang.ref.WeakReference;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JarLibraryTest {
  private static final ReleaseLoader RELEASE =
      new ReleaseLoader(Shop.class.getClassLoader(), List.of());
  private static final BuiltIn NOTHING = new BuiltIn(List.of(), 0, RELEASE);

  @TempDir Path folder;

  /** Found on the class path, so that a jar need only name it. */
  public static class Shop implements Application {
    @Override
    public String name() {
      return "shop";
    }

    @Override
    public List<Table> tables() {
      return List.of();
    }

    @Override
    public List<Procedure<?>> procedures() {
      return List.of();
    }

    @Override
    public void total(Table table, Row row, ObjLongConsumer<String> totals) {
      totals.accept("sold", row.value().asLong());
    }

    @Override
    public RecordIndexer recordIndexer() {
      return new RecordIndexer() {
        @Override
        public int version() {
          return 3;
        }

        @Override
        public void index(Table table, Bytes key, Bytes value, Postings postings) {
          postings.list(value, 1);
        }
      };
    }
  }

  /** A shop with an index, for a class in a jar to extend. */
  public static class IndexedShop extends Shop {
    @Override
    public List<Table> tables() {
      Index byValue = Index.of("by_value", (_, value) -> value);
      return List.of(Table.of("stock", Table.Layout.LARGE).withIndex(byValue));
    }
  }

  /** Starts as a test's node does whose class path has this build of an application's jar. */
  private void startWithOnClassPath(Class<? extends Shop> base, int build) throws Exception {
    ClassDesc parent = ClassDesc.of(base.getName());
    byte[] type =
        ClassFile.of()
            .build(
                ClassDesc.of("example.Dropped"),
                built ->
                    built
                        .withSuperclass(parent)
                        .withMethodBody(
                            INIT_NAME,
                            MTD_void,
                            ClassFile.ACC_PUBLIC,
                            code ->
                                code.aload(0)
                                    .invokespecial(parent, INIT_NAME, MTD_void)
                                    .return_()));
    Path jar =
        jar(
            build + ".jar",
            Map.of("example/Dropped.class", type, "rules", new byte[] {(byte) build}));
    try (var loader = new URLClassLoader(new URL[] {jar.toUri().toURL()}, base.getClassLoader())) {
      var shop =
          loader
              .loadClass("example.Dropped")
              .asSubclass(Application.class)
              .getConstructor()
              .newInstance();
      var _ =
          new JarLibrary(folder.resolve("kept"), List.of(), new BuiltIn(List.of(shop), 0, RELEASE));
    }
  }

  @Test
  void aChangedJarOnTheClassPathStopsTheStartIfItHasAnIndex() throws Exception {
    startWithOnClassPath(IndexedShop.class, 1);

    assertThatThrownBy(() -> startWithOnClassPath(IndexedShop.class, 2))
        .hasMessageContainingAll("2.jar", "indexes", "applications");
    startWithOnClassPath(IndexedShop.class, 1);
  }

  @Test
  void aJarOnTheClassPathMayChangeUntilItGainsAnIndex() throws Exception {
    startWithOnClassPath(Shop.class, 1);
    startWithOnClassPath(Shop.class, 2);

    assertThatThrownBy(() -> startWithOnClassPath(IndexedShop.class, 3))
        .hasMessageContaining("3.jar");
  }

  private Path jar(String name, Map<String, byte[]> entries) throws IOException {
    Path jar = folder.resolve(name);
    try (var out = new JarOutputStream(Files.newOutputStream(jar))) {
      for (Map.Entry<String, byte[]> entry : entries.entrySet()) {
        out.putNextEntry(new JarEntry(entry.getKey()));
        out.write(entry.getValue());
      }
    }
    return jar;
  }

  private Path shop(String remark) throws IOException {
    return jar(
        "shop.jar", Map.of(Jar.SERVICES, (Shop.class.getName() + " # " + remark).getBytes(UTF_8)));
  }

  private JarLibrary start(Path... jars) throws IOException {
    JarLibrary.check(List.of(jars));
    return new JarLibrary(folder.resolve("kept"), List.of(jars), NOTHING);
  }

  private static String listed(JarLibrary library) {
    return library.holdings().listed().get("shop");
  }

  @Test
  void aVersionIsItsJarsHashAndOutlastsTheListedFile() throws IOException {
    String first = Hashing.sha256().hashBytes(Files.readAllBytes(shop("one"))).toString();
    assertThat(listed(start(folder.resolve("shop.jar")))).isEqualTo(first);

    JarLibrary later = start(shop("two"));
    assertThat(later.holdings().held().get("shop")).containsExactlyInAnyOrder(first, listed(later));
    assertThat(later.find("shop", first)).isNotNull();

    Files.writeString(folder.resolve("kept/" + first + ".jar"), "rot");
    assertThat(start().find("shop", first)).isNull();
  }

  @Test
  void anApplicationFromAJarKeepsItsTotals() throws IOException {
    JarLibrary library = start(shop(""));
    Application shop = library.find("shop", listed(library)).parts().getFirst();
    Map<String, Long> totals = new HashMap<>();

    var sale = new Row(Bytes.EMPTY, Bytes.ofLong(7), TxId.ZERO);
    shop.total(Table.of("sales", Table.Layout.RECORD), sale, totals::put);

    assertThat(totals).isEqualTo(Map.of("sold", 7L));
  }

  @Test
  void anApplicationFromAJarKeepsTheIndexerOfItsRecord() throws IOException {
    JarLibrary library = start(shop(""));
    Application shop = library.find("shop", listed(library)).parts().getFirst();

    assertThat(shop.recordIndexer()).isNotNull().returns(3, RecordIndexer::version);
  }

  @Test
  void anotherLibraryMakesAnotherVersion() throws IOException {
    Path shop = shop("");
    String first = listed(start(shop, jar("lib.jar", Map.of("rates", new byte[] {1}))));
    String second = listed(start(shop, jar("lib.jar", Map.of("rates", new byte[] {2}))));
    assertThat(first).isNotEqualTo(second);
  }

  @Test
  void aFileThatIsNoJarStopsTheStart() throws IOException {
    Path jar = Files.writeString(folder.resolve("a.jar"), "404 Not Found");
    assertThatThrownBy(() -> start(jar)).hasMessageContaining("a.jar is not a jar");
  }

  @Test
  void jarsThatDeclareNoApplicationStopTheStart() throws IOException {
    Path jar = jar("a.jar", Map.of("readme", new byte[0]));
    assertThatThrownBy(() -> start(jar)).hasMessageContaining("META-INF/services");
  }

  @Test
  void anApplicationWithoutItsServicesFileStopsTheStartBesideOneThatHasIt() throws IOException {
    byte[] type =
        ClassFile.of()
            .build(
                ClassDesc.of("example.Forgotten"),
                built -> built.withInterfaceSymbols(ClassDesc.of(Application.class.getName())));
    Path forgotten = jar("b.jar", Map.of("example/Forgotten.class", type));
    assertThatThrownBy(() -> start(shop(""), forgotten))
        .hasMessageContainingAll("b.jar", "example.Forgotten", "META-INF/services");
  }

  @Test
  void aClassForALaterJavaIsIgnoredAsJavaIgnoresIt() throws IOException {
    byte[] later =
        ClassFile.of()
            .build(
                ClassDesc.of("Sums"),
                type -> type.withVersion(ClassFile.latestMajorVersion() + 1, 0));
    Path library =
        jar(
            "sums.jar",
            Map.of(
                "META-INF/MANIFEST.MF",
                "Manifest-Version: 1.0\nMulti-Release: true\n".getBytes(UTF_8),
                "META-INF/versions/" + (Runtime.version().feature() + 1) + "/Sums.class",
                later));

    assertThat(listed(start(shop(""), library))).isNotEmpty();
  }

  /** Its name is not valid. */
  public static class BoxOffice extends Shop {
    @Override
    public String name() {
      return "Box Office";
    }
  }

  /** Its events' path is another route's. */
  public static class Scan extends IndexedShop {
    @Override
    public String name() {
      return "scan";
    }

    @Override
    public List<EventType> events() {
      return List.of(EventType.of("sale", tables().getFirst(), _ -> Map.of()));
    }
  }

  @Test
  void aNameThatCannotWorkStillLoadsButCannotBeDeployed() throws IOException {
    for (Shop each : List.of(new BoxOffice(), new Scan())) {
      JarLibrary library =
          start(jar("named.jar", Map.of(Jar.SERVICES, each.getClass().getName().getBytes(UTF_8))));

      assertThatThrownBy(library::requireUsableNames).hasMessageContaining(each.name());
    }
  }

  @ParameterizedTest
  @CsvSource({"\"shop\", \"ship\"", "applications, aqplications"})
  void aVersionWhoseManifestHasAWrongBitIsTakenFromTheStateAgain(String right, String wrong)
      throws IOException {
    Bytes jar = Bytes.wrap(Files.readAllBytes(shop("")));
    var version = storedShop(jar);
    start().add(version, List.of(jar));
    try (Stream<Path> files = Files.walk(folder)) {
      Path manifest =
          files.filter(file -> file.endsWith(version.name() + ".json")).findAny().orElseThrow();
      Files.writeString(manifest, Files.readString(manifest).replace(right, wrong));
    }

    JarLibrary restarted = start();

    assertThat(restarted.canRun(version)).isFalse();
    restarted.add(version, List.of(jar));
    assertThat(restarted.canRun(version)).isTrue();
    assertThat(restarted.find("shop", version.name())).isNotNull();
  }

  @Test
  void ofTheVersionsThatAreNotInUseOnlyTheLastFewStayLoaded() throws IOException {
    JarLibrary running = start();
    List<String> names = new ArrayList<>();
    List<Application> loaded = new ArrayList<>();
    for (int build = 0; build < 5; build++) {
      Bytes jar = Bytes.wrap(Files.readAllBytes(shop("build " + build)));
      names.add(storedShop(jar).name());
      running.keep(Set.copyOf(names), Set.of(names.getFirst()));
      running.add(storedShop(jar), List.of(jar));
      loaded.add(codeOf(running, names.getLast()));
    }

    assertThat(codeOf(running, names.get(0))).isSameAs(loaded.get(0));
    assertThat(codeOf(running, names.get(4))).isSameAs(loaded.get(4));
    assertThat(codeOf(running, names.get(1))).isNotSameAs(loaded.get(1));
  }

  @Test
  void aVersionThatIsStillHeldIsNotLoadedASecondTime() throws IOException {
    JarLibrary running = start();
    List<String> names = new ArrayList<>();
    List<ClassLoader> held = new ArrayList<>();
    for (int build = 0; build < 5; build++) {
      Bytes jar = Bytes.wrap(Files.readAllBytes(shop("build " + build)));
      names.add(storedShop(jar).name());
      running.keep(Set.copyOf(names), Set.of(names.getFirst()));
      running.add(storedShop(jar), List.of(jar));
      held.add(loaderOf(running, storedShop(jar)));
    }

    var again = (ContextLoader.Owner) codeOf(running, names.get(1));

    assertThat(again.loader()).as("the copies in memory").isSameAs(held.get(1));
  }

  @Test
  void aVersionWhoseRecordsWereBoundGivesItsMemoryBack() throws Exception {
    JarLibrary running = start();

    assertCollected(firstOfThreeVersions(running, "public record Sale(int n) {}"));
    assertThat(running.additions()).isEqualTo(3);
  }

  @Test
  void aVersionThatAThreadLocalKeepsGivesItsJarsBackAndCanStillRun() throws Exception {
    String sale =
        """
        public record Sale(int n) {
          static final ThreadLocal<Object> SCRATCH = ThreadLocal.withInitial(() -> new Sale[1]);
          public Sale { SCRATCH.get(); }
        }
        """;
    JarLibrary running = start();
    var loader = (ApplicationLoader) firstOfThreeVersions(running, sale).get();

    assertCollected(new WeakReference<>(loader.jars().getFirst()));
    assertThat(loader.getResourceAsStream("Sale.class")).isNotEmpty();
    assertThat(running.additions()).isEqualTo(3);
  }

  /** The JIT keeps the classes that it has met for as long as it compiles. */
  private static void assertCollected(WeakReference<?> reference) {
    TestNetwork.await(
        "nothing is left of the first version",
        () -> {
          System.gc();
          return reference.refersTo(null);
        });
  }

  private WeakReference<ClassLoader> firstOfThreeVersions(JarLibrary running, String saleSource)
      throws Exception {
    Path source = Files.writeString(folder.resolve("Sale.java"), saleSource);
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, source.toString()))
        .isZero();
    byte[] sale = Files.readAllBytes(folder.resolve("Sale.class"));
    List<WeakReference<ClassLoader>> loaders = new ArrayList<>();
    for (int build = 0; build < 3; build++) {
      byte[] services = (Shop.class.getName() + " # " + build).getBytes(UTF_8);
      Path jar = jar("shop.jar", Map.of(Jar.SERVICES, services, "Sale.class", sale));
      loaders.add(loadAndBindASale(running, Bytes.wrap(Files.readAllBytes(jar))));
    }
    return loaders.getFirst();
  }

  private static WeakReference<ClassLoader> loadAndBindASale(JarLibrary library, Bytes jar)
      throws Exception {
    library.add(storedShop(jar), List.of(jar));
    ClassLoader loader = loaderOf(library, storedShop(jar));
    Object sale = Json.MAPPER.readValue("{\"n\": 1}", loader.loadClass("Sale"));
    assertThat(Json.read(Json.write(sale), sale.getClass())).isEqualTo(sale);
    assertThat(Json.MAPPER.writeValueAsString(sale)).isEqualTo("{\"n\":1}");
    return new WeakReference<>(loader);
  }

  private static ClassLoader loaderOf(JarLibrary library, StoredVersion version) {
    return ((ContextLoader.Owner) codeOf(library, version.name())).loader();
  }

  /** A snapshot keeps the window of its moment on the heap, and a catch-up fills many. */
  @Test
  void noSnapshotIsHeldWhileAVersionIsTakenFromTheState() throws IOException {
    Bytes jar = Bytes.wrap(Files.readAllBytes(shop("")));
    StoredVersion version = storedShop(jar);
    var store = new Store(new MemoryEngine(), WindowLimits.defaults());
    commit(store, "sys.jar-pieces", version.name(), jar);
    commit(store, "sys.jars", version.name(), Json.write(version));
    commit(store, "sys.set.applications", "/epoch", Bytes.utf8("1"));
    var window = new WeakReference<>(store.window().view());
    LongSupplier clockOfTheCopy =
        () -> {
          commit(store, "notes", "later", Bytes.EMPTY);
          System.gc();
          assertThat(window.get()).as("the earlier window").isNull();
          return 0;
        };
    JarLibrary library = start();

    new JarExchange(library, clockOfTheCopy).fetch(store);

    assertThat(library.canRun(version)).isTrue();
    assertThat(store.head().seqno()).isEqualTo(4);
  }

  private static void commit(Store store, String table, String key, Bytes value) {
    var batch = new BatchWriter();
    batch.begin(1, store.head().seqno() + 1, 0);
    batch.write(Space.of(Table.of(table, Table.Layout.LARGE)).key(Bytes.utf8(key)), value.array());
    batch.endTransaction();
    store.apply(batch.seal());
    store.commit(store.head());
  }

  private static Application codeOf(JarLibrary library, String version) {
    return library.find("shop", version).parts().getFirst();
  }

  private static StoredVersion storedShop(Bytes jar) {
    return new StoredVersion(
        List.of(StoredVersion.StoredJar.of(jar)),
        List.of(Shop.class.getName()),
        List.of("shop"),
        false,
        true);
  }

  @Test
  void aRunningNodeHoldsNoMoreVersionsThanARestartedOne() throws IOException {
    JarLibrary running = start();
    for (int build = 0; build < 260; build++) {
      Bytes jar = Bytes.wrap(Files.readAllBytes(shop("build " + build)));
      running.add(storedShop(jar), List.of(jar));
    }

    assertThat(running.holdings().held().get("shop"))
        .as("versions held while running")
        .hasSameSizeAs(start().holdings().held().get("shop"));
  }
}
