package io.tidemark.cli.operate;

import io.tidemark.admin.Inventory;
import io.tidemark.cli.user.FolderOption;
import io.tidemark.server.placement.NodeRegister;
import io.tidemark.wire.v1.Replica;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Stores which region should lead, and waits until it does. */
@Command(name = "leader-region", description = "Have a region lead whenever one of its voters can.")
public final class LeaderRegionCommand implements Callable<Integer> {
  @Mixin FolderOption folder = new FolderOption();
  @Mixin AdminOption admin = new AdminOption();

  @Parameters(arity = "0..1", paramLabel = "REGION")
  @Nullable String region;

  @Option(names = "--any", description = "Let the node nearest to a majority lead, as by default.")
  boolean any;

  @Override
  public Integer call() throws IOException {
    if (any == (region != null)) {
      throw new IllegalArgumentException("give either a region or --any");
    }
    Inventory cluster = folder.cluster();
    try (var nodes = admin.connect(cluster)) {
      List<String> wanted =
          nodes.awaitStatus(nodes.awaitLeader()).getReplicasList().stream()
              .filter(each -> !each.getNonVoter() && (any || each.getRegion().equals(region)))
              .map(Replica::getName)
              .toList();
      if (wanted.isEmpty()) {
        throw new IllegalArgumentException("the region " + region + " has no voter");
      }
      nodes.call("the leader's region", NodeRegister.LEAD_FROM, new NodeRegister.OfRegion(region));
      Unfinished.after(
          "the choice of region is stored",
          () -> System.out.println(nodes.awaitLeader(wanted) + " leads"));
    }
    return 0;
  }
}
