package io.tidemark.sim;

import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.replica.time.MajorityClock;
import io.tidemark.replica.time.Sealer;
import io.tidemark.store.Catalog;
import io.tidemark.store.period.PeriodKeeper;
import io.tidemark.store.txn.TransactionOptions;
import io.tidemark.store.txn.execute.Preparer;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** Wall clocks that can be wrong, and each node's threads that exchange them and seal periods. */
final class Clocks {
  /** So short that a run of a few seconds forgets and retires many times. */
  static final Duration RETENTION = Duration.ofMillis(1200);

  private static final long EPOCH_MILLIS = Instant.parse("2030-01-01T00:00:00Z").toEpochMilli();
  private static final Catalog CATALOG = Catalog.of(List.of(new Bank(), new Diary()));

  private final Cluster cluster;
  private final World world;
  private final Map<Machine, Long> errorMillis = new HashMap<>();
  private final Map<Machine, MajorityClock> clocks = new HashMap<>();
  private long archivedSeqno;

  Clocks(Cluster cluster) {
    this.cluster = cluster;
    this.world = cluster.world();
    world.prepareWith(this::start);
  }

  long trueMillis() {
    return EPOCH_MILLIS + world.now() / World.MS;
  }

  void setError(Machine machine, Duration error) {
    world.trace(machine, "has a wall clock that is off by " + error);
    errorMillis.put(machine, error.toMillis());
  }

  boolean isWrong(Machine machine) {
    return errorMillis.getOrDefault(machine, 0L) != 0;
  }

  long archivedSeqno() {
    return archivedSeqno;
  }

  void archiveAllThatIsCommitted() {
    archivedSeqno = cluster.history().watermark().seqno();
  }

  private Preparer start(Node node) {
    Machine machine = node.machine();
    var clock =
        new MajorityClock(
            () -> Instant.ofEpochMilli(trueMillis() + errorMillis.getOrDefault(machine, 0L)),
            machine::clock);
    clocks.put(machine, clock);
    node.later(0, () -> report(node, clock));
    node.later(0, () -> seal(node, sealer(node, clock)));
    var options = TransactionOptions.DEFAULT.withRequestRetention(RETENTION);
    return new Preparer(CATALOG, options.withClocks(clock, machine::clock));
  }

  private static Sealer sealer(Node node, MajorityClock clock) {
    return new Sealer(
        new Principal(node.machine().name(), Role.NODE),
        new PeriodKeeper(RETENTION, RETENTION),
        clock,
        node.storage().store(),
        node.service());
  }

  private void report(Node node, MajorityClock clock) {
    String name = node.machine().name();
    List<String> voters = cluster.members().stream().map(Machine::name).toList();
    long stamp = clock.stamp();
    for (Node peer : cluster.nodes()) {
      if (!peer.equals(node) && cluster.network().connects(node.machine(), peer.machine())) {
        MajorityClock theirs = clocks.get(peer.machine());
        peer.later(
            world.millis(1, 50),
            () -> {
              long millis = theirs.ownMillis();
              OptionalLong settled = theirs.settledMillis();
              node.later(
                  world.millis(1, 50),
                  () -> {
                    clock.hear(peer.machine().name(), millis, stamp);
                    settled.ifPresent(time -> clock.inherit(time, stamp));
                    clock.update(name, voters);
                  });
            });
      }
    }
    clock.update(name, voters);
    node.later(MajorityClock.REPORT_INTERVAL.toNanos(), () -> report(node, clock));
  }

  private void seal(Node node, Sealer sealer) {
    try {
      sealer.check((_, _) -> archivedSeqno, world.chance(0.2));
      // One node summarises, as the archive's writer does.
      for (boolean busy = node.equals(cluster.nodes().getFirst()); busy; ) {
        busy = sealer.summarise(CATALOG);
      }
    } catch (TidemarkException whileInstalling) {
      world.trace(node, whileInstalling.getMessage());
    }
    node.later(world.millis(20, 100), () -> seal(node, sealer));
  }
}
