package io.tidemark.cli.user;

import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.toMap;

import com.google.common.collect.Maps;
import io.tidemark.api.TxId;
import io.tidemark.cli.slowness.Cause;
import io.tidemark.cli.slowness.Diagnosis;
import io.tidemark.cli.slowness.Pace;
import io.tidemark.server.archive.OwnDisk;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ArchiveStatus;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.Replica;
import io.tidemark.wire.v1.UnmetCheck;
import io.tidemark.wire.v1.Version;
import io.tidemark.wire.v1.Vitals;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as a whole, put together from what each node says of itself.
 *
 * @param rehearsal whether it is a rehearsal of a restore, which serves no bank
 * @param failuresSurvivable null if no leader answered
 * @param limitedBy what stops writes or limits their rate; null if nothing does
 * @param writes those of the last seconds; null if no node's release reports them
 * @param causes what is slow, or makes writes so
 * @param stop null unless the cluster has stopped for the sake of a proved commit
 * @param volumeEncrypted for each node that answered, whether it sees encryption under its data
 */
record ClusterStatus(
    String cluster,
    boolean rehearsal,
    boolean writable,
    @Nullable Integer failuresSurvivable,
    @Nullable String limitedBy,
    @Nullable Pace writes,
    List<Cause> causes,
    @Nullable StopStatus stop,
    @Nullable String leader,
    @Nullable String leaderRegion,
    List<String> drained,
    long term,
    TxId committed,
    long pending,
    @Nullable TxId oldestPin,
    @Nullable Archive archive,
    DiskStatus disk,
    Map<String, Boolean> volumeEncrypted,
    List<String> warnings,
    @Nullable TimeStatus time,
    List<Node> nodes,
    List<VersionStatus> applications) {

  /**
   * The archive.
   *
   * @param through the last ID that any node has found in it
   * @param problem what the nodes' answers show, or the first node's to have one, with its name
   * @param diskLeftSeconds during a problem, when the first disk will be full
   */
  record Archive(
      String url, TxId through, @Nullable String problem, @Nullable Long diskLeftSeconds) {
    static @Nullable Archive of(Collection<NodeStatus> answers, FolderKey key) {
      List<NodeStatus> nodes = answers.stream().filter(NodeStatus::hasArchive).toList();
      List<ArchiveStatus> seen = nodes.stream().map(NodeStatus::getArchive).toList();
      if (seen.isEmpty()) {
        return null;
      }
      return new Archive(
          seen.getFirst().getUrl(),
          through(seen),
          key.mismatch(nodes).or(() -> reported(nodes)).or(() -> beyond(answers)).orElse(null),
          seen.stream()
              .filter(ArchiveStatus::hasDiskLeftSeconds)
              .map(ArchiveStatus::getDiskLeftSeconds)
              .min(Comparator.naturalOrder())
              .orElse(null));
    }

    /** A node that has copied a state begins at that copy's ID, which the archive may lack. */
    private static TxId through(List<ArchiveStatus> seen) {
      boolean isAnySure = seen.stream().anyMatch(ArchiveStatus::getRestorable);
      return Collections.max(
          seen.stream()
              .filter(one -> one.getRestorable() || !isAnySure)
              .map(one -> Wire.txId(one.getThrough()))
              .toList());
    }

    private static Optional<String> reported(List<NodeStatus> nodes) {
      return nodes.stream()
          .filter(node -> !node.getArchive().getProblem().isEmpty())
          .map(node -> node.getArchive().getProblem() + " (says " + node.getNode() + ")")
          .findFirst();
    }

    /** What an operator must know before giving up lost disks. */
    private static Optional<String> beyond(Collection<NodeStatus> answers) {
      TxId end = highest(answers, node -> node.getArchive().getEnd());
      return answers.stream().allMatch(node -> node.getLeader().isEmpty())
              && end.compareTo(highest(answers, NodeStatus::getDurable)) > 0
          ? Optional.of(
              ("it holds %s, which no node that answers has. If the disks that have it are lost,"
                      + " restore from the archive; 'recover' would have to give it up")
                  .formatted(end))
          : Optional.empty();
    }

    private static TxId highest(Collection<NodeStatus> answers, Function<NodeStatus, Version> id) {
      return Collections.max(answers.stream().map(id).map(Wire::txId).toList());
    }

    String text() {
      return url
          + ", through "
          + through
          + (problem == null ? "" : ". FAILING: " + problem)
          + (diskLeftSeconds == null
              ? ""
              : ". The disks last %,d more minutes".formatted(diskLeftSeconds / 60));
    }
  }

  /**
   * One replica.
   *
   * @param role null if it did not answer
   * @param lag versions that the leader has and the replica has not acknowledged; null if no leader
   *     answered
   * @param reachable whether the leader hears from it; null if no leader answered
   * @param unreached the nodes that the leader hears from, and it does not
   * @param release null if it did not answer, or is older than 0.5.0
   * @param stalled whether its disk has stopped taking writes
   */
  record Node(
      String name,
      String region,
      @Nullable String role,
      @Nullable TxId applied,
      @Nullable TxId committed,
      @Nullable Long lag,
      @Nullable Boolean reachable,
      List<String> unreached,
      boolean voter,
      boolean stalled,
      @Nullable String limitedBy,
      List<Unmet> unmet,
      @Nullable String release) {}

  /**
   * A check of {@code /readyz} that a node fails.
   *
   * @param blocks {@code voting}, {@code reads} or {@code writes}
   */
  record Unmet(String check, String blocks, String reason) {
    static Unmet of(UnmetCheck said) {
      return new Unmet(said.getCheck(), said.getBlocks(), said.getReason());
    }
  }

  /** Believes the leader of the highest term, or failing one, the node with the highest term. */
  static ClusterStatus of(
      Map<String, NodeStatus> answers, FolderKey key, Diagnosis.@Nullable HotKey hottest) {
    Map<String, Vitals> vitals = vitalsOf(answers);
    NodeStatus best =
        Collections.max(
            answers.values(),
            Comparator.comparingLong(NodeStatus::getTerm).thenComparing(ClusterStatus::leads));
    Optional<String> behindArchive =
        answers.values().stream()
            .filter(node -> node.getArchive().getAhead() && !isOverruled(node, best))
            .map(NodeStatus::getNode)
            .sorted()
            .findFirst()
            .map(
                "the archive is ahead of this cluster, says %s. Keep every data folder"::formatted);
    StopStatus stop = StopStatus.of(answers, best);
    return new ClusterStatus(
        best.getClusterId(),
        answers.values().stream().anyMatch(NodeStatus::getRehearsal),
        best.getWritable() && admitsBanks(best) && stop == null && behindArchive.isEmpty(),
        leads(best) ? best.getFailuresSurvivable() : null,
        stop != null ? stop.reason() : behindArchive.orElse(limitOf(best)),
        vitals.isEmpty() ? null : Pace.of(vitals.values()),
        Diagnosis.of(vitals, regionsOf(answers), hottest),
        stop,
        orNull(best.getLeader()),
        orNull(best.getLeaderRegion()),
        best.getDrainedList(),
        best.getTerm(),
        Wire.txId(best.getCommitted()),
        best.getPending(),
        answers.values().stream()
            .filter(NodeStatus::hasOldestPin)
            .map(status -> Wire.txId(status.getOldestPin()))
            .min(Comparator.naturalOrder())
            .orElse(null),
        Archive.of(answers.values(), key),
        DiskStatus.of(answers.values()),
        new TreeMap<>(Maps.transformValues(answers, NodeStatus::getVolumeEncrypted)),
        answers.values().stream()
            .flatMap(node -> warningsOf(node).map(text -> node.getNode() + ": " + text))
            .sorted()
            .toList(),
        TimeStatus.of(best, answers.values()),
        best.getReplicasList().stream()
            .map(replica -> node(replica, answers.get(replica.getName()), best))
            .toList(),
        VersionStatus.all(answers).stream().filter(VersionStatus::isCurrent).toList());
  }

  /** A node that gave no answer is known by what it last told the others. */
  static Map<String, Vitals> vitalsOf(Map<String, NodeStatus> answers) {
    Map<String, Vitals> vitals = new TreeMap<>();
    answers.values().stream()
        .flatMap(node -> node.getPeersVitalsList().stream())
        .forEach(peer -> vitals.put(peer.getNode(), peer.getVitals()));
    Maps.filterValues(answers, NodeStatus::hasVitals)
        .forEach((name, node) -> vitals.put(name, node.getVitals()));
    return vitals;
  }

  static Map<String, String> regionsOf(Map<String, NodeStatus> answers) {
    return answers.values().stream()
        .flatMap(node -> node.getReplicasList().stream())
        .filter(replica -> !replica.getRegion().isEmpty())
        .collect(toMap(Replica::getName, Replica::getRegion, (one, _) -> one));
  }

  /** Whether every kind of write is possible, payments included. */
  boolean takesPayments() {
    return writable && (time == null || time.refusal() == null);
  }

  /** Says in a few words which writes are possible. */
  static String writes(boolean writable, boolean takesPayments) {
    return takesPayments ? "possible" : writable ? "NOT POSSIBLE for payments" : "NOT POSSIBLE";
  }

  /** What stops all writes comes first, then what stops payments, and then what slows writes. */
  private static @Nullable String limitOf(NodeStatus node) {
    String refusal = node.getClocks().getRefusal();
    return node.getWritable() && admitsBanks(node) && !refusal.isEmpty()
        ? refusal
        : orNull(node.getLimitedBy());
  }

  private static Stream<String> warningsOf(NodeStatus node) {
    return Stream.concat(
        node.getWarningsList().stream(),
        Stream.of(OwnDisk.FINDING).filter(_ -> node.getArchive().getOnOwnDisk()));
  }

  String text() {
    List<List<String>> summary =
        List.of(
            List.of(
                "Cluster",
                cluster
                    + (rehearsal
                        ? ": a REHEARSAL of a restore, which serves only administrators and auditors"
                        : "")),
            List.of("Writes", writes(writable, takesPayments())),
            List.of("Survives", survives()),
            List.of(
                "Limited by",
                Objects.requireNonNullElse(
                    limitedBy, causes.isEmpty() ? "nothing" : "no rule, but something is slow")));
    List<List<String>> details =
        List.of(
            List.of("Waits", writes == null ? "unknown before release 0.5.0" : writes.text()),
            List.of("Disk", disk.text()),
            List.of(
                "Leader",
                Objects.requireNonNullElse(leader, "none") + ", term " + term + placement()),
            List.of("Committed", committed + ", with " + pending + " pending"),
            List.of("Time", time == null ? "unknown" : time.text()),
            List.of("Archive", archive == null ? "none" : archive.text()),
            List.of("Oldest pin", Objects.toString(oldestPin, "none")),
            List.of("Volumes", volumes()));
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("NODE", "REGION", "ROLE", "APPLIED", "COMMITTED", "LAG", "RELEASE", "NOTE"));
    for (Node node : nodes) {
      rows.add(
          List.of(
              node.name(),
              node.region(),
              Objects.toString(node.role(), "-"),
              Objects.toString(node.applied(), "-"),
              Objects.toString(node.committed(), "-"),
              Objects.toString(node.lag(), "-"),
              node.role() == null ? "-" : Objects.toString(node.release(), "<0.5.0"),
              note(node)));
    }
    List<List<String>> lines = new ArrayList<>(summary);
    causes.forEach(cause -> lines.add(List.of("Slow", cause.text())));
    lines.addAll(details);
    if (stop != null) {
      lines.addAll(stop.lines());
    }
    warnings.forEach(warning -> lines.add(List.of("Warning", warning)));
    applications.forEach(version -> lines.add(List.of("Application", version.brief())));
    return Text.table(lines) + System.lineSeparator().repeat(2) + Text.table(rows) + unmetChecks();
  }

  /** A table of what keeps nodes from voting or reading. Their notes say what stops writes. */
  private String unmetChecks() {
    List<List<String>> rows = new ArrayList<>();
    for (Node node : nodes) {
      for (Unmet unmet : node.unmet()) {
        if (!unmet.blocks().equals("writes")) {
          rows.add(List.of(node.name(), unmet.check(), unmet.blocks(), unmet.reason()));
        }
      }
    }
    if (rows.isEmpty()) {
      return "";
    }
    rows.addFirst(List.of("NODE", "FAILS", "BLOCKS", "REASON"));
    return System.lineSeparator().repeat(2) + Text.table(rows);
  }

  static String note(Node node) {
    String trouble = trouble(node);
    return node.voter() ? trouble : trouble.isEmpty() ? "non-voter" : "non-voter; " + trouble;
  }

  private static String trouble(Node node) {
    if (node.limitedBy() != null) {
      return node.limitedBy();
    }
    if (node.stalled()) {
      return "its disk has stopped taking writes";
    }
    if (Objects.equals(node.reachable(), false)) {
      return "the leader cannot reach it";
    }
    if (!node.unreached().isEmpty()) {
      return "it cannot reach " + String.join(", ", node.unreached());
    }
    return node.role() == null ? "no answer" : "";
  }

  private String volumes() {
    Set<String> plain = Maps.filterValues(volumeEncrypted, isEncrypted -> !isEncrypted).keySet();
    return plain.isEmpty()
        ? "encrypted on every node that answers"
        : "not seen to be encrypted on " + String.join(", ", plain);
  }

  private String survives() {
    if (failuresSurvivable == null) {
      return "unknown without the leader";
    }
    return failuresSurvivable + (failuresSurvivable == 1 ? " more failure" : " more failures");
  }

  private static Node node(Replica replica, @Nullable NodeStatus own, NodeStatus best) {
    boolean fromLeader = leads(best);
    return new Node(
        replica.getName(),
        replica.getRegion(),
        own == null ? null : own.getRole(),
        own == null ? null : Wire.txId(own.getApplied()),
        own == null ? null : Wire.txId(own.getCommitted()),
        fromLeader && replica.hasLag() ? replica.getLag() : null,
        fromLeader ? replica.getReachable() : null,
        fromLeader && own != null
            ? reached(best).stream().filter(not(reached(own)::contains)).toList()
            : List.of(),
        !replica.getNonVoter(),
        replica.getStalled(),
        own == null ? null : orNull(own.getLimitedBy()),
        own == null ? List.of() : own.getUnmetList().stream().map(Unmet::of).toList(),
        own == null ? null : orNull(own.getRelease()));
  }

  /**
   * A leader stops at the word of any node that follows it. One that it hears, and that is left in
   * an earlier term, holds a history that a recovery gave up, and speaks only for that.
   */
  private static boolean isOverruled(NodeStatus node, NodeStatus best) {
    return leads(best)
        && reached(best).contains(node.getNode())
        && node.getCommitted().getTerm() < best.getCommitted().getTerm();
  }

  private static List<String> reached(NodeStatus status) {
    return status.getReplicasList().stream()
        .filter(Replica::getReachable)
        .map(Replica::getName)
        .toList();
  }

  private static boolean admitsBanks(NodeStatus status) {
    return status.getUnmetList().stream()
        .map(UnmetCheck::getCheck)
        .noneMatch("revocations"::equals);
  }

  static boolean leads(NodeStatus status) {
    return status.getRole().equals("leader");
  }

  private static @Nullable String orNull(String text) {
    return text.isEmpty() ? null : text;
  }

  private String placement() {
    var text = new StringBuilder(leaderRegion == null ? "" : "; " + leaderRegion + " should lead");
    drained.forEach(node -> text.append("; ").append(node).append(" is drained"));
    return text.toString();
  }
}
