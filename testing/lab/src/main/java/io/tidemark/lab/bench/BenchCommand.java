package io.tidemark.lab.bench;

import io.tidemark.admin.Verb;
import io.tidemark.lab.load.ExampleApplication;
import io.tidemark.lab.peer.PostgresCommand;
import io.tidemark.lab.size.AgeCommand;
import io.tidemark.lab.size.SizeCommand;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;

/** {@code tidemark bench}. */
@Command(
    name = "bench",
    description = "Measures a cluster under bank traffic, and checks its answers.",
    scope = ScopeType.INHERIT,
    sortOptions = false,
    abbreviateSynopsis = true,
    subcommands = {
      Steady.class,
      MarketClose.class,
      Capacity.class,
      Rig.class,
      HotKeys.class,
      Overload.class,
      Audit.class,
      Cold.class,
      Aging.class,
      Lossy.class,
      Far.class,
      Contended.class,
      Surge.class,
      LeaderChange.class,
      Bulk.class,
      Kv.class,
      SizeCommand.class,
      AgeCommand.class,
      Wide.class,
      PostgresCommand.class,
      PlotCommand.class
    })
public final class BenchCommand implements Verb {
  @Command(
      name = "example-jar",
      description = "Write the jar that nodes need for --application example.")
  void exampleJar(@Parameters(paramLabel = "FILE") Path file) throws IOException {
    ExampleApplication.writeJar(file);
  }
}
