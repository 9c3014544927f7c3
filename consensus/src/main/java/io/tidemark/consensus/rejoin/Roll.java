package io.tidemark.consensus.rejoin;

import static java.util.stream.Collectors.joining;

import io.tidemark.api.TxId;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.HistoryId;
import io.tidemark.consensus.host.Founding;
import io.tidemark.consensus.message.Message.DiskState;
import io.tidemark.consensus.message.Message.Origin;
import io.tidemark.consensus.message.Message.Report;
import io.tidemark.log.Floor;
import io.tidemark.log.Membership;
import io.tidemark.log.NodeId;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The answers of one pass of a {@link io.tidemark.consensus.role.RollCall}, and what follows from
 * them.
 *
 * <p>The caller's own list of members may be as old as its disk, so the list that counts is that of
 * the most advanced log among the answers. Its latest change may yet be undone, so the members
 * before that must answer too. If a later change has been committed, one of these holds it.
 */
public final class Roll {
  /** Any large odd number does, since starts are random. */
  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final Report own;
  private final Report best;
  private final Map<NodeId, Report> answers = new TreeMap<>();
  private final List<Membership> lists;
  private final SortedSet<NodeId> required = new TreeSet<>();

  /** Those, and any others that must answer although they count in no majority. */
  private final SortedSet<NodeId> awaited = new TreeSet<>();

  public Roll(Report own, Collection<Report> others) {
    this(own, others, List.of());
  }

  private Roll(Report own, Collection<Report> others, Collection<NodeId> alsoAwaited) {
    this.own = own;
    answers.put(own.from().node(), own);
    Report furthest = own;
    for (Report report : others) {
      answers.put(report.from().node(), report);
      furthest = report.last().compareTo(furthest.last()) > 0 ? report : furthest;
    }
    best = unlessRefuted(furthest, answers.values());
    lists = best.members();
    lists.forEach(list -> required.addAll(list.votersAndStaging()));
    awaited.addAll(required);
    awaited.addAll(alsoAwaited);
  }

  /**
   * A leader that was elected on old disks leaves entries of a late term in the place of commits. A
   * log that has those commits is better.
   */
  private static Report unlessRefuted(Report furthest, Collection<Report> all) {
    return furthest.proofs().refuting().stream()
        .map(Head::id)
        .max(TxId::compareTo)
        .flatMap(
            proved ->
                all.stream()
                    .filter(r -> r.proofs().refuting().isEmpty() && r.last().compareTo(proved) >= 0)
                    .max(Comparator.comparing(Report::last)))
        .filter(_ -> !furthest.proofs().showsAFork())
        .orElse(furthest);
  }

  /** This roll, if the nodes of these names must answer too. */
  public Roll awaiting(Collection<String> names) {
    var nodes = new TreeSet<>(awaited);
    for (String name : names) {
      nodes.add(
          Stream.of(required, answers.keySet(), lists.getLast().members().keySet())
              .flatMap(Set::stream)
              .filter(node -> node.name().equals(name))
              .findFirst()
              .orElse(new NodeId(name, 0)));
    }
    return new Roll(own, answers.values(), nodes);
  }

  /**
   * This roll, unless the caller is its only voter. Its own disk would then be the only evidence
   * that the cluster has not grown since, so it awaits every other node that it knows of.
   */
  public Roll withSecondOpinions(Membership configured) {
    if (!required.equals(Set.of(own.from().node()))) {
      return this;
    }
    return awaiting(
        Stream.of(configured, lists.getLast())
            .flatMap(list -> list.members().keySet().stream())
            .map(NodeId::name)
            .toList());
  }

  /**
   * This roll, with the machines that any answer knows of and the best log has never listed. They
   * may have joined after its end, and have made commits with too few of its voters for any answer
   * to show it. Until a log lists the members, configurations that differ are an {@link #obstacle}
   * of their own.
   */
  public Roll withNewcomers() {
    return awaiting(
        (best.founded() ? answers.values().stream() : Stream.of(own))
            .flatMap(report -> report.newcomers().stream())
            .filter(node -> !best.knows(node))
            .map(NodeId::name)
            .toList());
  }

  /**
   * This roll, with the non-voters that have not answered: they may have been promoted after the
   * best log's end. For no answer to show that, about half of its voters must have lost data. With
   * two more voters those can be a minority, but not with one, so one may be left out.
   *
   * @param isSilent whether a node has had its time to answer
   */
  public Roll withPossibleVoters(Predicate<NodeId> isSilent) {
    List<NodeId> missing =
        lists.getLast().members().keySet().stream()
            .filter(node -> !required.contains(node) && !answers.containsKey(node))
            .toList();
    return missing.size() == 1 && isSilent.test(missing.getFirst())
        ? this
        : new Roll(
            own, answers.values(), Stream.concat(awaited.stream(), missing.stream()).toList());
  }

  /** This roll, with the non-voters that have answered: theirs may be the best disk left. */
  public Roll withNonVoters() {
    return awaiting(
        answers.keySet().stream().filter(lists.getLast()::contains).map(NodeId::name).toList());
  }

  /** The answer with the most advanced log, which is the caller's own if none is ahead of it. */
  public Report best() {
    return best;
  }

  public long highestTerm() {
    return answers.values().stream().mapToLong(Report::term).max().orElseThrow();
  }

  /** The history that the answers are of, or null if none names one. */
  public @Nullable HistoryId history() {
    return Stream.concat(Stream.of(best), answers.values().stream())
        .map(report -> report.proofs().history())
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  Collection<Report> answers() {
    return answers.values();
  }

  /** This roll, with the nodes that have held a proved commit which the best log lacks. */
  public Roll withHoldersOf(List<Floor> floors) {
    return awaiting(
        floors.stream()
            .filter(best::lacks)
            .map(Floor::holder)
            .filter(name -> !name.isEmpty() && !name.equals(Floor.ARCHIVE))
            .toList());
  }

  /** Whether this is true of a majority of the latest voters. */
  public boolean mostSay(Predicate<Report> claim) {
    Membership latest = lists.getLast();
    return answers.values().stream()
            .filter(r -> latest.isVoter(r.from().node()))
            .filter(claim)
            .count()
        >= latest.quorum();
  }

  /** The starts that have answered, of those that must. */
  public List<Origin> boots() {
    return awaited.stream().map(answers::get).filter(Objects::nonNull).map(Report::from).toList();
  }

  /** The same on every member that has answers from the same starts of the same voters. */
  long hashOfVotersStarts() {
    long hash = 0;
    for (Origin start : boots()) {
      if (required.contains(start.node())) {
        hash = hash * HASH_MULTIPLIER + Boots.startOf(start.boot());
      }
    }
    return hash;
  }

  /** Those that must answer and have not. */
  public List<NodeId> absent() {
    return awaited.stream().filter(node -> !answers.containsKey(node)).toList();
  }

  /** Also those that answered already, in case they are needed for another pass. */
  public SortedSet<String> othersToAsk() {
    var names = new TreeSet<String>();
    awaited.forEach(node -> names.add(node.name()));
    names.add(best.from().member());
    names.remove(own.from().member());
    return names;
  }

  /**
   * Those whose disks must yet take the caller's boot. Until then an earlier boot of it could make
   * a majority with members that have forgotten this one. Nobody records a machine that has left.
   */
  public List<NodeId> yetToRemember() {
    if (!isMember()) {
      return List.of();
    }
    List<NodeId> unaware =
        required.stream()
            .filter(answers::containsKey)
            .filter(node -> !node.equals(own.from().node()))
            .filter(node -> !Objects.requireNonNull(answers.get(node)).remembers())
            .toList();
    return lists.stream().allMatch(list -> unaware.size() + 1 < list.quorum())
        ? List.of()
        : unaware;
  }

  /**
   * Throws unless an operator who names these can be obeyed: they are the members that answer, and
   * those that are left out are silent. With no names, none may be.
   */
  public void requireRecoverable(Set<String> named) {
    requireNoLaterMachine(named);
    var silent = new TreeSet<>(named);
    answers.keySet().forEach(node -> silent.remove(node.name()));
    absent().stream()
        .map(NodeId::name)
        .filter(name -> named.isEmpty() || named.contains(name))
        .forEach(silent::add);
    if (!silent.isEmpty()) {
      throw new IllegalArgumentException(
          "%s gets no answer from %s on the peer port. Mend that, or to give up what only they hold, name all the other nodes"
              .formatted(own.from().member(), String.join(", ", silent)));
    }
    String unnamed =
        required.stream()
            .filter(answers::containsKey)
            .map(NodeId::name)
            .filter(name -> !named.contains(name))
            .collect(joining(", "));
    if (!named.isEmpty() && !unnamed.isEmpty()) {
      throw new IllegalArgumentException("name every node that runs, which includes " + unnamed);
    }
    if (!mostSay(_ -> true)) {
      throw new IllegalArgumentException(
          "a majority must be left; start empty nodes in place of the lost ones first");
    }
    String obstacle = obstacle(true);
    if (obstacle != null) {
      throw new IllegalArgumentException(own.from().member() + " would still wait for " + obstacle);
    }
  }

  /** A machine that has replaced a member after the best log's end answers, but cannot count. */
  private void requireNoLaterMachine(Set<String> named) {
    for (NodeId listed : absent()) {
      boolean isReplaced =
          answers.keySet().stream()
              .anyMatch(
                  node ->
                      node.name().equals(listed.name()) && node.generation() > listed.generation());
      if (isReplaced && (named.isEmpty() || named.contains(listed.name()))) {
        throw new IllegalArgumentException(
            ("the best log, that of %s, ends before %s was replaced. Name only the other nodes, and"
                    + " afterwards run 'tidemark replace' for it again")
                .formatted(best.from().member(), listed.name()));
      }
    }
  }

  /** Whether the disks that are lost or absent could have made a commit by themselves. */
  public boolean mayHaveLostACommit() {
    return lists.stream().anyMatch(this::mayHaveLostACommit);
  }

  /**
   * What the caller must wait for although all have answered, or null if it may go on.
   *
   * @param vouched whether an operator has accepted the loss of whatever these disks lack
   */
  public @Nullable String obstacle(boolean vouched) {
    if (!isMember()) {
      return "an operator: %s is not among the members, %s"
          .formatted(own.from().node(), lists.getLast().members().keySet());
    }
    for (Report report : answers.values()) {
      if (!best.founded() && !report.founded() && !report.members().equals(lists)) {
        return "an operator: the configurations of %s and %s list different members"
            .formatted(best.from().member(), report.from().member());
      }
    }
    List<Origin> histories =
        answers.values().stream().map(Report::from).filter(o -> o.incarnation() != null).toList();
    if (histories.stream().map(Origin::incarnation).distinct().count() > 1) {
      return "an operator: its peers hold unrelated histories, restored at "
          + histories.stream().map(o -> o.member() + " " + o.incarnation()).collect(joining(", "));
    }
    if (!best.hasBegun() && (vouched || mayHaveLostACommit())) {
      // Not even an operator may go on from nothing: IDs would be used again, and revocations lost.
      return unfounded();
    }
    if (vouched || !mayHaveLostACommit()) {
      return null;
    }
    return ("an operator: the disks of %s are empty or damaged, or are copies, so Committed writes may be lost."
            + " Put them back, restore a backup, or accept the loss with 'tidemark recover'")
        .formatted(lost());
  }

  private boolean isMember() {
    return lists.stream().anyMatch(list -> list.contains(own.from().node()));
  }

  private String lost() {
    return required.stream().filter(this::isLost).map(NodeId::name).collect(joining(", "));
  }

  /** What the caller waits for if no answer has a history, and its order cannot begin one. */
  public @Nullable String missingOrder(@Nullable Founding order) {
    return best.hasBegun() || (order != null && order.after().equals(best.last()))
        ? null
        : unfounded();
  }

  private String unfounded() {
    if (lost().isEmpty()) {
      return "an operator: no history has begun on the disks that answer. Start every member on the"
          + " disk that 'tidemark found' named, or make a new cluster";
    }
    if (best.last().seqno() > 0) {
      return "an operator: %s holds a restore, and the cluster has yet to be founded on it. Run 'tidemark found'"
          .formatted(best.from().member());
    }
    return ("an operator: the disks of %s are empty or damaged. If the cluster is new, run 'tidemark"
            + " found'. Otherwise put them back, or restore a backup")
        .formatted(lost());
  }

  /** Judges the voters of this list, and those of any list that may have followed it unseen. */
  private boolean mayHaveLostACommit(Membership list) {
    return Stream.of(list.voters(), list.votersAndStaging(), list.stayingVoters())
        .anyMatch(this::isMostlyLost);
  }

  private boolean isMostlyLost(List<NodeId> nodes) {
    return nodes.stream().filter(this::isLost).count() >= Membership.majorityOf(nodes.size());
  }

  private boolean isLost(NodeId node) {
    Report report = answers.get(node);
    return report == null
        || report.disk() != DiskState.INTACT
        || (own.disk() != DiskState.INTACT && mayHaveBeenReplaced(report));
  }

  /**
   * Release 0.1.0 replaced a machine by revoking its certificate, of which a caller that has lost
   * its disk knows nothing. Such a machine has entries, but has missed the first list of members.
   */
  private boolean mayHaveBeenReplaced(Report report) {
    return best.founded() && !report.founded() && report.last().seqno() > 0;
  }
}
