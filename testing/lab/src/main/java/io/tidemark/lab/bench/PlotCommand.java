package io.tidemark.lab.bench;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.lab.load.report.Plots;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tidemark bench plot}. */
@Command(name = "plot", description = "Draws results that were saved with --out.")
final class PlotCommand {
  @Command(description = "Excess p99 against rate, with a line for each system.")
  void rate(
      @Parameters(paramLabel = "RESULT", arity = "1..*") List<Path> results,
      @Option(names = "--png", required = true, paramLabel = "FILE") Path png)
      throws IOException {
    List<JsonNode> reports = new ArrayList<>();
    for (Path result : results) {
      reports.add(Plots.read(result));
    }
    Plots.waitAgainstRate(reports, png);
  }

  @Command(description = "Waits and commits over the time of one run.")
  void time(
      @Parameters(paramLabel = "RESULT") Path result,
      @Option(names = "--png", required = true, paramLabel = "FILE") Path png)
      throws IOException {
    Plots.waitOverTime(Plots.read(result).path("timeline"), png);
  }
}
