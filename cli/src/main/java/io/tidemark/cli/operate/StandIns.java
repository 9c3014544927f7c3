package io.tidemark.cli.operate;

import com.google.common.collect.Sets;
import io.grpc.StatusRuntimeException;
import io.tidemark.admin.Await;
import io.tidemark.admin.ClusterFolder;
import io.tidemark.admin.Inventory;
import io.tidemark.admin.Nodes;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.cli.operate.Register.Entry;
import io.tidemark.cli.operate.Register.State;
import io.tidemark.cli.user.FolderOption;
import io.tidemark.cli.user.RecoveryOrders;
import io.tidemark.log.Membership;
import io.tidemark.server.config.NodeConfig.Member;
import io.tidemark.server.placement.AddressBook;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.RecoverRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Recovers a cluster whose majority is lost, with empty machines under lost voters' names. They get
 * the generations that the best surviving log has for those voters, as no change of members can be
 * committed without them.
 */
record StandIns(FolderOption folder, AdminOption admin, RecoveryOrders orders, Duration patience) {
  /** Nodes that have just started refuse a recovery until they have heard from each other. */
  private static final Duration MEETING = Duration.ofSeconds(60);

  /** Takes each lost voter's name to its stand-in's host. */
  void recoverWith(String region, Map<String, String> hosts) throws IOException {
    List<Member> members = new ArrayList<>();
    hosts.forEach((name, host) -> members.add(Hosts.member(name, region, host)));
    var configs = new MemberFiles(folder.cluster(), folder.path());
    Map<String, NodeStatus> answers;
    List<Member> moving;
    try (var nodes = admin.connect(folder.cluster())) {
      // Whoever is silent here may be given up, so each is asked twice.
      answers = new TreeMap<>(nodes.statuses(nodes.names()));
      answers.putAll(nodes.statuses(nodes.names()));
      moving = yetToMove(members, configs, answers.values());
      if (moving.isEmpty()) {
        requireStillLost(answers.keySet(), members, nodes);
      } else {
        requireLost(moving, answers.keySet(), nodes);
        requireMajority(hosts.keySet(), answers);
      }
    }
    for (Member member : moving) {
      configs.place(member);
    }
    Set<String> named = new TreeSet<>(answers.keySet());
    Unfinished.after(
        "the folder lists the stand-ins",
        () -> {
          writeFiles(moving, configs);
          // One that is silent just now may have the best disk.
          named.addAll(folder.cluster().namesIn(region));
          printSteps(moving, answers.keySet(), named, hosts.keySet());
          recover(members, named);
        });
  }

  /** Those whose files an earlier run has not written, with the generations that they need. */
  private List<Member> yetToMove(
      List<Member> members, MemberFiles configs, Collection<NodeStatus> answers)
      throws IOException {
    Inventory cluster = folder.cluster();
    Map<String, Integer> voters = votersInBestLog(answers);
    List<Member> moving = new ArrayList<>();
    for (Member member : members) {
      String name = member.name();
      int filed = configs.generationOf(name);
      int logged = voters.getOrDefault(name, filed);
      if ((voters.containsKey(name) && !cluster.names().contains(name))
          || !cluster.node(name).url().equals(member.url())
          || !cluster.node(name).region().equals(member.region())
          || logged != filed) {
        moving.add(member.withGeneration(logged));
      }
    }
    return moving;
  }

  /** This machine may be the only one that cannot reach them, so the running nodes are asked. */
  private static void requireLost(List<Member> moving, Set<String> running, Nodes nodes) {
    List<String> names = moving.stream().map(Member::name).toList();
    refuseIf(running.isEmpty(), "no node answers, so there is no disk to go on from");
    refuseIf(
        nodes.leader(running).isPresent(), "the cluster has a majority, and needs no stand-in");
    refuseIf(names.stream().anyMatch(running::contains), "one of " + names + " still answers");
    refuseIf(
        nodes.isHeardFrom(names, running),
        "the running nodes still hear a leader, or one of %s, though this machine does not"
            .formatted(names));
  }

  /**
   * A lost machine may return after the folder has stopped listing it. It answers to its stand-in's
   * name, but lacks that one's address.
   */
  private static void requireStillLost(Set<String> names, List<Member> standIns, Nodes nodes) {
    if (nodes.followAnother(names, leader -> knows(leader, standIns))) {
      throw new IllegalStateException(
          "the running nodes hear a leader again, and a recovery would lose what it commits."
              + " The folder lists the stand-ins, so stop the old voters for good before you go on");
    }
  }

  private static void requireMajority(Set<String> standIns, Map<String, NodeStatus> answers) {
    Set<String> voters = votersInBestLog(answers.values()).keySet();
    refuseIf(voters.isEmpty(), "no node that answers has a log to go on from");
    refuseIf(
        voters.stream().filter(v -> answers.containsKey(v) || standIns.contains(v)).count()
            < Membership.majorityOf(voters.size()),
        "the stand-ins and the running nodes must make a majority of the best log's voters, "
            + voters);
  }

  /** With their generations. That log may have missed a change that the folder knows of. */
  private static Map<String, Integer> votersInBestLog(Collection<NodeStatus> nodes) {
    Map<String, Integer> voters = new TreeMap<>();
    nodes.stream()
        .filter(node -> node.getDurable().getSeqno() > 0)
        .max(Comparator.comparing(node -> Wire.txId(node.getDurable())))
        .stream()
        .flatMap(best -> MemberFiles.replicasOf(best).stream())
        .filter(replica -> !replica.getNonVoter())
        .forEach(replica -> voters.put(replica.getName(), replica.getGeneration()));
    return voters;
  }

  private void writeFiles(List<Member> moving, MemberFiles configs) throws IOException {
    ClusterFolder files = ClusterFolder.open(folder.path());
    var register = new Register(folder.cluster(), files);
    for (Member member : moving) {
      Path cert = files.tls(member.name()).cert();
      if (Files.exists(cert)) {
        register.note(cert, State.REPLACED);
      }
      files.certify(member.machine(), member.url().getHost());
    }
    if (!moving.isEmpty()) {
      configs.write();
    }
  }

  private void printSteps(
      List<Member> moving, Set<String> running, Set<String> named, Set<String> standIns)
      throws IOException {
    if (moving.isEmpty() && running.containsAll(named)) {
      return;
    }
    ClusterFolder files = ClusterFolder.open(folder.path());
    System.out.println(
        "Make sure that the lost machines stay off. Then, while this command waits:");
    for (String name : running) {
      System.out.printf(
          "  install %s on its machine; it needs no restart%n", files.configFile(name));
    }
    for (String name : Sets.difference(named, running)) {
      if (standIns.contains(name)) {
        System.out.printf(
            "  copy %s/ to %s, and run 'tidemark start node.toml' there%n",
            folder.path().resolve(name), folder.cluster().node(name).url().getHost());
      } else {
        System.out.printf(
            "  install %s on its machine, and start %s, which may have the best disk. If that"
                + " machine is lost too, repeat this command with %2$s=HOST%n",
            files.configFile(name), name);
      }
    }
  }

  private void recover(List<Member> members, Set<String> named) throws IOException {
    Inventory cluster = folder.cluster();
    var register = new Register(cluster, ClusterFolder.open(folder.path()));
    List<Entry> ofLostMachines = new ArrayList<>();
    for (Member member : members) {
      ofLostMachines.addAll(register.unrevokedOf(new Principal(member.name(), Role.NODE)));
    }
    ofLostMachines.removeIf(entry -> entry.state() == State.CURRENT);
    try (var nodes = admin.connect(cluster)) {
      Await.until(
          named + " to run with their new files",
          patience,
          () -> {
            requireStillLost(named, members, nodes);
            return allKnow(nodes, named, members);
          });
      // A machine that was only emptied may hold a certificate that was rotated in the folder.
      members.stream()
          .flatMap(member -> nodes.presented(member.name()).stream())
          .forEach(used -> ofLostMachines.removeIf(entry -> entry.identity().equals(used)));
      if (nodes.leader(named).isEmpty()) {
        var request =
            RecoverRequest.newBuilder()
                .setAcceptRisk(true)
                .addAllNodes(named)
                .addAllRevoked(ClusterFolder.revokedIn(folder.path()));
        ofLostMachines.forEach(entry -> request.addRevoked(entry.identity().serial()));
        var _ =
            orders.giveTo(
                List.copyOf(named),
                (node, lost, keep) -> vouchFor(node, agreeing(request, lost, keep), nodes));
      }
      Await.until("a leader", patience, () -> nodes.leader(named).isPresent());
      register.catchUp(nodes);
      MemberFiles.revoke(ofLostMachines, register, nodes);
      var files = new MemberFiles(cluster, folder.path());
      for (Member member : members) {
        int generation = files.generationOf(member.name());
        nodes.announce(AddressBook.Listing.of(member.withGeneration(generation)));
      }
    }
  }

  private static boolean allKnow(Nodes nodes, Set<String> names, List<Member> members) {
    var answers = nodes.statuses(names).values();
    return answers.size() == names.size() && answers.stream().allMatch(own -> knows(own, members));
  }

  private static boolean knows(NodeStatus node, List<Member> members) {
    List<String> known = node.getReplicasList().stream().map(each -> each.getUrl()).toList();
    return members.stream().allMatch(member -> known.contains(member.url().toString()));
  }

  private static RecoverRequest agreeing(RecoverRequest.Builder to, List<TxId> lost, TxId keep) {
    return to.clone()
        .addAllGiveUp(lost.stream().map(Wire::version).toList())
        .setKeep(Wire.version(keep))
        .build();
  }

  private static String vouchFor(String node, RecoverRequest request, Nodes nodes) {
    long deadline = System.nanoTime() + MEETING.toNanos();
    String account =
        Await.value(
            node + " to recover",
            MEETING.multipliedBy(3),
            () -> {
              try {
                return Optional.of(nodes.stub(node, MEETING).recover(request).getMessage());
              } catch (StatusRuntimeException e) {
                String why = String.valueOf(e.getStatus().getDescription());
                boolean needsConsent = why.contains("To accept that");
                if (needsConsent || System.nanoTime() - deadline > 0) {
                  throw new TidemarkException(ErrorCode.UNAVAILABLE, why).withCause(e);
                }
                return Optional.empty();
              }
            });
    System.out.println(node + ": " + account);
    return account;
  }

  private static void refuseIf(boolean isWrong, String why) {
    if (isWrong) {
      throw new IllegalStateException(why + "; nothing was done");
    }
  }
}
