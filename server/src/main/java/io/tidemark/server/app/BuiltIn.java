package io.tidemark.server.app;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Longs;
import io.tidemark.api.procedure.Application;
import io.tidemark.log.disk.FileDisk;
import io.tidemark.store.Catalog;
import io.tidemark.store.period.Forgetting;
import io.tidemark.store.txn.request.FinishUpgrade;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.ServiceLoader;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * The applications that come with the program, such as the ledger. They have no versions.
 *
 * @param code a fingerprint of them and of the store, equal on nodes that run the same
 * @param release the program as applications see it
 */
public record BuiltIn(List<Application> applications, long code, ReleaseLoader release) {
  public static BuiltIn load() throws IOException {
    return load(ReleaseLoader.ofThisProcess());
  }

  static BuiltIn load(ReleaseLoader release) throws IOException {
    List<Application> found =
        ServiceLoader.load(Application.class, release).stream()
            .map(ServiceLoader.Provider::get)
            .toList();
    return new BuiltIn(
        Stream.concat(found.stream(), Stream.of(new Forgetting(), new FinishUpgrade())).toList(),
        fingerprint(found),
        release);
  }

  /** The same, on a machine whose {@code lib} has nothing added. */
  public BuiltIn withoutAddedJars() {
    return new BuiltIn(applications, code, new ReleaseLoader(release, List.of()));
  }

  /**
   * Guards a test's cluster, whose nodes have the test's class path, and so its applications built
   * in. If one has an index, the node refuses data that was written under another class path,
   * because only a new version rebuilds an index. The program's own indexes never change, which
   * their tests ensure.
   *
   * @param folder keeps the class path's fingerprint, as {@code APPLICATION.built-in}
   */
  void requireUnchangedIndexes(Path folder) throws IOException {
    for (Application application : applications) {
      if (application.getClass().getName().startsWith("io.tidemark.")) {
        continue;
      }
      Path jar = homeOf(application.getClass());
      boolean hasIndex = application.tables().stream().anyMatch(each -> !each.indexes().isEmpty());
      List<Path> code = Stream.concat(Stream.of(jar), ReleaseLoader.classPath().stream()).toList();
      byte[] now = Longs.toByteArray(hasIndex ? fingerprintOf(code) : 0);
      String name = application.name() + ".built-in";
      if (Files.exists(folder.resolve(name))) {
        if (Arrays.equals(now, Files.readAllBytes(folder.resolve(name)))) {
          continue;
        }
        if (hasIndex) {
          throw new IOException(
              jar
                  + " or the rest of the class path has changed, and its indexes would not be"
                  + " rebuilt. Start with no data. To keep data across builds, take it off the class path and list it under applications");
        }
      }
      new FileDisk(folder).replace(name, ByteBuffer.wrap(now));
    }
  }

  private static long fingerprint(List<Application> applications) throws IOException {
    List<Path> code = new ArrayList<>(List.of(homeOf(Catalog.class)));
    applications.forEach(application -> code.add(homeOf(application.getClass())));
    return fingerprintOf(code.stream().filter(Files::isRegularFile).toList());
  }

  /**
   * Of the entries' checksums, which two builds of one source share although their dates differ.
   */
  private static long fingerprintOf(List<Path> code) throws IOException {
    Hasher hasher = Hashing.farmHashFingerprint64().newHasher();
    for (Path jar : Iterables.filter(code, Files::isRegularFile)) {
      try (var entries = new ZipFile(jar.toFile())) {
        entries.stream()
            .filter(entry -> !entry.getName().startsWith("META-INF/"))
            .mapToLong(ZipEntry::getCrc)
            .sorted()
            .forEach(hasher::putLong);
      }
    }
    for (Path classes : Iterables.filter(code, Files::isDirectory)) {
      try (Stream<Path> tree = Files.walk(classes)) {
        for (Path file : tree.filter(Files::isRegularFile).sorted().toList()) {
          hasher.putInt(MoreFiles.asByteSource(file).hash(Hashing.crc32()).asInt());
        }
      }
    }
    return hasher.hash().asLong();
  }

  private static Path homeOf(Class<?> type) {
    return Path.of(URI.create(type.getProtectionDomain().getCodeSource().getLocation().toString()));
  }
}
