package io.tidemark.store.embedded;

import java.io.IOException;
import java.nio.file.Path;

/** Runs a class of the tests in a process of its own, with its errors among its output. */
final class OtherProgram {
  private OtherProgram() {}

  static Process start(Class<?> main, Path folder) throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String classes = System.getProperty("java.class.path");
    return new ProcessBuilder(java, "-Xmx512m", "-cp", classes, main.getName(), folder.toString())
        .redirectErrorStream(true)
        .start();
  }
}
