package io.tidemark.lab.load;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.tidemark.wire.v1.NodeStatus;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** What the nodes' statuses name as their limits, as an operator would see them. Thread-safe. */
public final class NamedLimits {
  private static final int MOST_LISTED = 3;

  private final Map<String, String> latest = new TreeMap<>();
  private final Multiset<String> seen = HashMultiset.create();

  public synchronized void record(NodeStatus status) {
    String limit = status.getLimitedBy();
    if (limit.isEmpty()) {
      latest.remove(status.getNode());
    } else {
      // "races: 812 writes wait because the leader is crowded" becomes "races: 812".
      latest.put(status.getNode(), limit.replaceFirst(" writes wait .*", ""));
      seen.add(status.getRole() + ": " + limit.replaceFirst(": \\d+ writes wait .*", ""));
    }
  }

  /** The limits that nodes name now, such as {@code "; west-1: races: 812"}. Empty if none does. */
  public synchronized String describeLatest() {
    return latest.entrySet().stream()
        .map(node -> "; " + node.getKey() + ": " + node.getValue())
        .collect(Collectors.joining());
  }

  /** The limits that were named most often since the last call, each with its node's role. */
  public synchronized List<String> takeCommonest() {
    List<String> commonest =
        Multisets.copyHighestCountFirst(seen).elementSet().stream().limit(MOST_LISTED).toList();
    seen.clear();
    return commonest;
  }
}
