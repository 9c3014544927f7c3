package io.tidemark.sim;

import io.tidemark.consensus.message.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Injects faults at random. Each run draws its own few kinds, because a bug that needs three
 * crashes in a row hides in a run that also does everything else.
 *
 * <p>It stays within the contract's one assumption: only a minority has lost synced data and not
 * yet been confirmed again. While the voters change that is one machine, as there may be only two.
 */
final class Nemesis {
  private enum Fault {
    ISOLATE,
    PARTITION,
    ONE_WAY,
    CUT_LINKS,
    HOLD_LINKS,
    THROTTLE,
    WEATHER,
    PAUSE,
    PAUSE_MID_STEP,
    KILL,
    POWER_LOSS,
    POWER_LOSS_EVERYWHERE,
    EMPTY_DISK,
    OLD_DISK,
    FLIPPED_BIT,
    STALLED_DISK,
    FULL_DISK,
    TRANSFER,
    AMBUSH,
    COUP,
    TURNCOAT,
    CHURN,
    BOTCHED_HANDOVER,
    STRANDED_RUN,
    MOVE,
    PLANNED_REBOOT,
    REINSTALL_ALL,
    OLD_FOLDERS,
    LOST_STATE,
    // From here on, they change the members.
    REPLACE,
    RETURN,
    STAND_IN,
    REMOVED_REBOOTS,
    RESIZE,
    SECRET_PROMOTION,
    RIVAL_CHANGES,
    ABANDONED_REMOVAL,
    BACKERS_LEAVE
  }

  private static final List<Class<? extends Message>> AMBUSH_TRIGGERS =
      List.of(
          Message.VoteGranted.class,
          Message.VoteGranted.class,
          Message.VoteRequest.class,
          Message.Append.class,
          Message.Ack.class,
          Message.Handover.class,
          Message.CopyReply.class);

  private final Cluster cluster;
  private final Clients clients;
  private final World world;
  private final Network network;
  private final Plots plots;
  private final WrongDisks wrongDisks;
  private final MemberPlots members;
  private final boolean changesMembers;
  private final List<Fault> faults = new ArrayList<>();
  private final List<Fault> ofAmbush = new ArrayList<>(List.of(Fault.ISOLATE));
  private final long meanGapNanos;
  private final double longestMillis;
  private boolean running = true;

  Nemesis(Cluster cluster, Clients clients) {
    this.cluster = cluster;
    this.clients = clients;
    world = cluster.world();
    network = cluster.network();
    plots = new Plots(cluster, this);
    wrongDisks = new WrongDisks(cluster);
    members = new MemberPlots(cluster, this, plots);
    // Two runs in three keep their members, so that several disks can be lost at once.
    changesMembers = world.chance(1.0 / 3);
    List<Fault> all = List.of(Fault.values());
    int fixed = all.indexOf(Fault.REPLACE);
    for (int kinds = world.random().nextInt(2, 8); kinds > 0; kinds--) {
      faults.add(world.pick(all.subList(0, fixed)));
    }
    for (int kinds = changesMembers ? world.random().nextInt(1, 4) : 0; kinds > 0; kinds--) {
      faults.add(world.pick(all.subList(fixed, all.size())));
    }
    faults.add(world.pick(List.of(Fault.ISOLATE, Fault.PARTITION, Fault.AMBUSH)));
    faults.stream().filter(fault -> fault != Fault.AMBUSH).forEach(ofAmbush::add);
    meanGapNanos = world.millis(80, 600);
    longestMillis = world.pick(List.of(800.0, 2000.0, 4000.0));
    world.after(world.millis(100, 1200), this::strike);
  }

  /** Starts no more faults. Of those that have begun, it ends only {@link WrongDisks}. */
  void stop() {
    running = false;
    wrongDisks.end();
    cluster.setTap((_, _, _) -> true);
  }

  private void strike() {
    if (running) {
      List<Node> leaders = cluster.leaders();
      boolean atLeader = !leaders.isEmpty() && world.chance(0.5);
      inject(
          world.pick(faults),
          atLeader ? leaders.getLast().machine() : world.pick(cluster.machines()));
      world.after(world.random().nextLong(2 * meanGapNanos), this::strike);
    }
  }

  private void inject(Fault fault, Machine victim) {
    world.trace("nemesis", fault + " " + victim);
    world.tally().count("fault " + fault);
    List<Machine> all = cluster.machines();
    switch (fault) {
      case ISOLATE -> bothWays(List.of(victim), Network.Link::cut);
      case PARTITION -> bothWays(group(victim), Network.Link::cut);
      case ONE_WAY -> oneWay(group(victim), Network.Link::cut);
      case CUT_LINKS -> alter(group(victim), group(world.pick(all)), Network.Link::cut);
      case HOLD_LINKS -> oneWay(group(victim), Network.Link::hold);
      case THROTTLE -> {
        long bytesPerSecond = world.random().nextLong(100, 3000);
        alter(List.of(victim), cluster.allBut(group(victim)), l -> l.throttle(bytesPerSecond));
      }
      case WEATHER -> storm();
      case PAUSE -> pause(victim.node());
      case PAUSE_MID_STEP -> pauseMidStep(victim.node());
      case KILL -> outage(victim, Machine::kill);
      case POWER_LOSS -> outage(victim, Machine::powerOff);
      case POWER_LOSS_EVERYWHERE -> all.forEach(machine -> outage(machine, Machine::powerOff));
      case EMPTY_DISK -> loseData(victim, Machine::wipe);
      case OLD_DISK -> {
        loseData(victim, Machine::restoreBackup);
        world.pick(all).backUp();
        eventually(() -> all.forEach(Machine::backUp));
      }
      case FLIPPED_BIT -> loseData(victim, Machine::flipBit);
      case STALLED_DISK -> {
        victim.stallDisk(true);
        eventually(() -> victim.stallDisk(false));
      }
      case FULL_DISK -> {
        victim.fillDisk(true);
        eventually(() -> victim.fillDisk(false));
      }
      case TRANSFER -> {
        for (Node leader : cluster.leaders()) {
          transfer(leader, world.pick(all));
        }
      }
      case AMBUSH -> ambush(world.pick(AMBUSH_TRIGGERS), world.pick(ofAmbush));
      case COUP -> plots.coup(victim);
      case TURNCOAT -> plots.turncoat(victim);
      case CHURN -> plots.churn(victim, world.random().nextInt(1, 4));
      case BOTCHED_HANDOVER -> cluster.leaders().forEach(plots::botchedHandover);
      case STRANDED_RUN -> cluster.leaders().forEach(old -> plots.strandedRun(old, clients));
      case REINSTALL_ALL -> wrongDisks.begin(Machine::reinstall);
      case OLD_FOLDERS -> new OldFolders(cluster, this, wrongDisks).begin();
      case LOST_STATE -> loseData(victim, Machine::loseState);
      case PLANNED_REBOOT -> plots.plannedReboot(victim);
      case MOVE -> plots.moveAndReturn(victim);
      case REPLACE -> members.replace(victim);
      case RETURN -> members.returnOfTheReplaced(victim);
      case STAND_IN -> members.standIn(victim);
      case REMOVED_REBOOTS -> members.returnOfTheRemoved(victim);
      case RESIZE -> members.resize(world.random().nextInt(1, 12));
      case SECRET_PROMOTION -> members.secretPromotion(victim);
      case RIVAL_CHANGES -> members.rivalChanges(victim);
      case ABANDONED_REMOVAL -> members.abandonedRemoval(victim);
      case BACKERS_LEAVE -> members.backersLeave(victim);
    }
  }

  /** Strikes just after the next message of one kind, at its sender or its receiver. */
  private void ambush(Class<? extends Message> trigger, Fault fault) {
    plots.onNext(
        message -> trigger.isInstance(message) && world.chance(0.4),
        (from, to) ->
            after(world.millis(0.01, 30), () -> inject(fault, world.chance(0.7) ? from : to)));
  }

  void transfer(Node leader, Machine to) {
    var _ = leader.service().transferLeadership(to.name());
  }

  void bothWays(List<Machine> side, Consumer<Network.Link> change) {
    List<Machine> rest = cluster.allBut(side);
    world.trace("nemesis", side + " <-> " + rest);
    network.between(side, rest, change);
    network.between(rest, side, change);
    eventually(
        () -> {
          world.trace("nemesis", "heals " + side);
          network.between(side, rest, Network.Link::heal);
          network.between(rest, side, Network.Link::heal);
        });
  }

  private void oneWay(List<Machine> side, Consumer<Network.Link> change) {
    if (world.chance(0.5)) {
      alter(side, cluster.allBut(side), change);
    } else {
      alter(cluster.allBut(side), side, change);
    }
  }

  void alter(List<Machine> from, List<Machine> to, Consumer<Network.Link> change) {
    world.trace("nemesis", from + " -> " + to);
    network.between(from, to, change);
    eventually(() -> network.between(from, to, Network.Link::heal));
  }

  private void storm() {
    RandomGenerator random = world.random();
    network.setWeather(
        new Network.Weather(
            random.nextDouble(0.4),
            random.nextDouble(0.3),
            random.nextDouble(0.3),
            world.millis(1, 80)));
    eventually(() -> network.setWeather(Network.Weather.CALM));
  }

  private void pause(@Nullable Node node) {
    if (node != null) {
      node.pause();
      eventually(node::resume);
    }
  }

  private void pauseMidStep(@Nullable Node node) {
    if (node != null) {
      node.pauseMidStep(Duration.ofNanos(world.millis(100, 1500)), () -> clients.write(node));
    }
  }

  void loseData(Machine victim, Consumer<Machine> loss) {
    if (mayLoseData(victim)) {
      outage(
          victim, world.chance(0.5) ? loss : ((Consumer<Machine>) Machine::powerOff).andThen(loss));
    }
  }

  boolean mayLoseData(Machine victim) {
    long others = cluster.allBut(List.of(victim)).stream().filter(Machine::forgetful).count();
    return others + 1 < (changesMembers ? 2 : cluster.quorum());
  }

  void outage(Machine victim, Consumer<Machine> cause) {
    Node node = victim.node();
    if (node == null || !node.midStep()) {
      cause.accept(victim);
      after(world.millis(1, longestMillis), victim::start);
    }
  }

  private List<Machine> group(Machine member) {
    return group(member, cluster.quorum());
  }

  /** The machine and some others, {@code most} in all at most. */
  List<Machine> group(Machine member, int most) {
    var group = new ArrayList<>(List.of(member));
    for (int more = world.random().nextInt(Math.min(most, cluster.machines().size()));
        more > 0;
        more--) {
      group.add(world.pick(cluster.allBut(group)));
    }
    return group;
  }

  private void eventually(Runnable undo) {
    after(world.millis(longestMillis / 12, longestMillis), undo);
  }

  /** Acts later, unless the faults have stopped by then. */
  void after(long nanos, Runnable action) {
    world.after(
        nanos,
        () -> {
          if (running) {
            action.run();
          }
        });
  }
}
