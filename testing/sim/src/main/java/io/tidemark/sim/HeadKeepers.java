package io.tidemark.sim;

import io.tidemark.api.history.Head;
import io.tidemark.consensus.history.HeadVerdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Clients that keep the heads that nodes sign, and show new and old ones to any node, whatever
 * links are cut.
 */
final class HeadKeepers {
  /** A head, and the machine that signed it. */
  record Signed(Head head, Machine signer) {}

  /** Checks what nodes make of the heads. */
  interface Judge {
    default void shown(Node node, Head head) {}

    void answered(Node node, Head head, HeadVerdict verdict);
  }

  private final Cluster cluster;
  private final World world;
  private final long meanGapNanos;
  private final Judge judge;
  private final List<Signed> kept = new ArrayList<>();
  private boolean silent;

  HeadKeepers(Cluster cluster, long meanGapNanos, Judge judge) {
    this.cluster = cluster;
    this.meanGapNanos = meanGapNanos;
    this.judge = judge;
    world = cluster.world();
  }

  /** The clients of a cluster that loses nothing, so that no node may dispute a head. */
  static HeadKeepers ofSound(Cluster cluster) {
    World world = cluster.world();
    // Heads that come often hide the bugs that lose commits, as they stop the log that lacks them.
    long meanGapNanos = world.pick(List.of(30, 100, 2000, 2000)) * World.MS;
    // A run lasts a few seconds, so the real wait after each start would leave it few elections.
    if (world.chance(0.85)) {
      cluster.setReconnectTime(Duration.ZERO);
    }
    return new HeadKeepers(
        cluster,
        meanGapNanos,
        (node, head, verdict) ->
            cluster.contract().judge(() -> requireNoDispute(node, head, verdict)));
  }

  private static void requireNoDispute(Node node, Head head, HeadVerdict verdict) {
    boolean agrees = verdict.isHeld() || verdict == HeadVerdict.AHEAD;
    Violation.unless(agrees, Violation.Rule.FALSE_STOP, node, "finds", head, verdict);
  }

  void start() {
    List<Node> nodes = cluster.nodes();
    if (!nodes.isEmpty()) {
      visit(world.pick(nodes));
    }
    world.after(world.random().nextLong(2 * meanGapNanos), this::start);
  }

  /** While they are silent, the clients collect heads and show none by themselves. */
  void setSilent(boolean isSilent) {
    silent = isSilent;
  }

  /** All heads so far, in the order in which they were signed. */
  List<Signed> kept() {
    return kept;
  }

  private void visit(Node node) {
    if (!kept.isEmpty() && !silent) {
      show(node, world.chance(0.6) ? kept.getLast() : world.pick(kept));
    }
    keepHeadOf(node);
  }

  void keepHeadOf(Node node) {
    Head head = node.replicaStatus().head();
    if (head != null) {
      kept.add(new Signed(head, node.machine()));
    }
  }

  void show(Node node, Signed signed) {
    Head head = signed.head();
    node.now(
        () -> {
          world.trace(node, "is shown the head " + head.id());
          judge.shown(node, head);
          var _ =
              node.service()
                  .show(head, signed.signer().name(), signed.signer().serial())
                  .thenAccept(verdict -> hear(node, head, verdict));
        });
  }

  private void hear(Node node, Head head, HeadVerdict verdict) {
    world.tally().count("head " + verdict);
    try {
      judge.answered(node, head, verdict);
    } catch (RuntimeException failure) {
      // The future that calls this would swallow it.
      world.after(
          0,
          () -> {
            throw failure;
          });
    }
  }
}
