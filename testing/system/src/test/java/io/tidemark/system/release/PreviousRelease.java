package io.tidemark.system.release;

import io.tidemark.system.operate.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The last release, built from this repository's history and kept until {@code mvn clean}. */
final class PreviousRelease {
  static final String VERSION = "0.2.0";

  private static final String COMMIT = "9b9e48e988c60ff21bdfe42fe724f857c3155a01";
  private static final Path CHECKOUT = Path.of("../..").toAbsolutePath();

  private PreviousRelease() {}

  /**
   * The folder of its install. A shallow clone, or a copy without {@code .git}, lacks that commit.
   * The calling test is then skipped, in CI too, since no package can supply it.
   */
  static Path install(Path scratch) throws IOException {
    Path home = Path.of("target", "releases", COMMIT).toAbsolutePath();
    if (Files.exists(home)) {
      return home;
    }
    Programs.assumeInstalled("git");
    var shell = new Shell(Files.createDirectories(scratch));
    Path sources = scratch.resolve("sources.tar");
    Shell.Result archived =
        shell.run("git -C '%s' archive -o '%s' %s".formatted(CHECKOUT, sources, COMMIT));
    if (archived.exitCode() != 0) {
      Programs.skip(
          "this checkout lacks the history of " + VERSION + ": " + archived.output().strip());
    }
    shell.ok("tar xf sources.tar");
    shell.ok("mvn --batch-mode --quiet -Dquick --projects cli --also-make package");
    Path copy = Files.createTempDirectory(Files.createDirectories(home.getParent()), "partial");
    shell.ok("cp -R cli/target/tidemark/. '" + copy + "'");
    return Files.move(copy, home);
  }
}
