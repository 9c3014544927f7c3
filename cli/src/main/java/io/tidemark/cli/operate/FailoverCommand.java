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
import io.tidemark.cli.user.RecoveryOrders;
import io.tidemark.wire.v1.Replica;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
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

  @Mixin RecoveryOrders orders = new RecoveryOrders();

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
    orders.requireValid();
    new StandIns(folder, admin, orders, Duration.ofSeconds(seconds)).recoverWith(region, standIns);
    Unfinished.after(
        "the cluster is recovered",
        () -> {
          repeatLostRemovals();
          moveVotes();
        });
    System.out.println(
        "Only administrators may be served so far. Check 'tidemark scan sys.revoked', and then run 'tidemark cert confirm-revocations'.");
    return 0;
  }

  /**
   * The log that was left may have missed a removal, and would make the folder seem out of date.
   */
  private void repeatLostRemovals() throws IOException {
    Inventory cluster = folder.cluster();
    List<Replica> replicas;
    try (var nodes = admin.connect(cluster)) {
      replicas = replicasOf(nodes);
    }
    for (Replica replica : replicas) {
      if (MemberFiles.isMember(replica)
          && !replica.getReachable()
          && !cluster.names().contains(replica.getName())
          && Files.exists(folder.path().resolve(replica.getName()))) {
        members().remove(replica.getName());
      }
    }
  }

  private MemberCommand members() {
    var members = new MemberCommand();
    members.folder = folder;
    members.admin = admin;
    return members;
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
      // The folder's voters include one that is still joining, and would vote once it had caught
      // up, and one that an earlier run has removed but perhaps not revoked.
      going =
          Stream.concat(
                  voters.stream(),
                  cluster.names().stream().filter(name -> ClusterFolder.votes(folder.path(), name)))
              .distinct()
              .filter(name -> !coming.contains(name))
              .toList();
      if (!yes && !acceptRisk) {
        throw new IllegalArgumentException(
            "this would leave %s as the voters, and remove %s for good. Add --yes to go on."
                .formatted(coming, going));
      }
      running = nodes.statuses(going).keySet();
      awaitCaughtUp(nodes, coming);
    }
    MemberCommand members = members();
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

  private List<Replica> replicasOf(Nodes nodes) {
    try {
      Duration patience = Comparators.min(ELECTION_PATIENCE, Duration.ofSeconds(seconds));
      // After a recovery, the stand-ins may need long to elect a leader.
      String leader = standIns.isEmpty() ? nodes.awaitLeader(patience) : nodes.awaitLeader();
      return MemberFiles.replicasOf(nodes.awaitStatus(leader));
    } catch (Await.Timeout e) {
      throw new IllegalStateException(
          "nobody leads. If the majority is lost for good, name empty machines to take the lost voters' places, as NODE=HOST",
          e);
    }
  }
}
