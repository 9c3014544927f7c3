package io.tidemark.cli.operate;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import io.grpc.StatusRuntimeException;
import io.tidemark.admin.Await;
import io.tidemark.admin.ClusterFolder;
import io.tidemark.admin.Inventory;
import io.tidemark.admin.Nodes;
import io.tidemark.cli.user.FolderOption;
import io.tidemark.cli.user.RecoverCommand;
import io.tidemark.wire.v1.Replica;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Leaves one region with all the voters, by the same steps as {@code recover} and {@code member}
 * take. Each step looks at the cluster as it is, so the command can be repeated.
 */
@Command(
    name = "failover",
    description = "Make a standby region's nodes the voters, and remove all other voters for good.")
public final class FailoverCommand implements Callable<Integer> {
  /** A majority that runs has elected a leader by then. */
  private static final Duration ELECTION_PATIENCE = Duration.ofSeconds(15);

  private static final Duration PROMOTION_PAUSE = Duration.ofMillis(250);

  @Mixin FolderOption folder = new FolderOption();
  @Mixin AdminOption admin = new AdminOption();

  @Parameters(index = "0", paramLabel = "REGION")
  String region = "";

  @Parameters(
      index = "1..*",
      paramLabel = "NODE=HOST[:PORT]",
      description =
          "If the majority is lost: empty machines in the region, to take lost voters' names.")
  Map<String, String> standIns = new LinkedHashMap<>();

  @Option(names = "--yes", description = "Without this, it only says what it would do.")
  boolean yes;

  @Option(
      names = "--accept-risk",
      description = "Needed, in place of --yes, if the majority is lost.")
  boolean acceptRisk;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "For nodes to start, and to catch up. Default: ${DEFAULT-VALUE}.")
  int seconds = 1800;

  @Override
  public Integer call() throws IOException {
    if (folder.cluster().namesIn(region).isEmpty()) {
      throw new IllegalArgumentException(
          "there is no region %s, only %s".formatted(region, folder.cluster().regions()));
    }
    if (standIns.isEmpty()) {
      moveVotes();
      return 0;
    }
    if (!acceptRisk) {
      throw new IllegalArgumentException(RecoverCommand.RISK + " Add --accept-risk to go on.");
    }
    new StandIns(folder, admin, Duration.ofSeconds(seconds)).recoverWith(region, standIns);
    Unfinished.after("the cluster is recovered", this::moveVotes);
    System.out.println(
        "Only administrators may be served so far. Check 'tidemark scan sys.revoked', and then run 'tidemark cert confirm-revocations'.");
    return 0;
  }

  private void moveVotes() throws IOException {
    Inventory cluster = folder.cluster();
    List<String> coming = cluster.namesIn(region);
    List<String> voters;
    List<String> going;
    Set<String> running;
    try (var nodes = admin.connect(cluster)) {
      List<Replica> replicas = replicasOf(nodes);
      voters = replicas.stream().filter(each -> !each.getNonVoter()).map(Replica::getName).toList();
      new MemberFiles(cluster, folder.path()).requireCurrent(nodes, "");
      going = new ArrayList<>(voters);
      going.addAll(halfRemoved(cluster, replicas));
      going.removeAll(coming);
      if (!yes && !acceptRisk) {
        throw new IllegalArgumentException(
            "this would leave %s as the voters, and remove %s for good. Add --yes to go on."
                .formatted(coming, going));
      }
      running = nodes.statuses(going).keySet();
      awaitCaughtUp(nodes, coming);
    }
    var members = new MemberCommand();
    members.folder = folder;
    members.admin = admin;
    Unfinished.after(
        "the failover has begun",
        () -> {
          // Those that are down go first. They may know of none that is coming, and each removal
          // needs a working majority of the rest.
          for (String node : going) {
            if (!running.contains(node)) {
              members.remove(node);
            }
          }
          for (String node : coming) {
            if (!voters.contains(node)) {
              promoteOnceCaughtUp(node, members);
            } else { // An earlier run may have ended just after the promotion.
              ClusterFolder.open(folder.path()).noteVotes(node, true);
            }
          }
          for (String node : going) {
            if (running.contains(node)) {
              members.remove(node);
            }
          }
        });
    System.out.println("The voters are " + String.join(", ", coming));
  }

  /** The leader goes by what it has heard of late, and a new leader may have heard nothing yet. */
  private void promoteOnceCaughtUp(String node, MemberCommand members) throws IOException {
    Stopwatch waited = Stopwatch.createStarted();
    while (true) {
      try {
        members.promote(node);
        return;
      } catch (StatusRuntimeException refusal) {
        if (!String.valueOf(refusal.getMessage()).contains(node + " has not caught up")
            || waited.elapsed().toSeconds() >= seconds) {
          throw refusal;
        }
        Await.sleep(PROMOTION_PAUSE);
      }
    }
  }

  private void awaitCaughtUp(Nodes nodes, List<String> names) {
    long target = nodes.awaitStatus(nodes.awaitLeader()).getCommitted().getSeqno();
    for (String name : names) {
      Await.until(
          name + " to catch up",
          Duration.ofSeconds(seconds),
          () ->
              nodes
                  .status(name)
                  .filter(own -> own.getConfirmed() && own.getApplied().getSeqno() >= target)
                  .isPresent());
    }
  }

  /** The folder's voters that have left the log. An earlier run may not have revoked them. */
  private List<String> halfRemoved(Inventory cluster, List<Replica> replicas) {
    List<String> members =
        replicas.stream().filter(MemberFiles::isMember).map(Replica::getName).toList();
    return cluster.names().stream()
        .filter(name -> ClusterFolder.votes(folder.path(), name) && !members.contains(name))
        .toList();
  }

  private List<Replica> replicasOf(Nodes nodes) {
    try {
      Duration patience = Comparators.min(ELECTION_PATIENCE, Duration.ofSeconds(seconds));
      // After a recovery, the stand-ins may need long to elect a leader.
      String leader = standIns.isEmpty() ? nodes.awaitLeader(patience) : nodes.awaitLeader();
      return nodes.awaitStatus(leader).getReplicasList();
    } catch (Await.Timeout e) {
      throw new IllegalStateException(
          "nobody leads. If the majority is lost for good, name empty machines to take the lost voters' places, as NODE=HOST",
          e);
    }
  }
}
