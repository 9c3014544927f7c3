package io.tidemark.cli.operate;

import io.tidemark.admin.Await;
import io.tidemark.admin.ClusterFolder;
import io.tidemark.admin.Inventory;
import io.tidemark.admin.Nodes;
import io.tidemark.cli.user.FolderOption;
import io.tidemark.server.config.NodeConfig.Member;
import io.tidemark.server.placement.AddressBook;
import io.tidemark.wire.v1.ChangeMemberRequest.Kind;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.Replica;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Grows and shrinks a running cluster, one node at a time. Each command can be repeated. */
@Command(name = "member", description = "Add, promote and remove nodes.")
public final class MemberCommand {
  @Mixin FolderOption folder = new FolderOption();
  @Mixin AdminOption admin = new AdminOption();

  @Command(name = "add", description = "Prepare a new node, which serves reads and does not vote.")
  void add(
      @Parameters(paramLabel = "NAME") String name,
      @Parameters(paramLabel = "REGION=HOST[:PORT]") String place)
      throws IOException {
    List<Member> given = Hosts.members(List.of(place));
    if (given.size() > 1) {
      throw new IllegalArgumentException("give one host; nodes are added one at a time");
    }
    Member at = given.getFirst();
    var member = new Member(name, at.region(), at.peer(), at.url());
    Inventory cluster = folder.cluster();
    if (cluster.names().contains(name)) {
      requireSamePlace(member, cluster.node(name).url().toString());
    }
    var files = new MemberFiles(cluster, folder.path());
    files.place(member);
    try (var nodes = admin.connect(cluster)) {
      NodeStatus leader = files.requireCurrent(nodes, name);
      // Another copy of the folder may have given the name away.
      leader.getReplicasList().stream()
          .filter(listed -> listed.getName().equals(name) && MemberFiles.isMember(listed))
          .forEach(listed -> requireSamePlace(member, listed.getUrl()));
      int generation = nodes.changeMember(Kind.ADD, name).getGeneration();
      Unfinished.after(
          name + " is a member",
          () -> {
            files.place(member.withGeneration(generation));
            files.certify(member, generation);
            if (!cluster.names().contains(name)) {
              ClusterFolder.open(folder.path()).noteVotes(name, false);
            }
            files.write();
            if (generation > 0) { // A founder is in every file, and would pass for a new machine.
              nodes.announce(AddressBook.Listing.of(member.withGeneration(generation)));
            }
          });
    }
    System.out.printf(
        """
        %s is a member. Now:
          1. copy %s/ to %s, and run 'tidemark start node.toml' there
          2. if it is to vote, run 'tidemark member promote %s' once it has caught up
        """,
        name, folder.path().resolve(name), member.url().getHost(), name);
  }

  private static void requireSamePlace(Member member, String knownUrl) {
    if (!knownUrl.equals(member.url().toString())) {
      throw new IllegalArgumentException(
          "%s is a member already, at another address, %s; 'tidemark replace' moves it"
              .formatted(member.name(), knownUrl));
    }
  }

  @Command(name = "promote", description = "Make a node that has caught up a voter.")
  void promote(@Parameters(paramLabel = "NAME") String name) throws IOException {
    Inventory cluster = folder.cluster();
    try (var nodes = admin.connect(cluster)) {
      System.out.println(name + " votes: " + nodes.changeMember(Kind.PROMOTE, name).getMessage());
    }
    Unfinished.after(
        name + " votes", () -> ClusterFolder.open(folder.path()).noteVotes(name, true));
  }

  @Command(name = "remove", description = "Take a node out, and revoke its certificates.")
  void remove(@Parameters(paramLabel = "NAME") String name) throws IOException {
    Inventory cluster = folder.cluster();
    var files = new MemberFiles(cluster, folder.path());
    boolean inFolder = files.drop(name);
    List<String> staying = cluster.names().stream().filter(n -> !n.equals(name)).toList();
    try (var nodes = admin.connect(cluster)) {
      NodeStatus before = files.requireCurrent(nodes, name);
      files.noteCertificateInUse(name, nodes);
      Optional<Replica> counted =
          before.getReplicasList().stream().filter(r -> r.getName().equals(name)).findAny();
      int generation =
          Math.max(files.generationOf(name), counted.map(Replica::getGeneration).orElse(0));
      // The log says who is a member, and this folder may disagree.
      String voters = nodes.changeMember(Kind.REMOVE, name).getMessage();
      Unfinished.after(
          name + " is out and no longer counts",
          () -> {
            files.revoke(name, nodes);
            if (inFolder || counted.isPresent()) {
              nodes.announce(AddressBook.Listing.removed(name, generation));
            }
            if (inFolder) {
              files.write();
            }
          });
      if (!inFolder && counted.isEmpty()) {
        System.out.printf("%s is not among the members, %s.%n", name, cluster.names());
        return;
      }
      System.out.printf(
          "%s is out, and its certificates from this folder are revoked: %s. Now stop it.%n",
          name, voters);
      warnIfWeaker(before.getFailuresSurvivable(), nodes, staying);
    }
  }

  private static void warnIfWeaker(int before, Nodes nodes, List<String> staying) {
    try {
      int after = leaderAmong(nodes, staying).getFailuresSurvivable();
      if (after < before) {
        System.err.printf(
            "tidemark: warning: the failures that the cluster survives fell from %d to %d%n",
            before, after);
      }
    } catch (Await.Timeout e) {
      System.err.println("tidemark: warning: " + e.getMessage());
    }
  }

  private static NodeStatus leaderAmong(Nodes nodes, List<String> among) {
    return nodes.awaitStatus(nodes.awaitLeader(among));
  }
}
