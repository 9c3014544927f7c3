package io.tidemark.server.app;

import io.tidemark.store.os.ForeignFailure;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Enumeration;
import java.util.List;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Loads an application's jars from memory, through the {@link ClassRewriter}. */
final class ApplicationLoader extends URLClassLoader {
  static final String NAME = ForeignFailure.JAR_LOADER;

  private final List<Path> files;
  private volatile Reference<List<JarInMemory>> lastRead = new WeakReference<>(null);

  /** Null once the version is unloaded. */
  private volatile @Nullable List<JarInMemory> held;

  static {
    registerAsParallelCapable();
  }

  ApplicationLoader(List<Path> files, ClassLoader release) throws IOException {
    super(NAME, new URL[0], release);
    this.files = files;
    holdJars();
    jars().forEach(jar -> addURL(jar.url()));
  }

  /** From now on, no class or resource needs the disk. */
  void holdJars() throws IOException {
    held = readJars();
  }

  /**
   * Lets the jars' memory go, since an application's threads or thread-locals can keep its loader
   * for good. Code that still runs has them read again.
   */
  void releaseJars() {
    held = null;
  }

  List<JarInMemory> jars() {
    List<JarInMemory> jars = held;
    try {
      return jars != null ? jars : readJars();
    } catch (IOException e) {
      throw new UncheckedIOException(e); // Java would never look for a missing class again.
    }
  }

  private List<JarInMemory> readJars() throws IOException {
    List<JarInMemory> jars = lastRead.get();
    if (jars == null) {
      jars = new ArrayList<>();
      for (Path file : files) {
        jars.add(new JarInMemory(file));
      }
      lastRead = new WeakReference<>(jars);
    }
    return jars;
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    for (JarInMemory jar : jars()) {
      JarInMemory.Entry entry = jar.entry(name.replace('.', '/') + ".class");
      if (entry != null) {
        try {
          return define(name, jar, entry);
        } catch (IOException e) {
          throw new ClassNotFoundException(name, e);
        }
      }
    }
    return super.findClass(name); // A manifest's Class-Path may name further jars.
  }

  @Override
  public @Nullable URL findResource(String name) {
    return holdersOf(name)
        .findFirst()
        .map(jar -> jar.resource(name))
        .orElseGet(() -> super.findResource(name));
  }

  @Override
  public Enumeration<URL> findResources(String name) throws IOException {
    Stream<URL> elsewhere =
        Collections.list(super.findResources(name)).stream()
            .filter(
                url ->
                    holdersOf(name)
                        .noneMatch(jar -> url.toString().startsWith(jar.resourcePrefix())));
    return Collections.enumeration(
        Stream.concat(holdersOf(name).map(jar -> jar.resource(name)), elsewhere).toList());
  }

  /** The superclass would also open the jar's file, and take an error of that for no resource. */
  @Override
  public @Nullable InputStream getResourceAsStream(String name) {
    URL found = getResource(name);
    try {
      return found == null ? null : found.openStream();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Stream<JarInMemory> holdersOf(String name) {
    return jars().stream().filter(jar -> jar.entry(name) != null);
  }

  /**
   * All classes of a package must have the same signers, and those of a sealed one the same jar.
   */
  private Class<?> define(String name, JarInMemory jar, JarInMemory.Entry entry)
      throws IOException {
    byte[] code;
    try (InputStream in = entry.open()) {
      code = ClassRewriter.rewrite(in.readAllBytes());
    }
    Manifest manifest = jar.manifest();
    if (manifest != null && name.contains(".")) {
      try {
        definePackage(name.substring(0, name.lastIndexOf('.')), manifest, jar.url());
      } catch (IllegalArgumentException _) {
        // Another class of the package came first.
      }
    }
    return defineClass(name, code, 0, code.length, entry.source());
  }
}
