package io.tidemark.server.app;

import com.google.common.base.Throwables;
import com.google.common.collect.EvictingQueue;
import com.google.common.collect.MapMaker;
import com.google.common.collect.Maps;
import com.google.common.collect.Queues;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.Limits;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Application;
import io.tidemark.log.disk.FileDisk;
import io.tidemark.store.Catalog;
import io.tidemark.store.app.Activation;
import io.tidemark.store.app.ApplicationVersion;
import io.tidemark.store.app.HeldVersions;
import io.tidemark.store.app.Library;
import io.tidemark.store.app.StoredJars;
import io.tidemark.store.app.StoredVersion;
import io.tidemark.store.app.StoredVersion.StoredJar;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The jars that a node has been started with or has found in the state, copied into a folder of its
 * own as {@code HASH.jar}. Code is loaded only from there, so the listed files may be replaced
 * while the node runs, and an earlier version can become active again.
 *
 * <p>A version is named by its jar's SHA-256. If the jar needs others, which are the listed
 * libraries and any application's jar whose classes it uses, the name is the hash of all their
 * hashes. {@code VERSION.json} says which those are.
 *
 * <p>A jar that a user has added to {@code lib} counts as listed, except that a library there is
 * needed only by the jars that use its classes.
 */
public final class JarLibrary implements Library {
  private static final Logger LOG = LoggerFactory.getLogger(JarLibrary.class);

  /** A node holds its newest versions, so many that a frame can name them. */
  private static final int MOST_VERSIONS = 256;

  private static final Duration LOADING_LIMIT = Duration.ofSeconds(30);

  /**
   * A version's jars, its own first, and the applications in that one.
   *
   * @param inLib whether its own jar was in {@code lib}. Null in a manifest of 0.2.0
   */
  record Manifest(
      List<String> jars,
      List<String> providers,
      List<String> applications,
      @Nullable Boolean inLib) {
    Manifest {
      if (Stream.of(jars, providers, applications).anyMatch(Objects::isNull)) {
        throw TidemarkException.badRequest("a field is missing");
      }
    }
  }

  private final Path folder;
  private final BuiltIn builtIn;
  private final Map<String, Manifest> manifests = new ConcurrentSkipListMap<>();
  private final Map<String, String> listed = new TreeMap<>();
  private final Map<String, List<GuardedApplication>> loaded = new ConcurrentHashMap<>();
  private final Map<String, Guard> loadings = new ConcurrentHashMap<>();

  /** An application's threads or thread-locals can hold its loader, so none is made twice. */
  private final Map<String, ApplicationLoader> uncollected = new MapMaker().weakValues().makeMap();

  private final AtomicInteger additions = new AtomicInteger();
  private volatile HeldVersions holdings;
  private Set<String> wanted = Set.of();
  private volatile Set<String> inUse = Set.of();
  private final Queue<String> lastLoaded = Queues.synchronizedQueue(EvictingQueue.create(2));

  /** Copies and loads the listed jars, and takes stock of the earlier ones. */
  public JarLibrary(Path folder, List<Path> jars, BuiltIn builtIn) throws IOException {
    this.folder = folder;
    this.builtIn = builtIn;
    builtIn.requireUnchangedIndexes(folder);
    if (Files.isDirectory(folder)) {
      readManifests();
    }
    addListed(copy(jars), copy(builtIn.release().addedJars()));
    Announcement.requireRoomFor(listed);
    holdings = takeStock();
  }

  /** For a deployment. A node does not ask, since it must run what an earlier release accepted. */
  public void requireUsableNames() {
    loaded.values().forEach(version -> version.forEach(ApplicationNames::requireUsable));
  }

  private HeldVersions takeStock() {
    Map<String, List<String>> held = new HashMap<>();
    manifests.forEach(
        (version, manifest) ->
            manifest
                .applications()
                .forEach(name -> held.computeIfAbsent(name, _ -> new ArrayList<>()).add(version)));
    return new HeldVersions(listed, held);
  }

  /** Refuses a list that cannot be right, before the node has made anything on its disk. */
  public static void check(List<Path> jars) throws IOException {
    boolean onlyLibraries = !jars.isEmpty();
    for (Path jar : jars) {
      onlyLibraries &= Jar.read(jar, jar).isLibrary();
    }
    if (onlyLibraries) {
      throw new IOException("none of " + jars + " names an application's class in " + Jar.SERVICES);
    }
  }

  public BuiltIn builtIn() {
    return builtIn;
  }

  @Override
  public HeldVersions holdings() {
    return holdings;
  }

  @Override
  public int additions() {
    return additions.get();
  }

  @Override
  public boolean differOnlyInLibraries(String version, String other) {
    Manifest one = manifests.get(version);
    Manifest two = manifests.get(other);
    return one != null && two != null && one.jars().getFirst().equals(two.jars().getFirst());
  }

  @Override
  public List<String> faults() {
    return Stream.concat(
            loadings.values().stream().flatMap(guard -> guard.fault().stream()),
            loaded.values().stream().flatMap(List::stream).flatMap(GuardedApplication::faults))
        .distinct()
        .sorted()
        .toList();
  }

  /** Whether the version is held, and has not failed to load. */
  boolean canRun(String version) {
    return manifests.containsKey(version) && !List.of().equals(loaded.get(version));
  }

  /** The same, if its manifest also says what the state does. That file has no checksum. */
  boolean canRun(StoredVersion stored) {
    Manifest held = manifests.get(stored.name());
    return held != null
        && held.providers().equals(stored.providers())
        && held.applications().equals(stored.applications())
        && canRun(stored.name());
  }

  /**
   * Reads a version that is held, to be stored in the state.
   *
   * @param deployed see {@link StoredVersion#deployed}
   */
  public PackedVersion pack(String version, boolean deployed) throws IOException {
    Manifest manifest = Objects.requireNonNull(manifests.get(version));
    long size = manifest.jars().stream().mapToLong(hash -> jar(hash).toFile().length()).sum();
    Limits.require("the size of a version's jars", size, StoredJars.VERSION_BYTES);
    List<StoredJar> jars = new ArrayList<>();
    List<Bytes> pieces = new ArrayList<>();
    for (String hash : manifest.jars()) {
      Bytes bytes = Bytes.wrap(Files.readAllBytes(jar(hash)));
      jars.add(StoredJar.of(bytes));
      if (!jars.getLast().hash().equals(hash)) {
        throw new IOException(jar(hash) + " is damaged");
      }
      pieces.addAll(StoredVersion.split(bytes));
    }
    boolean inLib = Boolean.TRUE.equals(manifest.inLib());
    return new PackedVersion(
        new StoredVersion(jars, manifest.providers(), manifest.applications(), inLib, deployed),
        pieces);
  }

  /** Takes up a version from the state, with its checked jars, unless it cannot be loaded. */
  synchronized void add(StoredVersion version, List<Bytes> jars) throws IOException {
    List<String> hashes = version.jars().stream().map(StoredJar::hash).toList();
    for (int i = 0; i < jars.size(); i++) {
      store(jar(hashes.get(i)), jars.get(i).array());
    }
    List<GuardedApplication> applications = loadListed(hashes, version.providers());
    var _ = Catalog.of(withBuiltIn(applications)); // Refuses names that clash.
    List<String> names = applications.stream().map(Application::name).toList();
    var manifest = new Manifest(hashes, version.providers(), names, version.inLib());
    store(folder.resolve(version.name() + ".json"), Json.write(manifest).array());
    loaded.put(version.name(), applications);
    noteLoaded(version.name());
    makeRoomFor(version.name());
    manifests.put(version.name(), manifest);
    holdings = takeStock();
    additions.incrementAndGet();
    LOG.info("Loaded {}, version {}, from the state", names, version.name());
  }

  /** Says which versions must stay held, besides the listed ones, and which of them loaded. */
  synchronized void keep(Set<String> held, Set<String> used) {
    inUse = used;
    if (!held.equals(wanted)) {
      wanted = held;
      unload((version, _) -> isSpare(version));
      loadings.keySet().removeIf(this::isSpare);
    }
  }

  /** A version's jars take heap, so its loading makes room. A failure to load stays noted. */
  private void noteLoaded(String version) {
    lastLoaded.add(version);
    unload(
        (each, code) ->
            !code.isEmpty()
                && !inUse.contains(each)
                && !listed.containsValue(each)
                && !lastLoaded.contains(each));
  }

  /** The mapper remembers each class that it has bound, and with it that class's jars. */
  private void unload(BiPredicate<String, List<GuardedApplication>> isUnwanted) {
    loaded.forEach(
        (version, code) -> {
          if (isUnwanted.test(version, code)) {
            Optional.ofNullable(uncollected.get(version)).ifPresent(ApplicationLoader::releaseJars);
            loaded.remove(version);
            Json.MAPPER.clearCaches();
          }
        });
  }

  private void makeRoomFor(String version) {
    if (manifests.size() >= MOST_VERSIONS && !manifests.containsKey(version)) {
      manifests.keySet().stream()
          .filter(this::isSpare)
          .min(
              Comparator.comparingLong(
                  each -> folder.resolve(each + ".json").toFile().lastModified()))
          .ifPresent(manifests::remove);
    }
  }

  private boolean isSpare(String version) {
    return !wanted.contains(version) && !listed.containsValue(version);
  }

  private List<Application> withBuiltIn(List<? extends Application> own) {
    List<Application> all = new ArrayList<>(builtIn.applications());
    all.add(new Activation());
    all.addAll(own);
    return all;
  }

  @Override
  public @Nullable ApplicationVersion find(String application, String version) {
    if (!holdings.holds(application, version)) {
      return null;
    }
    Manifest manifest = manifests.get(version);
    boolean inLib = manifest != null && Boolean.TRUE.equals(manifest.inLib());
    if (!loaded.containsKey(version)) {
      noteLoaded(version);
    }
    return loaded.computeIfAbsent(version, this::loadEarlier).stream()
        .filter(each -> each.name().equals(application))
        .findAny()
        .map(each -> new ApplicationVersion(List.of(each), inLib))
        .orElse(null);
  }

  private void readManifests() throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, "*.json")) {
      for (Path file : newest(files)) {
        try {
          var manifest = Json.readKnown(Bytes.wrap(Files.readAllBytes(file)), Manifest.class);
          if (manifest.jars().stream().allMatch(hash -> Files.exists(jar(hash)))) {
            manifests.put(MoreFiles.getNameWithoutExtension(file), manifest);
          }
        } catch (TidemarkException damaged) {
          LOG.warn("Passing over {}: {}", file, damaged.getMessage());
        }
      }
    }
  }

  private static List<Path> newest(Iterable<Path> files) {
    return Streams.stream(files)
        .sorted(Comparator.comparingLong(file -> -file.toFile().lastModified()))
        .limit(MOST_VERSIONS)
        .toList();
  }

  /** The jars by their hashes, in the order listed. */
  private Map<String, Jar> copy(List<Path> jars) throws IOException {
    Map<String, Jar> copies = new LinkedHashMap<>();
    for (Path original : jars) {
      byte[] bytes = Files.readAllBytes(original);
      String hash = Hashing.sha256().hashBytes(bytes).toString();
      store(jar(hash), bytes);
      Jar jar = Jar.read(jar(hash), original);
      if (jar.isLibrary()) {
        LOG.info("{} names no application in {}, so it is a library", original, Jar.SERVICES);
      }
      copies.put(hash, jar);
    }
    return copies;
  }

  private void addListed(Map<String, Jar> configured, Map<String, Jar> inLib) throws IOException {
    Map<String, Jar> jars = new LinkedHashMap<>(configured);
    jars.putAll(inLib);
    Set<String> neededByAll = Maps.filterValues(configured, Jar::isLibrary).keySet();
    List<Application> all = new ArrayList<>();
    for (Map.Entry<String, Jar> each : jars.entrySet()) {
      if (each.getValue().isLibrary()) {
        continue;
      }
      List<String> needed = neededBy(each.getKey(), jars, neededByAll);
      String version = StoredVersion.nameOf(needed);
      List<GuardedApplication> applications = loadListed(needed, each.getValue().providers());
      List<String> names = applications.stream().map(Application::name).toList();
      var manifest =
          new Manifest(
              needed, each.getValue().providers(), names, inLib.containsKey(each.getKey()));
      store(folder.resolve(version + ".json"), Json.write(manifest).array());
      manifests.put(version, manifest);
      loaded.put(version, applications);
      names.forEach(name -> listed.put(name, version));
      all.addAll(applications);
      LOG.info("Loaded {}, version {}", names, version);
    }
    var _ = Catalog.of(withBuiltIn(all)); // Refuses names that clash.
  }

  /** The jar, and then those that it needs, in the order listed. */
  private static List<String> neededBy(String own, Map<String, Jar> jars, Set<String> neededByAll) {
    List<String> found = new ArrayList<>(List.of(own));
    for (int i = 0; i < found.size(); i++) {
      Jar user = jars.get(found.get(i));
      jars.forEach(
          (hash, other) -> {
            if (!found.contains(hash)
                && user != null
                && (neededByAll.contains(hash) || user.uses(other))) {
              found.add(hash);
            }
          });
    }
    return found;
  }

  private List<GuardedApplication> loadListed(List<String> jars, List<String> providers)
      throws IOException {
    try {
      return load(jars, providers);
    } catch (RuntimeException e) {
      throw new IOException(
          "application %s cannot be loaded: %s"
              .formatted(String.join(", ", providers), Throwables.getRootCause(e)),
          e);
    }
  }

  private List<GuardedApplication> loadEarlier(String version) {
    Manifest manifest =
        manifests.getOrDefault(version, new Manifest(List.of(), List.of(), List.of(), false));
    try {
      for (String hash : manifest.jars()) {
        if (!MoreFiles.asByteSource(jar(hash)).hash(Hashing.sha256()).toString().equals(hash)) {
          throw new IOException(jar(hash) + " is damaged");
        }
      }
      return load(manifest.jars(), manifest.providers());
    } catch (IOException | RuntimeException e) {
      LOG.error("Version {} of {} cannot be loaded", version, manifest.applications(), e);
      return List.of();
    }
  }

  private List<GuardedApplication> load(List<String> jars, List<String> providers)
      throws IOException {
    String version = StoredVersion.nameOf(jars);
    ApplicationLoader held = uncollected.get(version);
    ApplicationLoader loader =
        held != null
            ? held
            : new ApplicationLoader(jars.stream().map(this::jar).toList(), builtIn.release());
    loader.holdJars();
    String task = "application " + String.join(", ", providers) + ": the declaration";
    try {
      List<GuardedApplication> applications =
          loadings
              .computeIfAbsent(version, _ -> new Guard(task, LOADING_LIMIT, System::nanoTime))
              .call(loader, _ -> instantiate(providers, loader));
      uncollected.put(version, loader);
      return applications;
    } catch (RuntimeException e) {
      loader.releaseJars();
      throw e;
    }
  }

  private List<GuardedApplication> instantiate(List<String> providers, ClassLoader loader) {
    return ServiceLoader.load(Application.class, loader).stream()
        .filter(provider -> providers.contains(provider.type().getName()))
        .filter(provider -> builtIn.applications().stream().noneMatch(provider.type()::isInstance))
        .map(ServiceLoader.Provider::get)
        .map(each -> new GuardedApplication(each, loader))
        .toList();
  }

  private void store(Path file, byte[] bytes) {
    new FileDisk(folder).replace(file.getFileName().toString(), ByteBuffer.wrap(bytes));
  }

  private Path jar(String hash) {
    return folder.resolve(hash + ".jar");
  }
}
