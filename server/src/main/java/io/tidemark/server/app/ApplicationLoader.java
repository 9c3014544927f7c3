package io.tidemark.server.app;

import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.security.CodeSource;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.zip.ZipFile;

/** Loads an application's jars through the {@link ClassRewriter}. */
final class ApplicationLoader extends URLClassLoader {
  private record OpenJar(URL url, JarFile file) {}

  /** Like the superclass's, these close once the loader is collected. */
  private final List<OpenJar> jars = new ArrayList<>();

  static {
    registerAsParallelCapable();
  }

  ApplicationLoader(List<Path> files, ClassLoader release) throws IOException {
    super("applications", new URL[0], release);
    for (Path file : files) {
      URL url = file.toUri().toURL();
      addURL(url);
      jars.add(
          new OpenJar(url, new JarFile(file.toFile(), true, ZipFile.OPEN_READ, Runtime.version())));
    }
  }

  @Override
  public void close() throws IOException {
    super.close();
    for (OpenJar jar : jars) {
      jar.file().close();
    }
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    for (OpenJar jar : jars) {
      JarEntry entry = jar.file().getJarEntry(name.replace('.', '/') + ".class");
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

  /**
   * All classes of a package must have the same signers, and those of a sealed one the same jar.
   */
  private Class<?> define(String name, OpenJar jar, JarEntry entry) throws IOException {
    byte[] code;
    try (InputStream in = jar.file().getInputStream(entry)) {
      code = ClassRewriter.rewrite(in.readAllBytes()); // Only now are its signers known.
    }
    Manifest manifest = jar.file().getManifest();
    if (manifest != null && name.contains(".")) {
      try {
        definePackage(name.substring(0, name.lastIndexOf('.')), manifest, jar.url());
      } catch (IllegalArgumentException _) {
        // Another class of the package came first.
      }
    }
    return defineClass(
        name, code, 0, code.length, new CodeSource(jar.url(), entry.getCodeSigners()));
  }
}
