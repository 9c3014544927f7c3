package io.tidemark.server.placement;

import static java.util.stream.Collectors.toUnmodifiableSet;

import io.tidemark.consensus.host.LeadPreference;
import io.tidemark.server.config.NodeConfig;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Where an admin wants the work to be done.
 *
 * @param incarnation the cluster's when this was written. A restored one has other machines
 * @param leaderRegion the region that should lead; null for the one nearest to a majority
 * @param drained the nodes that should neither lead nor take clients
 */
public record Placement(long incarnation, @Nullable String leaderRegion, List<String> drained) {
  public static final Placement NONE = new Placement(0, null, List.of());

  Placement withDrained(String node, boolean isDrained) {
    Set<String> nodes = new TreeSet<>(drained);
    var _ = isDrained ? nodes.add(node) : nodes.remove(node);
    return new Placement(incarnation, leaderRegion, List.copyOf(nodes));
  }

  public LeadPreference preferenceAmong(List<NodeConfig.Member> members) {
    return new LeadPreference(
        members.stream()
            .filter(member -> member.region().equals(leaderRegion))
            .map(NodeConfig.Member::name)
            .collect(toUnmodifiableSet()),
        Set.copyOf(drained));
  }
}
