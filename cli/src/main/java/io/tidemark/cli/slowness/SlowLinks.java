package io.tidemark.cli.slowness;

import static io.tidemark.cli.slowness.Cause.millis;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import io.tidemark.wire.v1.Vitals;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Finds the slow links, and names what they share: a node, two regions, or nothing. */
final class SlowLinks {
  /** A slow link takes half as long again as usual, and this much more. */
  private static final long MARGIN_MICROS = 30_000;

  /** The margin if an end waits for cores, and so reads its sockets late. */
  private static final long CROWDED_MARGIN_MICROS = 150_000;

  /** {@code ends} are in order of name. */
  private record Link(List<String> ends, long micros, long usualMicros, long marginMicros) {
    boolean isSlow() {
      return micros > usualMicros * 3 / 2 + marginMicros;
    }
  }

  private final Map<String, Vitals> vitals;
  private final Map<String, String> regions;
  private final List<Link> left;
  private final List<Cause> causes = new ArrayList<>();

  private SlowLinks(Map<String, Vitals> vitals, Map<String, String> regions, Set<String> late) {
    this.vitals = vitals;
    this.regions = regions;
    Map<List<String>, Link> links = new LinkedHashMap<>();
    vitals.forEach(
        (node, own) -> {
          for (Vitals.Link link : own.getLinksList()) {
            List<String> ends = Stream.of(node, link.getPeer()).sorted().toList();
            boolean isCrowded =
                ends.stream()
                    .map(vitals::get)
                    .anyMatch(end -> end != null && Diagnosis.isCrowded(end));
            long margin = isCrowded ? CROWDED_MARGIN_MICROS : MARGIN_MICROS;
            var seen = new Link(ends, link.getRoundTripMicros(), link.getUsualMicros(), margin);
            // An end that has restarted since the link became slow takes that for usual.
            links.merge(
                ends,
                seen,
                (a, b) ->
                    new Link(
                        ends,
                        Math.min(a.micros, b.micros),
                        Math.min(a.usualMicros, b.usualMicros),
                        margin));
          }
        });
    left = new ArrayList<>(links.values());
    left.removeIf(link -> !Collections.disjoint(link.ends, late));
  }

  /** {@code late} are the nodes that answer late for lack of a processor, whatever their links. */
  static List<Cause> find(
      Map<String, Vitals> vitals, Map<String, String> regions, Set<String> late) {
    var search = new SlowLinks(vitals, regions, late);
    search.blameNodes();
    search.blameRegions();
    search.left.stream()
        .filter(Link::isSlow)
        .forEach(link -> search.blame(link.ends, search.describe(link), List.of(link)));
    return search.causes;
  }

  private void blameNodes() {
    List<Link> all = List.copyOf(left);
    for (String node : new TreeSet<>(all.stream().flatMap(link -> link.ends.stream()).toList())) {
      List<Link> own = all.stream().filter(link -> link.ends.contains(node)).toList();
      boolean isAllSlow = own.stream().allMatch(Link::isSlow);
      // With one link, or if the rest is no better, the fault may as well be at the other ends.
      boolean standsOut = own.size() > 1 && !all.stream().allMatch(Link::isSlow);
      if (isAllSlow && (standsOut || !vitals.containsKey(node))) {
        String what = vitals.containsKey(node) ? "'s link" : "'s link or processor";
        blame(List.of(node), node + what, own);
        left.removeAll(own);
      }
    }
  }

  private void blameRegions() {
    left.stream()
        .collect(groupingBy(this::regionsOf, LinkedHashMap::new, toList()))
        .forEach(
            (pair, links) -> {
              if (links.size() > 1 && links.stream().allMatch(Link::isSlow)) {
                blame(pair, between(pair), links);
                left.removeAll(links);
              }
            });
  }

  private List<String> regionsOf(Link link) {
    return link.ends.stream()
        .map(end -> regions.getOrDefault(end, end))
        .distinct()
        .sorted()
        .toList();
  }

  private String describe(Link link) {
    return between(link.ends)
        + link.ends.stream()
            .filter(end -> !vitals.containsKey(end))
            .map(", or %s's processor"::formatted)
            .collect(joining());
  }

  private static String between(List<String> places) {
    return places.size() == 1
        ? "the network in " + places.getFirst()
        : "the link between " + String.join(" and ", places);
  }

  private void blame(List<String> subjects, String what, List<Link> links) {
    Link best = Collections.min(links, Comparator.comparingLong(Link::micros));
    String text =
        "%s: a round trip takes %s, and usually %s"
            .formatted(what, millis(best.micros / 1e3), millis(best.usualMicros / 1e3));
    causes.add(new Cause(Cause.Kind.LINK, subjects, text));
  }
}
