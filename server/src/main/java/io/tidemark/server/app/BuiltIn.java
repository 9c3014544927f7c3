package io.tidemark.server.app;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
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
 */
public record BuiltIn(List<Application> applications, long code) {
  public static BuiltIn load() throws IOException {
    List<Application> found =
        ServiceLoader.load(Application.class, BuiltIn.class.getClassLoader()).stream()
            .map(ServiceLoader.Provider::get)
            .toList();
    return new BuiltIn(
        Stream.concat(found.stream(), Stream.of(new Forgetting(), new FinishUpgrade())).toList(),
        fingerprint(found));
  }

  /**
   * Refuses a user's application on the class path, such as a jar in {@code lib}, if it has an
   * index and its jar has changed since the last start. Only a new version rebuilds an index, and
   * such an application has none. The program's own indexes never change, which their tests ensure.
   *
   * @param folder keeps each jar's fingerprint, as {@code APPLICATION.built-in}
   */
  void requireUnchangedIndexes(Path folder) throws IOException {
    for (Application application : applications) {
      if (application.getClass().getName().startsWith("io.tidemark.")) {
        continue;
      }
      Path jar = homeOf(application.getClass());
      byte[] now = Longs.toByteArray(fingerprintOf(List.of(jar)));
      String name = application.name() + ".built-in";
      if (Files.exists(folder.resolve(name))) {
        if (Arrays.equals(now, Files.readAllBytes(folder.resolve(name)))) {
          continue;
        }
        if (application.tables().stream().anyMatch(table -> !table.indexes().isEmpty())) {
          throw new IOException(
              jar
                  + " has changed, and on the class path its indexes would not be rebuilt. Move it"
                  + " elsewhere, and list it under applications in node.toml");
        }
      }
      new FileDisk(folder).replace(name, ByteBuffer.wrap(now));
    }
  }

  private static long fingerprint(List<Application> applications) throws IOException {
    List<Path> code = new ArrayList<>(List.of(homeOf(Catalog.class)));
    applications.forEach(application -> code.add(homeOf(application.getClass())));
    return fingerprintOf(code);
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
    return hasher.hash().asLong();
  }

  private static Path homeOf(Class<?> type) {
    return Path.of(URI.create(type.getProtectionDomain().getCodeSource().getLocation().toString()));
  }
}
