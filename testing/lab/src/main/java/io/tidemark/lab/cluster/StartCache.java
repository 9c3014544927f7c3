package io.tidemark.lab.cluster;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The ahead-of-time cache that the launcher has trained for nodes, lent to the nodes of tests,
 * which spend much of their processor time on starting.
 */
public final class StartCache {
  /** Names a folder that {@code bin/start-caches.sh} has filled for this build's distribution. */
  public static final String VARIABLE = "TIDEMARK_TEST_CACHE";

  private final Path folder;
  private final Install install;

  private StartCache(Path folder, Install install) {
    this.folder = folder;
    this.install = install;
  }

  /** The cache, if there is one and the nodes run this process's own code. */
  static Optional<StartCache> of(Install install) {
    return Optional.ofNullable(System.getenv(VARIABLE))
        .filter(_ -> install.equals(Install.own()))
        .map(folder -> new StartCache(Path.of(folder), install));
  }

  /** A cache fits only a class path that begins with the jars on which it was trained. */
  List<String> jvmOptions() {
    Path lib = folder.resolve("install");
    Stream<Path> others =
        install.entries().stream().filter(entry -> !Files.exists(lib.resolve(entry.getFileName())));
    String classPath =
        Stream.concat(Stream.of(lib.resolve("*")), others)
            .map(Path::toString)
            .collect(Collectors.joining(":"));
    return List.of(
        "-XX:AOTCache=" + folder.resolve("node.aot"), "-Xlog:aot*=off,cds*=off", "-cp", classPath);
  }
}
