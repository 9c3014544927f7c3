package io.tidemark.system.release;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.tidemark.admin.Inventory;
import io.tidemark.lab.cluster.ClusterFile;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.lab.cluster.Ports;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.system.docs.Command;
import io.tidemark.system.docs.Page;
import io.tidemark.system.operate.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The archive, unpacked far from the checkout, on a Java with no compiler and beside no Maven. */
class ArchiveIT {
  private static final Path JDK_TOOLS = Path.of(System.getProperty("java.home"), "bin");

  /** What a packaged Java runtime has beyond Java SE, and Tidemark uses. */
  private static final String RUNTIME_MODULES =
      "java.se,jdk.unsupported,jdk.management,jdk.net,jdk.jfr,jdk.httpserver";

  private static final List<String> SHELL_TOOLS = List.of("dirname", "readlink", "sed", "env");

  /** Runs the command that follows with nothing of this process's environment. */
  private static final String BARE =
      "env -i TIDEMARK_CACHE=off PATH=\"$PWD/tools\" JAVA_HOME=\"$PWD/jre\""
          + " TIDEMARK_JAVA_OPTIONS=\"$TIDEMARK_JAVA_OPTIONS\" ";

  private static final Pattern LINKED_FILE = Pattern.compile("]\\((?!https?:)([^)#]+)");
  private static final Pattern OWN_ARTIFACT =
      Pattern.compile(
          "<dependency>\\s*<groupId>io.tidemark</groupId>\\s*<artifactId>(tidemark-(?!parent|known-issue)[\\w-]+)<");
  private static final Pattern SCRIPT = Pattern.compile("\\bbin/[\\w-]+");

  @TempDir static Path folder;
  private static Shell shell;

  @BeforeAll
  static void install() throws IOException {
    shell = new Shell(folder);
    shell.ok("mkdir tools 'opt dir'");
    shell.ok(
        "tar xzf '%s'/tidemark-*.tar.gz -C 'opt dir' --strip-components 1"
            .formatted(Path.of("../../cli/target").toAbsolutePath()));
    shell.ok("'%s/jlink' --add-modules %s --output jre".formatted(JDK_TOOLS, RUNTIME_MODULES));
    for (String tool : SHELL_TOOLS) {
      shell.ok("cp \"$(command -v %s)\" tools/".formatted(tool));
    }
    Files.createSymbolicLink(
        folder.resolve("tools/tidemark"), folder.resolve("opt dir/bin/tidemark"));
  }

  @Test
  void itStaysSmallEnoughToPassAround() throws IOException {
    try (var archives =
        Files.newDirectoryStream(Path.of("../../cli/target"), "tidemark-*.tar.gz")) {
      assertThat(Files.size(archives.iterator().next())).isLessThanOrEqualTo(80_000_000);
    }
  }

  @Test
  void noOptionTurnsOffTheCollectionsThatANodeAsksFor() throws IOException {
    String options = "TIDEMARK_JAVA_OPTIONS='-XX:+DisableExplicitGC -XX:+PrintFlagsFinal' ";

    assertThat(shell.ok(BARE + options + "tidemark version"))
        .containsPattern("DisableExplicitGC += false");
  }

  @Test
  void itHoldsTheManualAndNoTestTools() {
    Path home = folder.resolve("opt dir");
    assertThat(home.resolve("docs/operations.md")).isNotEmptyFile();
    for (String type :
        List.of(
            "api/procedure/Transaction",
            "client/TidemarkClient",
            "ledger/Transfer",
            "store/embedded/EmbeddedStore")) {
      assertThat(home.resolve("docs/javadoc/io/tidemark/" + type + ".html")).isNotEmptyFile();
    }
    assertThat(home.resolve("conf/tidemark.service")).isNotEmptyFile();
    assertThat(home.resolve("lib"))
        .isDirectoryNotContaining("regex:.*/(junit|archunit|htrace|tidemark-(ycsb|sim))[^/]*");
  }

  /** The examples' own builds use the same poms and jars, installed. */
  @Test
  void itsMavenRepositoryHasAllThatTheExamplesNeedOfTidemark() throws IOException {
    Path home = folder.resolve("opt dir");
    var poms = new ArrayDeque<Path>();
    Stream.of("tickets", "settlement")
        .forEach(example -> poms.add(home.resolve("examples/" + example + "/pom.xml")));
    var needed = new TreeSet<String>();
    while (!poms.isEmpty()) {
      for (var match : OWN_ARTIFACT.matcher(Files.readString(poms.remove())).results().toList()) {
        String artifact = match.group(1);
        if (needed.add(artifact)) {
          Path version =
              MoreFiles.listFiles(home.resolve("maven/io/tidemark/" + artifact)).getFirst();
          String stem = artifact + "-" + version.getFileName();
          poms.add(version.resolve(stem + ".pom"));
          assertThat(version.resolve(stem + ".jar"))
              .hasSameBinaryContentAs(home.resolve("lib/" + stem + ".jar"));
        }
      }
    }
    assertThat(needed).contains("tidemark-api", "tidemark-lab", "tidemark-log");
    assertThat(home.resolve("maven/io/tidemark/tidemark-parent"))
        .isDirectoryRecursivelyContaining("glob:**.pom");
  }

  @Test
  void itsManualLinksOnlyToFilesThatItHolds() throws IOException {
    try (Stream<Path> files = Files.walk(folder.resolve("opt dir"))) {
      for (Path page : files.filter(file -> file.toString().endsWith(".md")).toList()) {
        assertThat(LINKED_FILE.matcher(Files.readString(page)).results())
            .allSatisfy(link -> assertThat(page.resolveSibling(link.group(1))).exists());
      }
    }
  }

  @Test
  void itsReadmeNamesOnlyScriptsThatItHolds() throws IOException {
    Path readme = folder.resolve("opt dir/README.md");

    assertThat(SCRIPT.matcher(Files.readString(readme)).results())
        .isNotEmpty()
        .allSatisfy(script -> assertThat(readme.resolveSibling(script.group())).isExecutable());
  }

  @Test
  void itRefusesToRunIfItWasUnpackedOverAnotherRelease() throws IOException {
    Path other = Files.createFile(folder.resolve("opt dir/lib/tidemark-cli-0.0.1.jar"));
    try {
      assertThat(shell.run(BARE + "tidemark --version").output()).contains("several releases");
    } finally {
      Files.delete(other);
    }
  }

  @Test
  void itPrintsAllLettersThoughOneLocaleIsNotInstalled() throws IOException {
    String locales = "env -u LC_ALL LANG=C.UTF-8 LC_PAPER=xx_XX.UTF-8 ";

    assertThat(shell.run(locales + "tidemark \"$(printf 'pr\\303\\274fen')\"").output())
        .contains("prüfen");
  }

  /** The commands are the manual's, but for the port. */
  @Test
  void itRunsAnApplicationThatItHasNeverSeen() throws IOException {
    packageTheExample();
    String host = "=127.0.0.1:" + Ports.find(3);
    var commands = new ArrayDeque<String>();
    for (Command command : new Page("docs/procedures.md").commands()) {
      if (command.text().startsWith("tidemark ")) {
        commands.add(BARE + command.text().replace("=127.0.0.1", host));
      }
    }
    while (!commands.element().endsWith("&")) {
      shell.ok(commands.remove());
    }
    ClusterFile cluster = ClusterFile.read(folder.resolve("box"));
    Inventory.Node only = cluster.nodes().getFirst();

    try (Shell.Job node = shell.start(commands.remove().replace("&", ""))) {
      node.awaitOutput("is listening");
      shell.eventually(BARE + "tidemark status --dir box", " possible");
      var output = new StringBuilder();
      for (String command : commands) {
        output.append(shell.ok(command));
      }
      assertThat(output).containsSubsequence("Committed", "Committed", "opera/1");
      assertThat(shell.ok("curl -sSf " + only.operations() + "/metrics")).contains("tidemark_");
      assertThat(Path.of("/proc/" + node.process().pid() + "/environ"))
          .content()
          .contains("GLIBC_TUNABLES=glibc");
      assertThat(node.output()).doesNotContain("ERROR", "NoClassDefFound");
    } finally {
      LocalCluster.delete(NodeConfig.defaultWitness(cluster.cluster(), only.name()));
    }
  }

  @Test
  void itRunsTheDemo() throws IOException {
    String small = "tidemark demo --nodes 1 --accounts 200 --rate 50 --base-port " + Ports.find(3);
    try (Shell.Job demo = shell.start(BARE + small)) {
      demo.awaitOutput("Committed/s");
      shell.ok(BARE + "tidemark ledger audit");
      demo.process().destroy();
      demo.finish();
    }
  }

  private static void packageTheExample() throws IOException {
    Path sources = Path.of("../../examples/tickets/src/main").toAbsolutePath();
    shell.ok("mkdir -p examples/tickets/target");
    shell.ok(
        "'%s/javac' -cp 'opt dir/lib/*' -d classes '%s'/java/com/example/tickets/*.java"
            .formatted(JDK_TOOLS, sources));
    shell.ok(
        "'%s/jar' cf examples/tickets/target/tickets.jar -C classes . -C '%s/resources' ."
            .formatted(JDK_TOOLS, sources));
  }
}
