package io.tidemark.server.node;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Catalog;
import java.io.IOException;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.ServiceLoader;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The applications on the class path and in the configured jars.
 *
 * @param fromJars the tables that the jars declare, in which nodes may differ
 * @param code a fingerprint of the store and the applications, equal on nodes that run the same
 */
record Applications(Catalog catalog, List<Table> fromJars, long code) {
  private static final Logger LOG = LoggerFactory.getLogger(Applications.class);
  private static final String SERVICES = "META-INF/services/" + Application.class.getName();

  static Applications load(List<Path> jars) throws IOException {
    URL[] urls = new URL[jars.size()];
    boolean declared = jars.isEmpty();
    for (int i = 0; i < urls.length; i++) {
      declared |= declaresApplications(jars.get(i));
      urls[i] = jars.get(i).toUri().toURL();
    }
    if (!declared) {
      throw new IOException("none of " + jars + " names an application's class in " + SERVICES);
    }
    var loader = new URLClassLoader("applications", urls, Applications.class.getClassLoader());
    List<Application> found = find(loader);
    List<String> builtIn = find(loader.getParent()).stream().map(Application::name).toList();
    LOG.info("Loaded {}", found.stream().map(Application::name).toList());
    return new Applications(
        Catalog.of(found),
        found.stream()
            .filter(application -> !builtIn.contains(application.name()))
            .flatMap(application -> application.tables().stream())
            .toList(),
        fingerprint(jars, found));
  }

  /**
   * Of the entries' checksums, which two builds of one source share although their dates differ.
   */
  private static long fingerprint(List<Path> jars, List<Application> applications)
      throws IOException {
    List<Path> code = new ArrayList<>(jars);
    code.add(homeOf(Catalog.class));
    applications.forEach(application -> code.add(homeOf(application.getClass())));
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

  /** A class loader passes over what it cannot open. */
  private static boolean declaresApplications(Path jar) throws IOException {
    try (var file = new ZipFile(jar.toFile())) {
      return file.getEntry(SERVICES) != null;
    } catch (ZipException e) {
      throw new IOException(jar + " is not a jar, or was cut short: " + e.getMessage(), e);
    }
  }

  private static List<Application> find(ClassLoader loader) {
    return ServiceLoader.load(Application.class, loader).stream()
        .map(ServiceLoader.Provider::get)
        .toList();
  }
}
