package io.tidemark.lab.size;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class AgeCommandTest {
  @Test
  void aStoreOfThreeShortDaysGivesOnlyRightAnswersAndIsDeleted(@TempDir Path folder) {
    StringWriter out = new StringWriter();

    int exit =
        new CommandLine(new AgeCommand())
            .setOut(new PrintWriter(out))
            .execute(
                "--days=3",
                "--segments-per-day=5",
                "--payments-per-segment=1800",
                "--json",
                "--dir=" + folder);

    assertThat(exit).isZero();
    assertThat(out.toString()).contains("\"violations\":0", "\"worst_cost_ratio\":");
    assertThat(folder).isEmptyDirectory();
  }
}
