package io.tidemark.sim;

import io.tidemark.api.TxId;
import io.tidemark.consensus.history.ArchiveEvidence;
import io.tidemark.log.SegmentedLog;
import io.tidemark.log.TermHistory;
import io.tidemark.replica.founding.DiskLabel;
import io.tidemark.server.archive.ArchiveRestore;
import io.tidemark.server.archive.NewArchive;
import io.tidemark.server.archive.SharedPlace;
import io.tidemark.server.archive.Succession;
import io.tidemark.sim.Violation.Rule;
import io.tidemark.store.engine.MemoryEngine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * One seed of a cluster with a real archive. After the usual faults, mounts come to lead to an
 * empty place or a copy, and every node loses its state. The seed ends with {@link
 * LostRevocations}, or with a rehearsal that then takes the archive over.
 */
final class ArchiveFaults implements SharedPlace.Voters {
  private final World world;
  private final Cluster cluster;
  private final Clients clients;
  private final NavigableMap<String, byte[]> place = new TreeMap<>();
  private final ClusterArchive archiving;

  ArchiveFaults(World world) {
    this(world, Profile.random(world));
  }

  private ArchiveFaults(World world, Profile profile) {
    this.world = world;
    cluster = new Cluster(world, profile);
    clients = new Clients(cluster);
    archiving = new ClusterArchive(cluster, place, 0);
  }

  void run() {
    world.trace("profile", cluster.profile());
    var revocations = new LostRevocations(cluster, archiving);
    found();
    if (world.chance(0.5)) {
      var nemesis = new Nemesis(cluster, clients);
      archiving.mounts().forEach(mount -> mount.setFaults(world.pick(List.of(0.0, 0.05, 1.0))));
      write(1500, 4000);
      nemesis.stop();
      settle();
    }
    // The rest knows only the founders, as voters.
    if (!cluster
        .history()
        .members()
        .voters()
        .equals(cluster.machines().stream().map(Machine::id).toList())) {
      return;
    }
    world.pick(List.<Runnable>of(this::loseMounts, this::mountACopy, this::loseEveryState)).run();
    settle();
    world.pick(List.<Runnable>of(revocations::run, this::rehearseAndTakeOver)).run();
  }

  private void found() {
    new NewArchive(cluster.machines().getFirst().folder().disk()).grant();
    cluster.machines().forEach(Machine::start);
    write(2000, 4000);
    settle();
  }

  /** Some machines find an empty mount point, perhaps after a restart or with a new disk. */
  private void loseMounts() {
    var empty = new TreeMap<String, byte[]>();
    for (Machine machine : cluster.machines()) {
      if (world.chance(0.7)) {
        archiving.mountOf(machine).leadTo(empty);
      }
      if (world.chance(0.3)) {
        machine.kill();
      }
    }
    if (world.chance(0.3)) {
      world.pick(cluster.machines()).wipe();
    }
    cluster.heal(cluster.machines());
    write(1000, 3000);
    Violation.unless(
        empty.isEmpty(), Rule.ONE_ARCHIVE, "an empty mount point gets", empty.keySet());
    world.tally().count("empty mount points");
  }

  private void mountACopy() {
    var copy = new TreeMap<>(place);
    List<Machine> all = cluster.machines();
    int first = world.random().nextInt(cluster.quorum());
    List<Machine> astray = all.subList(first, first + world.random().nextInt(1, cluster.quorum()));
    astray.forEach(machine -> archiving.mountOf(machine).leadTo(copy));
    write(500, 2000);
    for (Node node : cluster.nodes()) {
      boolean isRight = provesItsPlace(node) != astray.contains(node.machine());
      Violation.unless(
          isRight, Rule.ONE_ARCHIVE, node, "misjudges its place, with a copy on", astray);
    }
    world.tally().count("copy of the archive mounted");
  }

  private boolean provesItsPlace(Node node) {
    try {
      archiving.of(node).placeAmong(this).require();
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** At first the mounts may lead to the archive of another founding, which has the same IDs. */
  private void loseEveryState() {
    if (world.chance(0.5)) {
      var twin = new ArchiveFaults(world, cluster.profile());
      twin.cluster.machines().forEach(each -> each.relabel(new DiskLabel("twin/" + each)));
      twin.found();
      twin.cluster.machines().forEach(Machine::kill);
      archiving.mounts().forEach(mount -> mount.leadTo(twin.place));
    }
    // A start without a state reads the whole log, and cuts it at a bit that was flipped long ago.
    long soundLogs =
        cluster.machines().stream()
            .filter(machine -> SegmentedLog.isSound(machine.folder().disk().copy()))
            .count();
    cluster.machines().forEach(Machine::loseState);
    cluster.heal(cluster.machines());
    write(1000, 2000);
    if (soundLogs < cluster.quorum()) {
      archiving.heal();
      new Recoverer(cluster).recover();
    }
  }

  private void rehearseAndTakeOver() {
    var successor = new Cluster(world, cluster.profile());
    successor.checkOnlyWith(_ -> {});
    var its = new ClusterArchive(successor, place, Node.EPOCH.toEpochMilli());
    try {
      TxId restored = restoreInto(successor);
      Progress.require(successor, () -> allServe(successor), "the rehearsal does not serve");
      write(1000, 2000);
      boolean onlyReads = its.mounts().stream().allMatch(mount -> mount.changes() == 0);
      Violation.unless(onlyReads, Rule.ONE_ARCHIVE, "a rehearsal changes the archive");
      settle();

      TxId mark = successor.nodes().getFirst().replicaStatus().terms().incarnation();
      Succession.of(its.archive()).takeOver(mark.term(), restored, mark.term());
      Progress.require(
          successor,
          () ->
              successor.nodes().stream()
                  .allMatch(node -> its.of(node).cycle().revocationsSeqno() > mark.seqno()),
          "the successor does not archive");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    requireParentStops();
  }

  private TxId restoreInto(Cluster successor) throws IOException {
    var engine = new MemoryEngine();
    TermHistory terms =
        ArchiveRestore.to(archiving.archive(), Long.MAX_VALUE)
            .into(engine, NodeArchive.NO_SCRATCH, NodeArchive.IN_TURN, _ -> {});
    TxId end = engine.flush();
    TxId committed = cluster.history().watermark();
    Violation.unless(
        end.equals(committed), Rule.SILENT_LOSS, "a restore ends at", end, "of", committed);
    new Backup(engine.durableBatches(), terms, new Branches.Point(end, 0))
        .restore(successor, new Branches());
    return end;
  }

  /** The stop must outlast a restart during which the archive is down. */
  private void requireParentStops() {
    Progress.require(
        cluster,
        () ->
            cluster.nodes().stream()
                .allMatch(
                    node ->
                        archiving.of(node).cycle().evidence().state()
                                == ArchiveEvidence.State.TAKEN_OVER
                            && !node.replicaStatus().serving()),
        "the parent goes on after a take-over");
    cluster.checkOnlyWith(
        node ->
            Violation.unless(
                !node.replicaStatus().serving(),
                Rule.ONE_ARCHIVE,
                node,
                "serves after a take-over"));
    archiving.mounts().forEach(mount -> mount.setFaults(1));
    cluster.machines().forEach(Machine::kill);
    cluster.heal(cluster.machines());
    world.run(Duration.ofSeconds(4));
    world.tally().count("archive taken over");
  }

  private static boolean allServe(Cluster which) {
    return which.nodes().stream().allMatch(node -> node.replicaStatus().serving());
  }

  private void write(double leastMillis, double mostMillis) {
    clients.start(world.millis(30, 120));
    world.run(Duration.ofNanos(world.millis(leastMillis, mostMillis)));
    clients.stop();
  }

  /** Heals everything, checks every state, and requires that the archive gets every commit. */
  private void settle() {
    archiving.heal();
    new Progress(cluster, clients).requireOfAll();
    Progress.require(
        cluster,
        () ->
            clients.attempts().stream().allMatch(Attempt::over)
                && cluster.members().stream().allMatch(this::findsAllArchived),
        "not every commit is archived");
  }

  private boolean findsAllArchived(Machine member) {
    return archiving.of(member.running()).cycle().archivedSeqno()
        == cluster.history().watermark().seqno();
  }

  @Override
  public List<String> names() {
    return cluster.profile().names();
  }

  @Override
  public CompletableFuture<Boolean> ask(String voter, UUID token) {
    return CompletableFuture.completedFuture(
        archiving.of(cluster.machine(voter).running()).placeAmong(this).finds(token));
  }
}
