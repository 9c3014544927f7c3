package io.tidemark.sim;

import io.tidemark.api.TxStatus;
import io.tidemark.replica.propose.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Steady writes through whichever nodes do not lead, and how long none of them was served in good
 * time.
 */
final class Traffic {
  /** A write that takes longer shows only that a backlog trickles out. */
  private static final long GOOD_TIME_NANOS = 2000 * World.MS;

  private record Sent(Attempt attempt, long at) {}

  private final Scenario s;
  private final long gapNanos;
  private final List<Sent> recent = new ArrayList<>();
  private long servedAt;
  private long longestGap;

  Traffic(Scenario s, int gapMillis) {
    this.s = s;
    gapNanos = gapMillis * World.MS;
    servedAt = s.world.now();
    write();
  }

  Duration longestGap() {
    return Duration.ofNanos(longestGap);
  }

  private void write() {
    long now = s.world.now();
    longestGap = Math.max(longestGap, now - servedAt);
    recent.removeIf(sent -> now - sent.at() > GOOD_TIME_NANOS);
    if (recent.removeIf(sent -> sent.attempt().status() == TxStatus.COMMITTED)) {
      servedAt = now;
    }
    Node node = s.world.pick(s.cluster.nodes());
    if (!node.replicaStatus().leading()) {
      var move = s.clients.newMove().as(false, 0, Bank.Kind.PLAIN);
      recent.add(new Sent(s.clients.write(node, List.of(move), Write.Wait.FINAL).getFirst(), now));
    }
    s.world.after(gapNanos, this::write);
  }
}
