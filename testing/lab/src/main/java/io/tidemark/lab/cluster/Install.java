package io.tidemark.lab.cluster;

import io.tidemark.log.Membership;
import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The code that a local cluster's nodes run: this process's own, or that of another release. */
record Install(List<Path> entries) {
  /** This process's class path, made absolute because a node runs in its own folder. */
  static Install own() {
    return new Install(
        Stream.of(System.getProperty("java.class.path").split(":", -1))
            .map(entry -> Path.of(entry).toAbsolutePath())
            .toList());
  }

  /** The release that is unpacked in this folder. */
  static Install in(Path home) throws IOException {
    Path lib = home.toAbsolutePath().resolve("lib");
    if (!Files.isDirectory(lib)) {
      throw new IllegalArgumentException(home + " is no unpacked release: it has no folder lib");
    }
    try (Stream<Path> jars = Files.list(lib)) {
      return new Install(jars.sorted().toList());
    }
  }

  String classPath() {
    return entries.stream().map(Path::toString).collect(Collectors.joining(":"));
  }

  /** One of the files in {@code conf/}, from which the launcher starts a node too. */
  byte[] shipped(String file) throws IOException {
    return resource(Install.class.getPackageName().replace('.', '/') + "/" + file)
        .orElseThrow(() -> new IllegalArgumentException("the nodes' release lacks " + file));
  }

  /** The newest protocol of this release, with which its own tools would found a cluster. */
  int protocol() throws IOException {
    try (URLClassLoader loader = loader()) {
      return loader.loadClass(Membership.class.getName()).getField("NEWEST_PROTOCOL").getInt(null);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("the nodes' release does not name its protocol", e);
    }
  }

  private URLClassLoader loader() throws IOException {
    var urls = new URL[entries.size()];
    for (int i = 0; i < urls.length; i++) {
      urls[i] = entries.get(i).toUri().toURL();
    }
    return new URLClassLoader(urls, ClassLoader.getPlatformClassLoader());
  }

  private Optional<byte[]> resource(String name) throws IOException {
    try (URLClassLoader loader = loader();
        InputStream in = loader.getResourceAsStream(name)) {
      return in == null ? Optional.empty() : Optional.of(in.readAllBytes());
    }
  }
}
