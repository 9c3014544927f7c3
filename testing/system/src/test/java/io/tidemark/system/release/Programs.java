package io.tidemark.system.release;

import static org.junit.jupiter.api.Assertions.fail;
import static org.junit.jupiter.api.Assumptions.abort;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/** Programs that some tests need and a user may lack. */
public final class Programs {
  private Programs() {}

  /**
   * Returns where a program is on the path. If it is not, this skips the calling test, or where
   * CI=true fails it.
   */
  @CanIgnoreReturnValue
  public static Path assumeInstalled(String program) {
    Optional<Path> found =
        Stream.of(System.getenv("PATH").split(":", -1))
            .map(folder -> Path.of(folder, program))
            .filter(Files::isExecutable)
            .findFirst();
    if (found.isEmpty()) {
      skipUnlessInCi(program + " is not on the PATH");
    }
    return found.orElseThrow();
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
