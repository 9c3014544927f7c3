package io.tidemark.store.embedded;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.zip.ZipEntry;
import org.jspecify.annotations.Nullable;

/**
 * The jars of a class path, with those that their manifests add to it. They are found as the JDK's
 * loader finds them: it follows the links on the class path, but takes a manifest's entries as
 * URLs.
 */
final class ClassPath {
  private static final Splitter URLS =
      Splitter.on(CharMatcher.anyOf(" \t\n\r\f")).omitEmptyStrings();
  private static final CharMatcher URL_SYNTAX = CharMatcher.anyOf("%:#?");

  private final Map<File, Long> checksums = new LinkedHashMap<>();

  private final Instant started;

  private ClassPath(Instant started) {
    this.started = started;
  }

  /**
   * Changes with any of the jars. Empty if classes can come from anywhere else, or if a jar has
   * been replaced since the program started, which may thus be running the former one.
   */
  static Optional<String> fingerprint(String classPath, Instant started) {
    var jars = new ClassPath(started);
    try {
      for (String entry : Splitter.on(File.pathSeparator).split(classPath)) {
        jars.requireUnchanged(Path.of(entry));
        jars.add(new File(entry).getCanonicalFile());
      }
    } catch (IOException | IllegalArgumentException noJar) {
      return Optional.empty();
    }
    return Optional.of(jars.checksums.values().toString());
  }

  private void add(File file) throws IOException {
    if (checksums.containsKey(file)) {
      return;
    }
    try (var jar = new JarFile(file)) {
      checksums.put(
          file, jar.stream().mapToLong(ZipEntry::getCrc).reduce(0, (sum, crc) -> 31 * sum + crc));
      requireUnchanged(file.toPath());
      for (String url : URLS.split(addedBy(jar.getManifest()))) {
        if (URL_SYNTAX.matchesAnyOf(url)) {
          throw new IOException(url + " is more than a path");
        }
        Path path = file.toPath().resolveSibling(url);
        File added = (url.startsWith("/") ? path : path.normalize()).toFile();
        // Libraries often name jars that are not there, and the loader passes over those.
        if (added.exists()) {
          add(added);
        }
      }
    }
  }

  /** A release may also be put in place by moving a folder, or by changing a link. */
  private void requireUnchanged(Path file) throws IOException {
    var _ = file.toRealPath(); // Refuses a circle of links.
    for (Path part = file.toAbsolutePath(); part.getParent() != null; part = part.getParent()) {
      // A folder changes with each new file in it, but a move also changes the folder above.
      if (hasChanged(part)
          && (!Files.isDirectory(part, NOFOLLOW_LINKS) || hasChanged(part.resolve("..")))) {
        throw new IOException(part + " has changed");
      }
      if (Files.isSymbolicLink(part)) {
        requireUnchanged(part.resolveSibling(Files.readSymbolicLink(part)));
      }
    }
  }

  private boolean hasChanged(Path file) throws IOException {
    var changed = (FileTime) Files.getAttribute(file, "unix:ctime", NOFOLLOW_LINKS);
    return changed.toInstant().isAfter(started);
  }

  private static String addedBy(@Nullable Manifest manifest) {
    return manifest == null
        ? ""
        : Strings.nullToEmpty(manifest.getMainAttributes().getValue(Attributes.Name.CLASS_PATH));
  }
}
