package io.tidemark.system.release;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tidemark.system.operate.Shell;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** A release, built from this repository's history and kept until {@code mvn clean}. */
record PreviousRelease(String version, String commit) {
  static final PreviousRelease THIRD =
      new PreviousRelease("0.3.0", "7e9014ae6148ed72de70c9991e9c8c9ee15e4e75");
  static final PreviousRelease FOURTH =
      new PreviousRelease("0.4.0", "903f8db4e7b40834f473ff48b6b227b241db88bc");
  static final PreviousRelease LAST =
      new PreviousRelease("0.5.0", "e416c52bba955d58258822a90042cdffeb32df31");

  private static final Path CHECKOUT = Path.of("../..").toAbsolutePath();

  /**
   * The folder of its install. A shallow clone, or a copy without {@code .git}, lacks that commit.
   * The calling test is then skipped, in CI too, since no package can supply it.
   */
  Path install(Path scratch) throws IOException {
    Path home = Path.of("target", "releases", commit).toAbsolutePath();
    // Tests in other processes may ask for it at the same time.
    Path lock = Files.createDirectories(home.getParent()).resolve(commit + ".lock");
    try (var file = FileChannel.open(lock, CREATE, WRITE);
        var _ = file.lock()) {
      return Files.exists(home) ? home : build(scratch, home);
    }
  }

  private Path build(Path scratch, Path home) throws IOException {
    Programs.assumeInstalled("git");
    var shell = new Shell(Files.createDirectories(scratch));
    Path sources = scratch.resolve("sources.tar");
    Shell.Result archived =
        shell.run("git -C '%s' archive -o '%s' %s".formatted(CHECKOUT, sources, commit));
    if (archived.exitCode() != 0) {
      Programs.skip(
          "this checkout lacks the history of " + version + ": " + archived.output().strip());
    }
    shell.ok("tar xf sources.tar");
    shell.ok("cp '%s' .mvn".formatted(CHECKOUT.resolve(".mvn/jvm.config"))); // Halves the build.
    shell.ok("mvn --batch-mode --quiet -Dquick --projects cli --also-make package");
    Path copy = Files.createTempDirectory(home.getParent(), "partial");
    shell.ok("cp -R cli/target/tidemark/. '" + copy + "'");
    return Files.move(copy, home);
  }
}
