package io.tidemark.cli.operate;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.admin.ClusterFolder;
import io.tidemark.admin.FolderKeyrings;
import io.tidemark.admin.Inventory;
import io.tidemark.admin.Nodes;
import io.tidemark.admin.NotArchivedException;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.cli.operate.Register.Entry;
import io.tidemark.cli.operate.Register.State;
import io.tidemark.log.NodeId;
import io.tidemark.server.archive.ParentCluster;
import io.tidemark.server.archive.SeenArchive;
import io.tidemark.server.config.ArchiveConfig;
import io.tidemark.server.config.ConfigFile;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.config.NodeConfig.Member;
import io.tidemark.server.identity.Identity;
import io.tidemark.server.provenance.Signers;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.Replica;
import io.tidemark.wire.v1.RevokeRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes' files in a cluster's folder, as its members change. A change is first worked out and
 * checked in memory, then committed by the cluster, and only then {@linkplain #write written}.
 */
final class MemberFiles {
  private final Inventory inventory;
  private final ClusterFolder folder;
  private final Map<String, NodeConfig> configs = new LinkedHashMap<>();
  private final NodeConfig model;

  MemberFiles(Inventory inventory, Path path) throws IOException {
    this.inventory = inventory;
    folder = ClusterFolder.open(path);
    for (String name : inventory.names()) {
      configs.put(name, ConfigFile.readAsWritten(folder.configFile(name)));
    }
    model = configs.values().iterator().next();
  }

  /**
   * Refuses a folder that has missed a change of members, as its files would cut a member off. A
   * command about one of those members may go on, since that is how the folder is mended.
   *
   * @return the leader's status
   */
  @CanIgnoreReturnValue
  NodeStatus requireCurrent(Nodes nodes, String subject) {
    NodeStatus leader = nodes.awaitStatus(nodes.awaitLeader());
    requireCurrent(leader, subject);
    return leader;
  }

  /**
   * The same by the node that has committed most, without waiting. It passes if none answers, since
   * expired certificates must still be renewed.
   */
  void requireCurrentIfAnyAnswers(Nodes nodes) {
    nodes.statuses(nodes.names()).values().stream()
        .max(Comparator.comparingLong(node -> node.getCommitted().getSeqno()))
        .ifPresent(best -> requireCurrent(best, ""));
  }

  private void requireCurrent(NodeStatus leader, String subject) {
    Map<String, String> differences = new LinkedHashMap<>();
    for (Replica replica : replicasOf(leader)) {
      String name = replica.getName();
      Member known = model.member(name).orElse(null);
      if (isMember(replica) && known == null) {
        differences.put(name, "it lacks " + name);
      } else if (known != null && known.generation() < replica.getGeneration()) {
        differences.put(name, "it has an earlier machine of " + name);
      }
    }
    boolean mends = differences.remove(subject) != null;
    if (differences.isEmpty()) {
      return;
    }
    String problem = folder.root() + " is out of date: " + String.join(", ", differences.values());
    if (!mends) {
      throw new IllegalStateException(
          problem
              + ". Nothing was done. Use the folder in which the members were last changed,"
              + " or repeat the 'member add' or 'replace' of each such member in this one. A"
              + " 'replace' shuts the present machine out");
    }
    System.err.println("tidemark: warning: " + problem + ". Install no node.toml from it yet");
  }

  /** Those of the node's own file, and those that only its log has. */
  static List<Replica> replicasOf(NodeStatus node) {
    return Stream.concat(node.getReplicasList().stream(), node.getUnlistedReplicasList().stream())
        .toList();
  }

  /** The leader's own file may still list a removed member, which has no generation. */
  static boolean isMember(Replica replica) {
    return !replica.getNonVoter() || replica.getGeneration() > 0;
  }

  /** Gives a member this address. A new one gets the other settings of the first. */
  void place(Member member) throws IOException {
    folder.requireUnrevoked(member.name());
    if (!configs.containsKey(member.name())
        && Files.exists(Path.of(inventory.keyFiles(member.name()).cert()))) {
      throw new IllegalArgumentException(member.name() + " is a client's name; choose another");
    }
    NodeConfig old = configs.getOrDefault(member.name(), model);
    boolean openMetrics = old.listen().operations().host().equals("0.0.0.0");
    NodeConfig.Listen listen = Hosts.listen(member, openMetrics);
    configs.replaceAll((_, config) -> config.withAddresses(config.listen(), with(config, member)));
    configs.put(
        member.name(),
        old.name().equals(member.name())
            ? old.withAddresses(listen, with(old, member))
            : likeTheModel(member, listen));
  }

  /** Says whether any file had it. After an interrupted addition, only some do. */
  boolean drop(String name) {
    boolean listed = configs.values().stream().anyMatch(config -> config.member(name).isPresent());
    configs.remove(name);
    configs.replaceAll(
        (_, config) ->
            config.withAddresses(
                config.listen(),
                config.members().stream().filter(m -> !m.name().equals(name)).toList()));
    return listed;
  }

  /** The member's generation in the files as they were read, or 0. */
  int generationOf(String name) {
    return model.member(name).map(Member::generation).orElse(0);
  }

  /**
   * Adds the certificate that a running member shows to the register, so that {@link #revoke} finds
   * it though another copy of the folder has issued it.
   */
  void noteCertificateInUse(String name, Nodes nodes) throws IOException {
    if (nodes.members().contains(name) && nodes.status(name).isPresent()) {
      Optional<X509Certificate> shown = nodes.certificateOf(name);
      if (shown.isPresent()) {
        new Register(inventory, folder).adopt(shown.get(), new Principal(name, Role.NODE));
      }
    }
  }

  /** Revokes every certificate of the node: after a rotation it may hold an earlier one. */
  void revoke(String name, Nodes nodes) throws IOException {
    var register = new Register(inventory, folder);
    Path cert = folder.tls(name).cert();
    if (!inventory.names().contains(name) && Files.exists(cert)) {
      // An addition that was interrupted leaves one that the register does not list.
      register.note(cert, State.REPLACED);
    }
    register.catchUp(nodes);
    revoke(register.unrevokedOf(new Principal(name, Role.NODE)), register, nodes);
  }

  static void revoke(List<Entry> certificates, Register register, Nodes nodes) throws IOException {
    for (Entry entry : certificates) {
      try {
        nodes.revoke(
            RevokeRequest.newBuilder()
                .setSerial(entry.identity().serial())
                .setAtOnce(true)
                .build());
      } catch (NotArchivedException e) {
        // An archive that is down must not keep a dead machine from being replaced.
        System.err.println("tidemark: warning: " + e.getMessage());
      }
      register.note(entry.file(), State.REVOKED);
    }
  }

  /**
   * Issues the certificate of a generation that the cluster has committed, unless it has a good
   * one. A recovered cluster can give out a generation again, whose certificate is revoked by now.
   */
  void certify(Member member, int generation) throws IOException {
    Path cert = folder.tls(member.name()).cert();
    if (!Files.exists(cert)
        || Identity.read(cert).generation() != generation
        || ClusterFolder.revokedIn(folder.root()).contains(Identity.read(cert).serial())) {
      folder.certify(new NodeId(member.name(), generation), member.url().getHost());
    }
  }

  void write() throws IOException {
    for (NodeConfig config : configs.values()) {

      Path own = archiveKey(config);
      Path shared = archiveKey(model);
      if (own != null
          && shared != null
          && own.startsWith(folder.root())
          && (Files.notExists(own) || !inventory.names().contains(config.name()))) {
        // A node that returns finds its old folder, from before any rotation since.
        FolderKeyrings.renew(own, shared);
      }
    }
    folder.writeAll(List.copyOf(configs.values()), inventory.roundTripsMs());
    for (String note : List.of(ParentCluster.FILE, SeenArchive.PARENTS, Signers.FORMER)) {
      share(note);
    }
  }

  /** Any node may come to take the archive over, and then needs what the founders were told. */
  private void share(String note) throws IOException {
    for (String holder : inventory.names()) {
      Path source = folder.configFile(holder).resolveSibling(note);
      for (String name : configs.keySet()) {
        Path copy = folder.configFile(name).resolveSibling(note);
        if (Files.exists(source) && Files.notExists(copy)) {
          Files.copy(source, copy);
        }
      }
    }
  }

  private @Nullable Path archiveKey(NodeConfig config) {
    ArchiveConfig archive = config.archive();
    return archive == null
        ? null
        : ConfigFile.resolve(folder.configFile(config.name()), archive.key());
  }

  private NodeConfig likeTheModel(Member member, NodeConfig.Listen listen) {
    String name = member.name();
    // The model is as it was read, and lacks any member that has been placed since.
    List<Member> members = with(configs.getOrDefault(model.name(), model), member);
    ArchiveConfig archive = model.archive();
    return folder
        .portable(folder.configure(name, listen, members, List.of(), model.budget()))
        .withApplications(model.applications())
        .withData(renamed(model.data(), name))
        .withHistory(
            model.incarnation(),
            archive == null ? null : archive.withKey(renamed(archive.key(), name)));
  }

  /** A path of the model's, with the other node's name wherever {@code init} put the model's. */
  private Path renamed(Path path, String name) {
    Path base = path.startsWith(folder.root()) ? folder.root() : Path.of("");
    String rest = path.toString().substring(base.toString().length());
    return Path.of(base + rest.replace(model.name(), name));
  }

  private static List<Member> with(NodeConfig config, Member member) {
    var members = new ArrayList<>(config.members());
    members.replaceAll(other -> other.name().equals(member.name()) ? member : other);
    if (!members.contains(member)) {
      members.add(member);
    }
    Hosts.requireReachable(members);
    return members;
  }
}
