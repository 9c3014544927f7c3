package io.tidemark.store.app;

import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the voters have lately said that they hold.
 *
 * @param heard one for each voter that has, this node included
 * @param isComplete whether all have
 * @param isSettled whether all have, or a majority has and the others have long been silent
 */
public record Census(List<HeldVersions> heard, boolean isComplete, boolean isSettled) {
  /** The version that all who were heard list, which may be none. Null if they differ. */
  public @Nullable String unanimous(String application) {
    Set<String> versions =
        heard.stream()
            .map(node -> node.listed().getOrDefault(application, Deployment.NONE))
            .collect(Collectors.toSet());
    return versions.size() == 1 ? versions.iterator().next() : null;
  }

  /** Those that any of them holds a version of. */
  public SortedSet<String> applications() {
    SortedSet<String> names = new TreeSet<>();
    heard.forEach(node -> names.addAll(node.held().keySet()));
    return names;
  }

  boolean anyHolds(String application, String version) {
    return heard.stream().anyMatch(node -> node.holds(application, version));
  }
}
