package io.tidemark.store.embedded;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Funnels;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.tidemark.api.procedure.Application;
import io.tidemark.api.procedure.Index;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.Catalog;
import io.tidemark.store.app.ApplicationVersion;
import io.tidemark.store.app.HeldVersions;
import io.tidemark.store.app.Library;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The applications that a store is opened with, as one version of one application. The version
 * changes with their declarations, and, if they have indexes, with the program's jars and with the
 * extractors that it has chosen from them.
 */
record OwnCode(String version, ApplicationVersion code) implements Library {
  static final String NAME = "embedded";

  static OwnCode of(List<Application> applications) {
    return of(applications, OwnCode::origin);
  }

  /** Likewise, with a function that stands for the code from which a class was loaded. */
  static OwnCode of(List<Application> applications, Function<Class<?>, String> origin) {
    var _ = Catalog.of(applications); // Refuses names that clash.
    Hasher hasher = Hashing.sha256().newHasher();
    for (Application application : applications) {
      for (Table table : application.tables()) {
        hasher.putString(" table " + table.name() + " " + table.layout(), UTF_8);
        for (Index index : table.indexes()) {
          hasher.putString(
              " " + index.name() + " " + origin.apply(index.extractor().getClass()), UTF_8);
          putIdentity(index.extractor(), hasher);
        }
      }
    }
    return new OwnCode(hasher.hash().toString(), new ApplicationVersion(applications));
  }

  @Override
  public HeldVersions holdings() {
    return new HeldVersions(Map.of(NAME, version), Map.of(NAME, List.of(version)));
  }

  @Override
  public @Nullable ApplicationVersion find(String application, String wanted) {
    return application.equals(NAME) && wanted.equals(version) ? code : null;
  }

  /**
   * A lambda's serialized form names its method and holds the values that it has captured. An
   * extractor with no such form counts as new each time. Nothing is ever deserialized.
   */
  private static void putIdentity(Index.Extractor extractor, Hasher hasher) {
    try (var out = new ObjectOutputStream(Funnels.asOutputStream(hasher))) {
      out.writeObject(extractor);
    } catch (IOException notSerializable) {
      hasher.putString(UUID.randomUUID().toString(), UTF_8);
    }
  }

  /** Changes with any jar on the class path. Code from anywhere else counts as new each time. */
  private static String origin(Class<?> type) {
    boolean isOnClassPath =
        ClassLoader.getSystemClassLoader().equals(type.getClassLoader())
            && !type.getModule().isNamed();
    Instant started = Instant.ofEpochMilli(ManagementFactory.getRuntimeMXBean().getStartTime());
    return ClassPath.fingerprint(System.getProperty("java.class.path", ""), started)
        .filter(_ -> isOnClassPath)
        .orElseGet(() -> UUID.randomUUID().toString());
  }
}
