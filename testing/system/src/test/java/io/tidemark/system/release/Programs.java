package io.tidemark.system.release;

import static org.junit.jupiter.api.Assertions.fail;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Programs that some tests need and a user may lack. */
public final class Programs {
  private Programs() {}

  /** Skips the calling test if the program is not on the path; where CI=true, fails it. */
  public static void assumeInstalled(String program) {
    if (Stream.of(System.getenv("PATH").split(":", -1))
        .anyMatch(folder -> Files.isExecutable(Path.of(folder, program)))) {
      return;
    }
    skipUnlessInCi(program + " is not on the PATH");
  }

  /** Likewise if a command fails, as one does that imports a library which is not installed. */
  public static void assumeWorks(String... command) throws IOException {
    if (new ProcessBuilder(command).start().onExit().join().exitValue() != 0) {
      skipUnlessInCi("'" + String.join(" ", command) + "' fails");
    }
  }

  private static void skipUnlessInCi(String reason) {
    if ("true".equals(System.getenv("CI"))) {
      fail(reason + ", and CI skips nothing");
    }
    skip(reason);
  }

  /** Skips the calling test, and says why. */
  static void skip(String reason) {
    System.err.println("SKIPPED a test, because " + reason);
    abort(reason);
  }
}
