package io.tidemark.server.app;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.procedure.Application;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.reflect.AccessFlag;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.jar.JarFile;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;

/**
 * What a jar holds, read without loading any of it.
 *
 * @param isLibrary whether it has no services file for applications
 * @param providers the classes that its services file names
 * @param classes its classes, by their internal names
 * @param references the classes that those use
 */
record Jar(boolean isLibrary, List<String> providers, Set<String> classes, Set<String> references) {
  static final String SERVICES = "META-INF/services/" + Application.class.getName();

  private static final String APPLICATION = Application.class.getName().replace('.', '/');

  /**
   * Reads the file.
   *
   * @param listedAs the path by which messages name it
   */
  static Jar read(Path file, Path listedAs) throws IOException {
    try (var zip = new JarFile(file.toFile(), false, ZipFile.OPEN_READ, Runtime.version())) {
      ZipEntry services = zip.getEntry(SERVICES);
      Set<String> classes = new HashSet<>();
      Set<String> references = new HashSet<>();
      for (ZipEntry entry : zip.versionedStream().toList()) {
        if (entry.getName().endsWith(".class") && !entry.getName().startsWith("META-INF/")) {
          ClassModel type = ClassFile.of().parse(zip.getInputStream(entry).readAllBytes());
          classes.add(type.thisClass().asInternalName());
          for (PoolEntry constant : type.constantPool()) {
            if (constant instanceof ClassEntry used) {
              references.add(used.asInternalName());
            }
          }
          if (services == null && isApplication(type)) {
            throw new IOException(
                "%s holds the application %s, but does not name it in %s"
                    .formatted(
                        listedAs, type.thisClass().asInternalName().replace('/', '.'), SERVICES));
          }
        }
      }
      return new Jar(
          services == null,
          services == null ? List.of() : providers(zip, services),
          classes,
          references);
    } catch (IllegalArgumentException e) {
      throw new IOException(
          listedAs + " has a class that this Java cannot read: " + e.getMessage(), e);
    } catch (ZipException e) {
      throw new IOException(listedAs + " is not a jar, or was cut short: " + e.getMessage(), e);
    }
  }

  boolean uses(Jar other) {
    return other.classes.stream()
        .anyMatch(name -> references.contains(name) && !classes.contains(name));
  }

  /** The program's own applications may come along in a library, and are not the user's mistake. */
  private static boolean isApplication(ClassModel type) {
    String name = type.thisClass().asInternalName();
    return !type.flags().has(AccessFlag.ABSTRACT)
        && type.interfaces().stream().anyMatch(each -> each.asInternalName().equals(APPLICATION))
        && Jar.class.getClassLoader().getResource(name + ".class") == null;
  }

  private static List<String> providers(ZipFile zip, ZipEntry services) throws IOException {
    return new String(zip.getInputStream(services).readAllBytes(), UTF_8)
        .lines()
        .map(line -> line.replaceFirst("#.*", "").strip())
        .filter(line -> !line.isEmpty())
        .toList();
  }
}
