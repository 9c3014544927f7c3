package io.tidemark.store.app;

import java.util.List;
import java.util.Map;

/**
 * The versions that one node has, by application. Nodes tell each other these.
 *
 * @param listed those that its configuration names
 * @param held all that it can run: the listed ones, and those that it was started with before
 */
public record HeldVersions(Map<String, String> listed, Map<String, List<String>> held) {
  public boolean holds(String application, String version) {
    return held.getOrDefault(application, List.of()).contains(version);
  }
}
