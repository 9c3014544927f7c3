package io.tidemark.system.docs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import io.tidemark.lab.cluster.Ports;
import io.tidemark.system.operate.Shell;
import io.tidemark.system.release.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/**
 * Types the manual's commands, as they stand in the Markdown, into a terminal beside a demo. Each
 * must succeed and print what the page shows. The demo has three nodes, east-1, central-1 and
 * west-1, and a literal {@code TXID} stands for the last ID printed.
 */
class ManualIT {
  /** The pages whose commands need nothing but a demo. */
  private static final List<String> PAGES =
      List.of("docs/api.md", "docs/cli.md", "docs/ledger.md", "docs/receipts.md", "README.md");

  /** These build, or start a cluster of their own, and have their own tests. */
  private static final Pattern NOT_TYPED =
      Pattern.compile(
          "(?s)((bin/)?tidemark (demo|bench|drill)|bin/(check|simulate|ycsb)|mvn|git|cd)\\b.*");

  private static final Pattern TXID = Pattern.compile("\\b\\d+\\.\\d+(?= (Pending|Committed))");

  @TempDir static Path folder;
  private static Shell shell;
  private static Shell.Job demo;

  private String lastId = "TXID";

  @BeforeAll
  static void startTheDemo() throws IOException {
    shell = new Shell(folder);
    Files.createSymbolicLink(
        folder.resolve("bin"), Path.of("../../cli/target/tidemark/bin").toAbsolutePath());
    Files.createFile(folder.resolve("terminal.sh"));
    List<String> first = new Page("README.md").commands().getFirst().words();
    assertThat(first).contains("demo");
    String small = " --nodes 3 --accounts 2000 --rate 50 --base-port " + Ports.find(9);
    demo = shell.start(Shell.PATIENTLY + String.join(" ", first) + small);
    demo.awaitOutput("Committed/s");
  }

  @AfterAll
  static void stopTheDemo() throws IOException {
    demo.process().destroy();
    demo.finish();
    Files.delete(folder.resolve("bin"));
  }

  @TestFactory
  Stream<DynamicTest> everyCommandDoesWhatItsPageSays() {
    return PAGES.stream()
        .map(Page::new)
        .flatMap(
            page ->
                page.commands().stream()
                    .filter(command -> !NOT_TYPED.matcher(command.text()).matches())
                    .map(command -> dynamicTest(page + ": " + command, () -> type(command))));
  }

  @Test
  void theSampleSpreadsheetIsImported() throws IOException {
    Files.writeString(
        folder.resolve("accounts.csv"), new Page("docs/cli.md").blocks("csv").getFirst().text());

    shell.ok("tidemark ledger import accounts.csv --total EUR=1250.00");

    assertThat(shell.ok("tidemark call ledger.account '{\"account\": \"north/payroll\"}'"))
        .contains("125000");
  }

  /** Variables and functions last from one command to the next, as in one terminal. */
  private void type(Command command) throws IOException {
    // Later commands use what earlier ones set, so all of them need jq if any does.
    Stream.of("curl", "jq").forEach(Programs::assumeInstalled);
    if (command.words().contains("grpcurl")) {
      Programs.assumeInstalled("grpcurl");
    }
    Files.writeString(
        folder.resolve("command.sh"),
        """
        set -ae -o pipefail
        . ./terminal.sh
        %s
        { export -p; declare -f; } > terminal.sh
        """
            .formatted(command.text().replaceAll("(?<=\\s)TXID(?!\\S)", lastId)));
    // Through a pipe, as "tee /dev/stderr" would overwrite a file.
    Shell.Result result = shell.run("bash -o pipefail -c 'bash command.sh 2>&1 | cat'");

    assertThat(result.exitCode()).as("%s%n%s", command, result.output()).isZero();
    assertThat(result.output()).as(command.text()).containsPattern(command.expectedOutput());
    TXID.matcher(result.output()).results().forEach(id -> lastId = id.group());
  }
}
