package io.tidemark.sim;

import static io.tidemark.sim.StartFiles.UNREMARKABLE;

import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.log.Log;
import io.tidemark.log.Logbook;
import io.tidemark.log.disk.SimulatedDisk;
import io.tidemark.log.meta.Stored;
import io.tidemark.replica.founding.DiskLabel;
import io.tidemark.replica.founding.FoundingOrder;
import io.tidemark.replica.start.Readiness;
import io.tidemark.replica.start.StartDecision;
import io.tidemark.sim.Violation.Rule;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;

/**
 * One seed of accidents to single machines, each of which only one fact of the start decision
 * shows. Its peers would make up for one wrong disk, so the seed judges the start itself: a disk
 * that passes for intact holds every commit that it has held, a log begins at a commit, and a start
 * gives up no data that it could keep.
 */
final class StartFaults {
  private enum Accident {
    FOREIGN_FOLDER,
    NEWEST_SEGMENTS_LOST,
    OLDEST_SEGMENTS_AND_STATE_LOST,
    PASSING_READ_ERROR,
    STRAY_ORDER,
    SUCCESSORS_CONFIGURATION
  }

  private static final long NOWHERE = -1;

  private final World world;
  private final Cluster cluster;
  private final Clients clients;

  StartFaults(World world) {
    this.world = world;
    cluster = new Cluster(world, Profile.random(world));
    clients = new Clients(cluster);
  }

  void run() {
    world.trace("profile", cluster.profile());
    if (world.chance(0.3)) {
      shortenTheListOf(world.pick(cluster.machines()));
    }
    cluster.machines().forEach(Machine::start);
    clients.start(world.millis(30, 120));
    for (int left = 3; left > 0; left--) {
      awaitHealth();
      Accident accident = world.pick(List.of(Accident.values()));
      Machine victim = world.pick(cluster.machines());
      world.trace("nemesis", accident + " " + victim);
      switch (accident) {
        case FOREIGN_FOLDER -> giveAPeersFolder(victim);
        case NEWEST_SEGMENTS_LOST -> loseNewestSegments(victim);
        case OLDEST_SEGMENTS_AND_STATE_LOST ->
            loseOldestSegmentsAndState(cluster.leaders().getLast());
        case PASSING_READ_ERROR -> failReadsAtOneStart(victim);
        case STRAY_ORDER -> giveAStrayOrder(victim);
        case SUCCESSORS_CONFIGURATION -> configureAsASuccessor(victim);
      }
    }
    clients.stop();
    new Progress(cluster, clients).requireOfAll();
  }

  /** Until its log names the members, a founder that lists only itself could elect itself. */
  private void shortenTheListOf(Machine founder) {
    founder.setStartFiles(
        UNREMARKABLE.withMembers(new Stored.Absent<>(), cluster.profile().names()));
    founder.start();
    founder.loseLogbook();
    List<Stored<List<String>>> found =
        List.of(founder.startFiles().recorded(), new Stored.Absent<>(), new Stored.Damaged<>());
    requireRefused(founder, UNREMARKABLE.withMembers(world.pick(found), List.of(founder.name())));
    world.tally().count("start with other members");
  }

  private void configureAsASuccessor(Machine victim) {
    long term = victim.running().replicaStatus().term();
    victim.kill();
    requireRefused(victim, UNREMARKABLE.withIncarnation(term + 1));
    world.tally().count("start as a successor that was never restored");
  }

  /** A refusal has the operator put the files right. */
  private static void requireRefused(Machine machine, StartFiles wrong) {
    machine.setStartFiles(wrong);
    machine.start();
    Violation.unless(
        machine.startFiles().equals(UNREMARKABLE), Rule.SOUND_START, machine, "runs with", wrong);
  }

  /** The folder is a peer's from a moment ago, and the file that would say so is damaged. */
  private void giveAPeersFolder(Machine victim) {
    Machine.Folder foreign = world.pick(cluster.allBut(List.of(victim))).folder().copy();
    run(200, 800);
    TxId held = rebootWithoutLogbook(victim);
    victim.goBackTo(new Machine.Image(foreign, null, 0, 0));
    victim.setStartFiles(UNREMARKABLE.withDamagedIdentity());
    startAndJudge(victim, held);
    world.tally().count("start on a foreign folder");
  }

  /** The state may be ahead of what is left of the log, and is to be kept all the same. */
  private void loseNewestSegments(Machine victim) {
    TxId flushed = victim.folder().engine().flushed();
    if (flushed.seqno() <= victim.running().storage().reader().base().seqno()) {
      return;
    }
    victim.setStartFiles(
        UNREMARKABLE.withFlushed(victim.running().storage().reader().positionAt(flushed.seqno())));
    TxId held = rebootWithoutLogbook(victim);
    segmentsOf(victim).reversed().stream()
        .limit(world.random().nextInt(1, 4))
        .forEach(victim.folder().disk()::delete);
    startAndJudge(victim, held);
    victim.setStartFiles(UNREMARKABLE);
    // The older segments may end in entries that were undone, and then nothing can be kept.
    History history = cluster.history();
    boolean mayEndInAFork =
        history.issued().stream()
            .anyMatch(
                id -> id.seqno() >= flushed.seqno() && history.status(id) == TxStatus.INVALID);
    Violation.unless(
        mayEndInAFork || victim.folder().engine().position().equals(flushed),
        Rule.SOUND_START,
        victim,
        "gives up its state");
    world.tally().count("start without the newest segments");
  }

  /** What is left of a cut-off leader's log may begin after entries that never commit. */
  private void loseOldestSegmentsAndState(Node leader) {
    Machine victim = leader.machine();
    cluster.isolate(List.of(victim));
    for (int writes = world.random().nextInt(30); writes > 0; writes--) {
      clients.write(leader);
      run(2, 5);
    }
    TxId held = rebootWithoutLogbook(victim);
    victim.loseState();
    segmentsOf(victim).reversed().stream().skip(1).forEach(victim.folder().disk()::delete);
    startAndJudge(victim, held);
    world.tally().count("start without the oldest segments and the state");
  }

  /** The next start can read the newest segment again, and must take the first one's cut back. */
  private void failReadsAtOneStart(Machine victim) {
    victim.stallEngine(true);
    String drainedInto = segmentsOf(victim).getLast();
    Progress.require(
        cluster, () -> !segmentsOf(victim).getLast().equals(drainedInto), "no segment fills");
    run(100, 300);
    cluster.isolate(List.of(victim));
    TxId held = rebootWithoutLogbook(victim);
    String newest = segmentsOf(victim).getLast();
    SimulatedDisk disk = victim.folder().disk();
    disk.makeUnreadable(newest, 0);
    startAndJudge(victim, held);
    run(10, 300);
    victim.kill();
    if (!disk.lacks(newest)) {
      disk.makeUnreadable(newest, NOWHERE);
    }
    victim.stallEngine(false);
    startAndJudge(victim, held);
    Violation.unless(
        holds(victim, held), Rule.SOUND_START, victim, "gives up", held, "for a passing error");
    world.tally().count("start after a passing read error");
  }

  /** The order names an emptied or an old disk, and is wrong in just one other respect. */
  private void giveAStrayOrder(Machine victim) {
    Machine.Folder old = victim.folder().copy();
    run(500, 800);
    Logbook logbook = victim.logbook();
    victim.powerOff();
    victim.wipe();
    DiskLabel label = victim.folder().label();
    var disks = new TreeMap<>(cluster.foundingOrder().disks());
    disks.put(victim.name(), label.id());
    String lineage = Cluster.ID;
    switch (world.random().nextInt(logbook.held().isAbsent() ? 3 : 4)) {
      case 0 -> lineage = "another";
      case 1 -> disks.put("stranger", "its-disk");
      case 2 -> victim.goBackTo(new Machine.Image(old, null, 0, 0));
      default -> victim.setLogbook(logbook);
    }
    victim.relabel(label.given(new FoundingOrder(lineage, victim.protocol(), disks, null)));
    victim.start();
    StartDecision decision = victim.running().storage().decision();
    Violation.unless(
        !(decision instanceof StartDecision.Found), Rule.SOUND_START, victim, decision.describe());
    victim.wipe();
    world.tally().count("start with a stray founding order");
  }

  /** Leaves no sign outside the data folder. Returns the last commit that the disk has synced. */
  private static TxId rebootWithoutLogbook(Machine machine) {
    TxId held = machine.running().storage().store().committed();
    machine.powerOff();
    machine.loseLogbook();
    return held;
  }

  private void startAndJudge(Machine machine, TxId held) {
    machine.start();
    Log log = machine.running().storage().log();
    Violation.unless(
        !log.vote().intact() || holds(machine, held),
        Rule.SOUND_START,
        machine,
        "passes for intact without",
        held);
    boolean beginsAtACommit = cluster.history().status(log.base()) == TxStatus.COMMITTED;
    Violation.unless(beginsAtACommit, Rule.SOUND_START, machine, "vouches for", log.base());
  }

  private boolean holds(Machine machine, TxId commit) {
    return cluster.history().version(machine.running().storage().log().last()).includes(commit);
  }

  private void awaitHealth() {
    cluster.heal(cluster.machines());
    Progress.require(
        cluster,
        () ->
            cluster.nodes().stream().allMatch(StartFaults::isReady) && !cluster.leaders().isEmpty(),
        "not every node gets ready");
  }

  /** Also judges that {@code /readyz} gives a reason whenever the node does not serve. */
  private static boolean isReady(Node node) {
    Readiness readiness = node.replica().report().readiness();
    boolean blocksReads =
        readiness.describe().stream().anyMatch(unmet -> !unmet.getBlocks().equals("writes"));
    Violation.unless(
        blocksReads != node.replicaStatus().serving(),
        Rule.SOUND_START,
        node,
        "reports",
        readiness.describe());
    return readiness.isMet()
        && node.storage().store().committed().seqno() > 0
        && !node.machine().forgetful()
        && node.storage().isAtRest();
  }

  private static List<String> segmentsOf(Machine machine) {
    return machine.folder().disk().list().stream().filter(name -> name.endsWith(".seg")).toList();
  }

  private void run(double leastMillis, double mostMillis) {
    world.run(Duration.ofNanos(world.millis(leastMillis, mostMillis)));
  }
}
