package io.tidemark.cli.operate;

import io.grpc.StatusRuntimeException;
import io.tidemark.admin.Await;
import io.tidemark.admin.ClusterFolder;
import io.tidemark.admin.Inventory;
import io.tidemark.admin.Nodes;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.cli.operate.Register.Entry;
import io.tidemark.cli.operate.Register.State;
import io.tidemark.cli.user.FolderOption;
import io.tidemark.log.Membership;
import io.tidemark.server.config.NodeConfig.Member;
import io.tidemark.server.placement.AddressBook;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.RecoverRequest;
import io.tidemark.wire.v1.Replica;
import java.io.IOException;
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
record StandIns(FolderOption folder, AdminOption admin, Duration patience) {
  /** Nodes that have just started refuse a recovery until they have heard from each other. */
  private static final Duration MEETING = Duration.ofSeconds(60);

  /** Takes each lost voter's name to its stand-in's host. */
  void recoverWith(String region, Map<String, String> hosts) throws IOException {
    List<Member> members = new ArrayList<>();
    hosts.forEach((name, host) -> members.add(Hosts.member(name, region, host)));
    Set<String> named = prepareFolder(members);
    Inventory cluster = folder.cluster();
    named.addAll(cluster.namesIn(region)); // One that is silent just now may have the best disk.
    var register = new Register(cluster, ClusterFolder.open(folder.path()));
    List<Entry> ofLostMachines = new ArrayList<>();
    for (String name : hosts.keySet()) {
      ofLostMachines.addAll(register.unrevokedOf(new Principal(name, Role.NODE)));
    }
    ofLostMachines.removeIf(entry -> entry.state() == State.CURRENT);
    try (var nodes = admin.connect(cluster)) {
      Await.until(
          named + " to run with their new files", patience, () -> allKnow(nodes, named, members));
      // A machine that was only emptied may hold a certificate that was rotated in the folder.
      hosts.keySet().stream()
          .flatMap(name -> nodes.presented(name).stream())
          .forEach(used -> ofLostMachines.removeIf(entry -> entry.identity().equals(used)));
      if (nodes.leader(named).isEmpty()) {
        var request =
            RecoverRequest.newBuilder()
                .setAcceptRisk(true)
                .addAllNodes(named)
                .addAllRevoked(ClusterFolder.revokedIn(folder.path()));
        ofLostMachines.forEach(entry -> request.addRevoked(entry.identity().serial()));
        named.forEach(node -> vouchFor(node, request.build(), nodes));
      }
      Await.until("a leader", patience, () -> nodes.leader(named).isPresent());
      MemberFiles.revoke(ofLostMachines, register, nodes);
      var files = new MemberFiles(cluster, folder.path());
      for (Member member : members) {
        int generation = files.generationOf(member.name());
        nodes.announce(AddressBook.Listing.of(member.withGeneration(generation)));
      }
    }
  }

  /** Writes the stand-ins' files, unless an earlier run has, and returns the nodes that answer. */
  private Set<String> prepareFolder(List<Member> members) throws IOException {
    Inventory cluster = folder.cluster();
    ClusterFolder files = ClusterFolder.open(folder.path());
    var configs = new MemberFiles(cluster, folder.path());
    List<Member> moving = new ArrayList<>();
    Set<String> running = new TreeSet<>();
    try (var nodes = admin.connect(cluster)) {
      // Whoever is silent here may be given up, so each is asked twice.
      Map<String, NodeStatus> answers = new TreeMap<>(nodes.statuses(cluster.names()));
      answers.putAll(nodes.statuses(cluster.names()));
      running.addAll(answers.keySet());
      for (Member member : members) {
        int filed = configs.generationOf(member.name());
        int logged = generationInBestLog(member.name(), answers.values()).orElse(filed);
        if (logged != filed || !cluster.node(member.name()).url().equals(member.url())) {
          moving.add(member.withGeneration(logged));
        }
      }
      if (moving.isEmpty()) {
        return running;
      }
      List<String> names = members.stream().map(Member::name).toList();
      List<String> voters = cluster.names().stream().filter(files::votes).toList();
      long present = voters.stream().filter(v -> running.contains(v) || names.contains(v)).count();
      refuseIf(running.isEmpty(), "no node answers, so there is no disk to go on from");
      refuseIf(
          nodes.leader(running).isPresent(), "the cluster has a majority, and needs no stand-in");
      refuseIf(
          moving.stream().map(Member::name).anyMatch(running::contains),
          "one of " + names + " still answers");
      refuseIf(
          present < Membership.majorityOf(voters.size()),
          "the stand-ins and the running nodes must make a majority of " + voters);
    }
    for (Member member : moving) {
      configs.place(member);
    }
    for (Member member : moving) {
      String name = member.name();
      new Register(cluster, files).note(files.tls(name).cert(), State.REPLACED);
      files.certify(member.machine(), member.url().getHost());
    }
    configs.write();
    System.out.println(
        "Make sure that the lost machines stay off. Then, while this command waits:");
    running.forEach(
        name ->
            System.out.printf(
                "  install %s on its machine; it needs no restart%n", files.configFile(name)));
    moving.forEach(
        member ->
            System.out.printf(
                "  copy %s/ to %s, and run 'tidemark start node.toml' there%n",
                folder.path().resolve(member.name()), member.url().getHost()));
    return running;
  }

  /** That log may have missed a {@code replace}, which the folder knows of. */
  private static Optional<Integer> generationInBestLog(String name, Collection<NodeStatus> nodes) {
    return nodes.stream()
        .filter(node -> node.getDurable().getSeqno() > 0)
        .max(Comparator.comparing(node -> Wire.txId(node.getDurable())))
        .stream()
        .flatMap(best -> best.getReplicasList().stream())
        .filter(replica -> replica.getName().equals(name) && !replica.getNonVoter())
        .map(Replica::getGeneration)
        .findAny();
  }

  private static boolean allKnow(Nodes nodes, Set<String> names, List<Member> members) {
    List<String> urls = members.stream().map(member -> member.url().toString()).toList();
    var answers = nodes.statuses(names).values();
    return answers.size() == names.size()
        && answers.stream()
            .map(status -> status.getReplicasList().stream().map(each -> each.getUrl()).toList())
            .allMatch(known -> known.containsAll(urls));
  }

  private static void vouchFor(String node, RecoverRequest request, Nodes nodes) {
    long deadline = System.nanoTime() + MEETING.toNanos();
    Await.until(
        node + " to recover",
        MEETING.multipliedBy(2),
        () -> {
          try {
            System.out.println(
                node + ": " + nodes.stub(node, MEETING).recover(request).getMessage());
            return true;
          } catch (StatusRuntimeException refusal) {
            if (System.nanoTime() - deadline > 0) {
              throw refusal;
            }
            return false;
          }
        });
  }

  private static void refuseIf(boolean isWrong, String why) {
    if (isWrong) {
      throw new IllegalStateException(why + "; nothing was done");
    }
  }
}
