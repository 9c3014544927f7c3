package io.tidemark.sim;

import io.tidemark.api.Json;
import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.TxStatus;
import io.tidemark.api.procedure.Sweep;
import io.tidemark.log.DamagedLogException;
import io.tidemark.log.LogEntry;
import io.tidemark.log.LogPosition;
import io.tidemark.log.LogReader;
import io.tidemark.replica.feed.Feeds;
import io.tidemark.replica.propose.Write;
import io.tidemark.replica.tail.CommittedTail;
import io.tidemark.replica.tail.DecodedSpan;
import io.tidemark.replica.time.Sweeper;
import io.tidemark.replica.time.Ticks;
import io.tidemark.sim.Violation.Rule;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.txn.Operation;
import java.util.List;
import java.util.Map;

/**
 * The chores that a process has under {@link Readers}, as events: it moves the tail of the log,
 * reads the revocations, sweeps expired letters while it leads, and commits ticks.
 */
final class NodeChores {
  private final World world;
  private final History history;
  private final PostModel model;
  private final Node node;
  private final CommittedTail tail;
  private final Sweeper sweeper;
  private final Ticks ticks;
  private TxId revocationsReadAt = TxId.ZERO;
  private boolean ticking;

  NodeChores(Cluster cluster, PostModel model, Node node) {
    this.model = model;
    this.node = node;
    world = cluster.world();
    history = cluster.history();
    tail =
        new CommittedTail(
            new ShortReads(node.storage().reader(), world.pick(List.of(500, 1 << 20))),
            store().followCommits(),
            16L * DecodedSpan.LEAST_WEIGHT, // So short that feeds often fall behind it.
            node.machine().clock());
    sweeper =
        new Sweeper(
            new Principal(node.machine().name(), Role.OPERATOR),
            "sim",
            this::expire,
            new Sweeper.Listener() {});
    ticks = new Ticks(node.service(), store());
    repeat(15, 60, this::moveTail);
    repeat(50, 600, this::readRevocations);
    repeat(100, 600, this::sweep);
  }

  Feeds feeds() {
    return new Feeds(node.reads(), node.reads().versions(), tail);
  }

  /** The watermark at which the node last read the revocations. */
  TxId revocationsReadAt() {
    return revocationsReadAt;
  }

  /** Asks for a tick. If it is said to have committed, the node must then know its date. */
  void tick() {
    if (!ticking) {
      ticking = true;
      TxId before = history.watermark();
      var _ =
          ticks
              .tick()
              .thenAccept(
                  committed ->
                      node.later(
                          0,
                          () -> {
                            ticking = false;
                            if (committed) {
                              unlessUnreadable(() -> judgeTickAfter(before));
                            }
                          }));
    }
  }

  /** Asks for a backup's version, which must be in the engine and have every earlier commit. */
  void chooseABackupsVersion() {
    TxId before = history.watermark();
    var _ =
        node.reads()
            .versions()
            .drainedSinceNow()
            .thenAccept(
                id -> {
                  boolean isRight =
                      history.status(id) == TxStatus.COMMITTED
                          && id.seqno() >= before.seqno()
                          && id.seqno() <= node.machine().folder().engine().position().seqno();
                  world.tally().count("version for a backup");
                  world.after(
                      0,
                      () ->
                          Violation.unless(
                              isRight,
                              Rule.COMMITTED_READS,
                              node,
                              "would back up",
                              id,
                              "after",
                              before));
                });
  }

  private void judgeTickAfter(TxId before) {
    TxId watermark = node.replicaStatus().committed();
    var clock = new Principal("clock", Role.NODE);
    boolean found =
        model
            .committed(before.seqno() + 1, watermark.seqno())
            .anyMatch(step -> clock.equals(step.caller()));
    Violation.unless(
        found, Rule.STATUS_MOVES_FORWARD, node, "has no tick between", before, "and", watermark);
    long millis = ticks.committedMillis();
    Violation.unless(
        millis == model.at(watermark).millis(),
        Rule.COMMITTED_READS,
        node,
        "dates",
        watermark,
        millis);
    world.tally().count("tick committed");
  }

  private void moveTail() {
    var _ = tail.advance(node.replicaStatus(), node.machine().clock());
  }

  private void readRevocations() {
    TxId watermark = node.replicaStatus().committed();
    node.reads().revocations().refresh(watermark);
    revocationsReadAt = watermark;
  }

  private void sweep() {
    if (node.replicaStatus().leading() && node.replicaStatus().serving()) {
      try (Snapshot committed = store().committedSnapshot()) {
        List<Sweep> sweeps = node.reads().catalog().at(committed).sweeps();
        for (boolean more = true; more && !sweeper.isWaiting(); ) {
          more = sweeper.step(sweeps, committed, node.machine().wallClock());
        }
      }
    }
  }

  private void expire(List<Write> calls) {
    Map<String, String> letters = model.at(store().committed()).table(Post.LETTERS);
    for (Write call : calls) {
      String key =
          Json.read(((Operation.Call) call.request().operation()).arguments(), String.class);
      String letter = letters.get(key);
      boolean isDue = letter != null && !Post.expiryOf(letter).isAfter(node.machine().wallClock());
      Violation.unless(isDue, Rule.SWEPT_WHEN_DUE, node, "sweeps", key, letter);
      world.tally().count("letter swept");
    }
    node.service().submit(calls);
  }

  private void repeat(double leastMillis, double mostMillis, Runnable chore) {
    node.later(
        world.millis(leastMillis, mostMillis),
        () -> {
          unlessUnreadable(chore);
          repeat(leastMillis, mostMillis, chore);
        });
  }

  /** A real chore logs such a failure, as while the state is replaced, and tries again later. */
  private void unlessUnreadable(Runnable chore) {
    try {
      chore.run();
    } catch (TidemarkException | DamagedLogException unreadable) {
      world.trace(node, unreadable);
    }
  }

  private Store store() {
    return node.storage().store();
  }

  /** Makes a feed take many steps through a short log, as it does through a long one. */
  private record ShortReads(LogReader log, int mostBytes) implements LogReader {
    @Override
    public TxId base() {
      return log.base();
    }

    @Override
    public List<LogEntry> read(long seqno, int maxBytes) {
      return log.read(seqno, Math.min(maxBytes, mostBytes));
    }

    @Override
    public LogPosition positionAt(long seqno) {
      return log.positionAt(seqno);
    }
  }
}
