package io.tidemark.sim;

import io.tidemark.api.history.Head;
import io.tidemark.consensus.history.Verdict;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Clients that keep the heads that nodes sign, and show new and old ones to any node, whatever
 * links are cut. Nothing has been lost in these runs, so no node may dispute one.
 */
final class HeadKeepers {
  private record Signed(Head head, Machine signer) {}

  private final Cluster cluster;
  private final World world;
  private final long meanGapNanos;
  private final List<Signed> kept = new ArrayList<>();

  HeadKeepers(Cluster cluster) {
    this.cluster = cluster;
    world = cluster.world();
    // Heads that come often hide the bugs that lose commits, as they stop the log that lacks them.
    meanGapNanos = world.pick(List.of(30, 100, 2000, 2000)) * World.MS;
    // A run lasts a few seconds, so the real wait after each start would leave it few elections.
    if (world.chance(0.85)) {
      cluster.setReconnectTime(Duration.ZERO);
    }
  }

  void start() {
    List<Node> nodes = cluster.nodes();
    if (!nodes.isEmpty()) {
      visit(world.pick(nodes));
    }
    world.after(world.random().nextLong(2 * meanGapNanos), this::start);
  }

  private void visit(Node node) {
    if (!kept.isEmpty()) {
      Signed shown = world.chance(0.6) ? kept.getLast() : world.pick(kept);
      node.now(() -> show(node, shown));
    }
    Head head = node.standing().head();
    if (head != null) {
      kept.add(new Signed(head, node.machine()));
    }
  }

  private void show(Node node, Signed shown) {
    world.trace(node, "is shown the head " + shown.head().id());
    var _ =
        node.reception()
            .show(shown.head(), shown.signer().name(), shown.signer().serial())
            .thenAccept(verdict -> cluster.contract().judge(() -> judge(node, shown, verdict)));
  }

  private void judge(Node node, Signed shown, Verdict verdict) {
    world.tally().count("head " + verdict);
    Violation.unless(
        verdict.isHeld() || verdict == Verdict.AHEAD,
        Violation.Rule.FALSE_STOP,
        node,
        "finds",
        shown.head(),
        verdict);
  }
}
