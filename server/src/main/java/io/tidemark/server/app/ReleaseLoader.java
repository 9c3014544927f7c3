package io.tidemark.server.app;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.JarURLConnection;
import java.net.URI;
import java.net.URL;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The program's classes and resources, without those of the jars that a user has added to {@code
 * lib}. Applications see the program through this loader, so they can reach an added jar only as a
 * part of their own version. Otherwise replacing that jar could change an index's keys unnoticed.
 */
public final class ReleaseLoader extends ClassLoader {
  /** The build lists the release's libraries here, in the jar of the command line. */
  private static final String LIBRARIES = "io/tidemark/cli/libraries";

  /** The build makes this library itself, so it is not in that list. */
  private static final String TRIMMED = "trimmed-libraries.jar";

  private final ClassLoader program;
  private final List<Path> addedJars;

  ReleaseLoader(ClassLoader program, List<Path> addedJars) {
    super("release", program);
    this.program = program;
    this.addedJars = addedJars;
  }

  /** Looks for added jars beside the release's own. There are none if no release is installed. */
  static ReleaseLoader ofThisProcess() throws IOException {
    ClassLoader program = Objects.requireNonNull(ReleaseLoader.class.getClassLoader());
    URL list = program.getResource(LIBRARIES);
    Path own = list == null ? null : jarOf(list);
    List<Path> added = new ArrayList<>();
    if (list != null && own != null) {
      List<String> shipped = Splitter.on(':').splitToList(Resources.toString(list, UTF_8).strip());
      List<Path> classPath = classPath();
      Path lib = folderOf(own, classPath);
      for (Path jar : classPath) {
        String name = String.valueOf(jar.getFileName());
        boolean isShipped = shipped.contains("lib/" + name) || name.equals(TRIMMED);
        if (!isShipped && Objects.equals(lib, jar.getParent()) && !real(jar).equals(own)) {
          added.add(real(jar));
        }
      }
    }
    return new ReleaseLoader(program, added);
  }

  /** The class path's entries, sorted, since Java lists {@code lib/*} in no fixed order. */
  static List<Path> classPath() {
    return Splitter.on(File.pathSeparator)
        .splitToStream(System.getProperty("java.class.path", ""))
        .map(entry -> Path.of(entry).toAbsolutePath())
        .sorted()
        .toList();
  }

  /** The jars that this loader hides, in the order of their names. */
  List<Path> addedJars() {
    return addedJars;
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    String file = name.replace('.', '/') + ".class";
    if (!addedJars.isEmpty() && program.getResource(file) != null && getResource(file) == null) {
      throw new ClassNotFoundException(name);
    }
    return program.loadClass(name);
  }

  @Override
  public @Nullable URL getResource(String name) {
    try {
      Enumeration<URL> found = getResources(name);
      return found.hasMoreElements() ? found.nextElement() : null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public Enumeration<URL> getResources(String name) throws IOException {
    List<URL> visible = new ArrayList<>();
    for (URL resource : Collections.list(program.getResources(name))) {
      Path jar = jarOf(resource);
      if (jar == null || !addedJars.contains(jar)) {
        visible.add(resource);
      }
    }
    return Collections.enumeration(visible);
  }

  /** The folder in which the class path names a jar, which may be a link to another place. */
  private static @Nullable Path folderOf(Path jar, List<Path> classPath) throws IOException {
    for (Path entry : classPath) {
      if (real(entry).equals(jar)) {
        return entry.getParent();
      }
    }
    return null;
  }

  private static @Nullable Path jarOf(URL resource) throws IOException {
    return resource.openConnection() instanceof JarURLConnection entry
        ? real(Path.of(URI.create(entry.getJarFileURL().toString())))
        : null;
  }

  private static Path real(Path path) throws IOException {
    return path.toFile().getCanonicalFile().toPath();
  }
}
