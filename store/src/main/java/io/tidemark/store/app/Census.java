package io.tidemark.store.app;

import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What the voters have lately said that they hold.
 *
 * @param heard by the name of each voter that has, this node included
 * @param isComplete whether all have
 * @param isSettled whether all have, or a majority has and the others have long been silent
 */
public record Census(Map<String, HeldVersions> heard, boolean isComplete, boolean isSettled) {
  /** The version that all who were heard list, which may be none. Null if they differ. */
  public @Nullable String unanimous(String application) {
    Set<String> versions = Set.copyOf(listings(application).values());
    return versions.size() == 1 ? versions.iterator().next() : null;
  }

  /** The version that each of them lists, which may be none. */
  SortedMap<String, String> listings(String application) {
    SortedMap<String, String> listings = new TreeMap<>();
    heard.forEach(
        (voter, node) ->
            listings.put(voter, node.listed().getOrDefault(application, Deployment.NONE)));
    return listings;
  }

  /** Those that any of them holds a version of. */
  public SortedSet<String> applications() {
    SortedSet<String> names = new TreeSet<>();
    heard.values().forEach(node -> names.addAll(node.held().keySet()));
    return names;
  }

  boolean anyHolds(String application, String version) {
    return heard.values().stream().anyMatch(node -> node.holds(application, version));
  }
}
