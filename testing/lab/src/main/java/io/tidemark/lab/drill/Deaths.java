package io.tidemark.lab.drill;

import io.tidemark.wire.v1.NodeStatus;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Finds the nodes that have died and were started again, as a service manager does unasked. Such a
 * node has been up for less time than has passed since it last answered.
 */
final class Deaths {
  /** Allows for a node's clock that runs slower than the driver's. */
  private static final double LEAST_CLOCK_RATE = 0.99;

  private final Supplier<Collection<NodeStatus>> statuses;
  private final LongSupplier nanos;
  private final Map<String, Long> answeredNanos = new HashMap<>();

  /** Every node was up when {@code nanos} gave zero. */
  Deaths(Supplier<Collection<NodeStatus>> statuses, LongSupplier nanos) {
    this.statuses = statuses;
    this.nanos = nanos;
  }

  /** Those that have started anew since the last call that they answered. */
  List<String> takeRestarted() {
    long askedNanos = nanos.getAsLong();
    Collection<NodeStatus> answers = statuses.get();
    List<String> restarted =
        answers.stream()
            .filter(status -> isYoungerThanItsLastAnswer(status, askedNanos))
            .map(NodeStatus::getNode)
            .toList();
    answers.forEach(status -> answeredNanos.put(status.getNode(), nanos.getAsLong()));
    return restarted;
  }

  /** Whether the node has answered a call since that time. */
  boolean hasAnsweredSince(String node, long sinceNanos) {
    return answeredNanos.getOrDefault(node, -1L) >= sinceNanos;
  }

  private boolean isYoungerThanItsLastAnswer(NodeStatus status, long nowNanos) {
    long millis = (nowNanos - answeredNanos.getOrDefault(status.getNode(), 0L)) / 1_000_000;
    return status.getCounters().getUptimeMs() < millis * LEAST_CLOCK_RATE;
  }
}
