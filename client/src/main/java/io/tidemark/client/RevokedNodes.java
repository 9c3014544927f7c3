package io.tidemark.client;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Which nodes' certificates are revoked, by what the nodes say of each other. A revoked node may
 * lie about the rest, so its word counts for nothing against a node that fewer accuse. If two
 * accuse each other and nobody else is heard, neither is used.
 */
final class RevokedNodes {
  /** By the serial number of each node that has greeted, the serial numbers that it listed. */
  private final Map<String, Set<String>> lists = new HashMap<>();

  void heard(String from, List<String> revoked) {
    if (revoked.isEmpty()) {
      lists.remove(from);
    } else {
      lists.put(from, Set.copyOf(revoked));
    }
  }

  boolean contains(String serial) {
    List<String> accusers = accusers(serial);
    return accusers.stream().anyMatch(accuser -> accusers(accuser).size() <= accusers.size());
  }

  private List<String> accusers(String serial) {
    return lists.entrySet().stream()
        .filter(list -> list.getValue().contains(serial))
        .map(Map.Entry::getKey)
        .toList();
  }
}
