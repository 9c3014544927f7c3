package io.tidemark.system.docs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.tidemark.cli.Main;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What can be checked on every page without a cluster. {@link ManualIT} runs the commands. */
class ManualTest {
  private static final String PAGES = "io.tidemark.system.docs.Page#all";
  private static final Pattern LINK = Pattern.compile("]\\((?!https?:)([^)#]*)(?:#([^)]*))?\\)");
  private static final Pattern CITED_TEST =
      Pattern.compile("`([A-Z]\\w+(?:Test|IT))(?:\\.(\\w+))?`");
  private static final Pattern KNOWN_ISSUE =
      Pattern.compile("(?ms)^ +@KnownIssue\\(.*?void (\\w+)\\(");

  @ParameterizedTest
  @MethodSource(PAGES)
  void theLauncherKnowsEveryVerbAndOptionShown(Page page) {
    for (Command command : page.commands()) {
      command
          .tidemarkArguments()
          .map(
              words ->
                  words.stream().map(w -> w.matches("\\$?TXID") ? "1.1" : w).toArray(String[]::new))
          .ifPresent(
              arguments ->
                  assertThatCode(() -> Main.commandLine().parseArgs(arguments))
                      .as(command.text())
                      .doesNotThrowAnyException());
    }
  }

  @ParameterizedTest
  @MethodSource(PAGES)
  void everyLinkLeadsSomewhere(Page page) {
    for (MatchResult link : LINK.matcher(page.prose()).results().toList()) {
      Path target =
          link.group(1).isEmpty() ? page.path() : page.path().resolveSibling(link.group(1));
      assertThat(target).exists();
      if (link.group(2) != null) {
        assertThat(new Page(target.toString()).anchors()).as(link.group()).contains(link.group(2));
      }
    }
  }

  @ParameterizedTest
  @MethodSource(PAGES)
  void everyTestThatIsCitedExists(Page page) throws IOException {
    List<Path> tests = allSources();
    for (MatchResult cited : CITED_TEST.matcher(page.prose()).results().toList()) {
      String name = cited.group(2) == null ? "class " + cited.group(1) : " " + cited.group(2) + "(";
      assertThat(tests)
          .filteredOn(file -> file.endsWith(cited.group(1) + ".java"))
          .map(Files::readString)
          .withFailMessage("there is no %s", cited.group())
          .anyMatch(source -> source.contains(name));
    }
  }

  @Test
  void theKnownIssuesCiteExactlyTheTestsThatAreExpectedToFail() throws IOException {
    var marked = new ArrayList<String>();
    for (Path file : allSources()) {
      String type = file.getFileName().toString().replace(".java", "");
      KNOWN_ISSUE
          .matcher(Files.readString(file))
          .results()
          .forEach(test -> marked.add("`" + type + "." + test.group(1) + "`"));
    }

    assertThat(CITED_TEST.matcher(new Page("docs/known-issues.md").prose()).results())
        .map(MatchResult::group)
        .hasSameElementsAs(marked);
  }

  @ParameterizedTest
  @MethodSource(PAGES)
  void javaIsFromAnExampleOrCompiles(Page page, @TempDir Path folder) throws IOException {
    var examples = new StringBuilder();
    for (Path file : sources(Page.ROOT.resolve("examples"))) {
      examples.append(Files.readString(file).replaceAll("\\s", ""));
    }
    for (Page.Block block : page.blocks("java")) {
      if (examples.indexOf(block.text().replaceAll("\\s", "")) < 0) {
        assertCompiles(block.text(), folder);
      }
    }
  }

  /** Supplies the imports, and the few variables, that a page may take for granted. */
  private static void assertCompiles(String java, Path folder) throws IOException {
    boolean members = Pattern.compile("(?m)^(static|public|private) ").matcher(java).find();
    Path source = folder.resolve("Example.java");
    Files.writeString(
        source,
        """
      import java.nio.file.*;
      import java.time.*;
      import java.util.*;
      import io.tidemark.api.*;
      import io.tidemark.api.procedure.*;
      import io.tidemark.client.*;
      import io.tidemark.lab.cluster.*;
      import io.tidemark.ledger.*;
      import io.tidemark.store.embedded.*;
      import %s.Snapshot;
      class Example {
        TidemarkClient client; Write write; Bytes key; long total; Path myJar;
        %s
      }
      """
            .formatted(
                java.contains("EmbeddedStore") ? "io.tidemark.store" : "io.tidemark.client",
                members ? java : "void run() throws Exception {\n" + java + "}"));
    var errors = new ByteArrayOutputStream();
    var out = new PrintStream(errors, true, StandardCharsets.UTF_8);
    String classPath = System.getProperty("java.class.path");
    int exitCode =
        ToolProvider.findFirst("javac")
            .orElseThrow()
            .run(out, out, "-proc:none", "-cp", classPath, source.toString());
    assertThat(exitCode).as(errors.toString(StandardCharsets.UTF_8)).isZero();
  }

  private static List<Path> allSources() throws IOException {
    var all = new ArrayList<>(sources(Page.ROOT));
    all.addAll(sources(Page.ROOT.resolve("testing")));
    return all;
  }

  /** The Java files of the projects directly under a folder. */
  private static List<Path> sources(Path parent) throws IOException {
    var found = new ArrayList<Path>();
    try (var projects = Files.newDirectoryStream(parent, p -> Files.exists(p.resolve("src")))) {
      for (Path project : projects) {
        try (Stream<Path> files = Files.walk(project.resolve("src"))) {
          files.filter(file -> file.toString().endsWith(".java")).forEach(found::add);
        }
      }
    }
    return found;
  }
}
