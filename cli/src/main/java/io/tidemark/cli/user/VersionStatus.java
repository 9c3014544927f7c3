package io.tidemark.cli.user;

import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.ApplicationStatus;
import io.tidemark.wire.v1.NodeStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One version of an application, put together from what each node says.
 *
 * @param state "active", "activating", "refused" or "inactive"
 * @param listedBy the nodes whose configuration names it
 * @param heldBy those that can run it
 * @param reason why it was refused
 */
record VersionStatus(
    String application,
    String version,
    boolean active,
    String state,
    List<String> listedBy,
    List<String> heldBy,
    @Nullable String reason) {
  private static final int BRIEF_DIGITS = 12;

  static List<VersionStatus> all(Map<String, NodeStatus> answers) {
    SortedMap<String, SortedMap<String, ApplicationStatus>> byApplication = new TreeMap<>();
    answers.forEach(
        (node, status) ->
            status
                .getApplicationsList()
                .forEach(
                    each ->
                        byApplication
                            .computeIfAbsent(each.getName(), _ -> new TreeMap<>())
                            .put(node, each)));
    List<VersionStatus> all = new ArrayList<>();
    byApplication.values().forEach(byNode -> addVersions(byNode, all));
    return all;
  }

  /** Whether {@code status} should mention it. */
  boolean isCurrent() {
    return !state.equals("inactive") || !listedBy.isEmpty();
  }

  String brief() {
    return "%s %s is %s%s"
        .formatted(
            application,
            version.substring(0, Math.min(BRIEF_DIGITS, version.length())),
            state,
            active ? "" : ", and listed by " + names(listedBy));
  }

  List<String> row() {
    return List.of(
        application, version, state, names(listedBy), names(heldBy), Objects.toString(reason, ""));
  }

  private static void addVersions(Map<String, ApplicationStatus> byNode, List<VersionStatus> all) {
    ApplicationStatus newest =
        Collections.max(byNode.values(), Comparator.comparing(each -> Wire.txId(each.getAsOf())));
    SortedSet<String> versions =
        new TreeSet<>(List.of(newest.getActive(), newest.getNext(), newest.getRefused()));
    byNode.values().forEach(each -> versions.addAll(each.getHeldList()));
    versions.remove("");
    for (String version : versions) {
      all.add(
          new VersionStatus(
              newest.getName(),
              version,
              version.equals(newest.getActive()),
              stateOf(version, newest),
              nodes(byNode, each -> each.getListed().equals(version)),
              nodes(byNode, each -> each.getHeldList().contains(version)),
              version.equals(newest.getRefused()) ? newest.getReason() : null));
    }
  }

  private static String stateOf(String version, ApplicationStatus status) {
    if (version.equals(status.getActive())) {
      return "active";
    }
    if (version.equals(status.getNext())) {
      return "activating";
    }
    return version.equals(status.getRefused()) ? "refused" : "inactive";
  }

  private static List<String> nodes(
      Map<String, ApplicationStatus> byNode, Predicate<ApplicationStatus> which) {
    return byNode.entrySet().stream()
        .filter(node -> which.test(node.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static String names(List<String> nodes) {
    return nodes.isEmpty() ? "none" : String.join(",", nodes);
  }
}
