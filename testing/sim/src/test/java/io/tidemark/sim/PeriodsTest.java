package io.tidemark.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.api.RequestId;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.replica.propose.Write;
import io.tidemark.replica.time.MajorityClock;
import io.tidemark.sim.Violation.Rule;
import io.tidemark.store.Snapshot;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/**
 * Resends of any age, periods and retirement under every fault of the simulator, while the wall
 * clocks of a minority jump by days.
 */
class PeriodsTest {
  /** Monotonic clocks drift by 1%, and carry a report forward for some seconds. */
  private static final long DRIFT_MILLIS = 150;

  @Test
  void nothingIsWrittenTwiceOrLetGoEarlyAndExpiryGoesOn() {
    var tally = new Tally();
    for (long seed = 1; seed <= 100; seed++) {
      var world = new World(seed, null);
      try {
        new Run(world).run();
      } catch (RuntimeException e) {
        throw new AssertionError("seed " + seed, e);
      }
      tally.add(world.tally());
    }
    assertThat(tally.counts())
        .containsKeys(
            "rolled back",
            "checkpoint installed",
            "a leader's clock is wrong",
            "note resent Committed",
            "note REQUEST_EXPIRED",
            "retired");
  }

  private static final class Run {
    private final World world;
    private final Cluster cluster;
    private final Clocks clocks;
    private final List<Request> requests = new ArrayList<>();
    private final Map<Long, TxId> toldCommitted = new TreeMap<>();

    /** For some sequence numbers, a time at which they were not committed yet. */
    private final NavigableMap<Long, Long> stillOpenAt = new TreeMap<>();

    Run(World world) {
      this.world = world;
      this.cluster = new Cluster(world, Profile.random(world));
      this.clocks = new Clocks(cluster);
    }

    void run() {
      List<Machine> founders = cluster.machines();
      List<Machine> unreliable = founders.subList(0, cluster.quorum() - 1);
      cluster.machines().forEach(Machine::start);
      var clients = new Clients(cluster);
      var nemesis = new Nemesis(cluster, clients);
      for (int step = 0; step < 150; step++) {
        if (!cluster.members().containsAll(founders)) {
          // They might not be a minority of those who are left.
          unreliable.forEach(machine -> clocks.setError(machine, Duration.ZERO));
        } else if (world.chance(0.05)) {
          clocks.setError(world.pick(unreliable), Duration.ofDays(world.random().nextInt(-2, 3)));
        }
        if (cluster.leaders().stream().anyMatch(node -> clocks.isWrong(node.machine()))) {
          world.tally().count("a leader's clock is wrong");
        }
        step(world.chance(0.1));
      }
      nemesis.stop();
      new Progress(cluster, clients).requireOfAll();
      if (!cluster.members().containsAll(founders)) {
        unreliable.forEach(machine -> clocks.setError(machine, Duration.ZERO));
      }
      requireExpiryToGoOn();
    }

    /** With the clocks still wrong, new requests commit and all that was before them leaves. */
    private void requireExpiryToGoOn() {
      world.run(Duration.ofSeconds(1));
      long millis = clocks.trueMillis();
      long seqno = cluster.history().watermark().seqno();
      long firstNote = requests.size();
      // Periods of 100 ms come faster than the slowest networks can commit their summaries.
      for (int step = 0; step < 100 || (step < 400 && !allArePast(millis, seqno)); step++) {
        step(true);
      }
      Map<Long, TxId> written = Map.of();
      for (Node node : cluster.nodes()) {
        try (Snapshot state = committedOnceInstalled(node)) {
          Horizon horizon = horizonOf(state);
          boolean moved = isPast(horizon, millis, seqno);
          Violation.unless(moved, Rule.PROGRESS, node, horizon, "is not past", millis, seqno);
          written = Diary.check(state);
          for (var told : toldCommitted.entrySet()) {
            TxId id = told.getValue();
            boolean same =
                id.equals(written.get(told.getKey())) || id.seqno() > state.version().seqno();
            Violation.unless(same, Rule.COMMITTED_FOR_GOOD, node, "lacks note", told);
          }
        }
      }
      boolean dated = written.keySet().stream().anyMatch(n -> n >= firstNote && n % 2 == 0);
      Violation.unless(dated, Rule.PROGRESS, "no new dated request commits");
    }

    private boolean allArePast(long millis, long seqno) {
      for (Node node : cluster.nodes()) {
        try (Snapshot state = committedOnceInstalled(node)) {
          if (!isPast(horizonOf(state), millis, seqno)) {
            return false;
          }
        }
      }
      return true;
    }

    private static boolean isPast(Horizon horizon, long millis, long seqno) {
      return horizon.forgottenBeforeMs() > millis && horizon.retiredThrough().seqno() >= seqno;
    }

    /** A node that lags behind a tiny log may be installing a checkpoint at any moment. */
    private Snapshot committedOnceInstalled(Node node) {
      for (int tries = 0; ; tries++) {
        try {
          return node.storage().store().committedSnapshot();
        } catch (TidemarkException installing) {
          Violation.unless(tries < 100, Rule.PROGRESS, node, installing);
          world.run(Duration.ofMillis(10));
        }
      }
    }

    private void step(boolean archives) {
      if (archives) {
        clocks.archiveAllThatIsCommitted();
      }
      stillOpenAt.put(cluster.history().watermark().seqno() + 1, clocks.trueMillis());
      if (!cluster.nodes().isEmpty()) {
        send(world.pick(cluster.nodes()));
        inspect(world.pick(cluster.nodes()));
      }
      world.run(Duration.ofNanos(world.millis(10, 100)));
    }

    /** Sends a new note, every second one under a dated ID, or any earlier one again. */
    private void send(Node node) {
      boolean isNew = requests.isEmpty() || world.chance(0.5);
      int note = isNew ? requests.size() : world.random().nextInt(requests.size());
      if (isNew) {
        Bytes id =
            note % 2 == 0 ? RequestId.uuid7(clocks.trueMillis(), 0, note) : Bytes.utf8("n" + note);
        requests.add(Diary.request(note, id));
      }
      node.now(() -> node.service().submit(List.of(new Sent(note))));
    }

    private void inspect(Node node) {
      long oldestMillis = clocks.trueMillis() - Clocks.RETENTION.toMillis() + DRIFT_MILLIS;
      try (Snapshot state = node.storage().store().snapshot()) {
        var _ = Diary.check(state);
        Horizon horizon = horizonOf(state);
        long retired = horizon.retiredThrough().seqno();
        Map.Entry<Long, Long> open = stillOpenAt.floorEntry(retired);
        boolean isOld =
            open == null
                || open.getValue() <= oldestMillis + MajorityClock.LONGEST_ROUND_TRIP.toMillis();
        Violation.unless(horizon.forgottenBeforeMs() <= oldestMillis, Rule.ONCE_ONLY, horizon);
        Violation.unless(
            isOld && retired <= clocks.archivedSeqno(), Rule.COMMITTED_FOR_GOOD, horizon);
        world.tally().count(retired > 0 ? "retired" : "nothing retired");
      } catch (TidemarkException whileInstalling) {
        Violation.unless(whileInstalling.code().retryable(), Rule.NODE_STOPPED, whileInstalling);
      }
    }

    private static Horizon horizonOf(Snapshot state) {
      return Horizon.decode(state.get(Horizon.TABLE, Horizon.KEY));
    }

    private final class Sent implements Write {
      private final int note;

      Sent(int note) {
        this.note = note;
      }

      @Override
      public Request request() {
        return requests.get(note);
      }

      @Override
      public void settled(Outcome.Applied outcome, TxStatus status) {
        world.tally().count((outcome.duplicate() ? "note resent " : "note ") + status);
        if (status == TxStatus.COMMITTED) {
          TxId first = toldCommitted.computeIfAbsent((long) note, _ -> outcome.id());
          Violation.unless(first.equals(outcome.id()), Rule.ONCE_ONLY, note, first, outcome);
        }
      }

      @Override
      public void refused(TidemarkException reason) {
        world.tally().count("note " + reason.code());
      }
    }
  }
}
