package io.tidemark.lab.bench.rig;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * Judges whether a node held a rate only by putting work off. A backlog that grew through a step
 * shows as processor time after the load has stopped, whatever the release and its metrics.
 */
public final class Backlogs {
  /** The index and the tree take a tenth of a node's time, so this hides at most 2% of it. */
  private static final double MOST_PUT_OFF_BY_ONE = 0.2;

  private static final double MOST_PUT_OFF_IN_ALL = 0.05;

  /** A node with time to spare still has this much under way: its last flushes and merges. */
  private static final long STANDING_NANOS_OF_ONE = 2_000_000_000L;

  private static final long STANDING_NANOS_IN_ALL = 10_000_000_000L;

  /** Files pile up by design until there are enough to merge. Writes wait at twice this many. */
  private static final int STANDING_FILES = 30;

  private Backlogs() {}

  /**
   * Names the backlogs that grew.
   *
   * @param during each group of threads' processor time in the step, in nanoseconds
   * @param after the same from the step's end until the node was quiet
   * @param level0Files the files that waited for compaction, at even times through the step
   */
  public static List<String> growing(
      Map<String, Long> during, Map<String, Long> after, List<Long> level0Files) {
    var growing = new ArrayList<String>();
    for (String group : List.of("indexer", "tree")) {
      if (after.getOrDefault(group, 0L)
          > STANDING_NANOS_OF_ONE + MOST_PUT_OFF_BY_ONE * during.getOrDefault(group, 0L)) {
        growing.add(group);
      }
    }
    if (rises(level0Files)) {
      growing.add("compaction");
    }
    if (sum(after) > STANDING_NANOS_IN_ALL + MOST_PUT_OFF_IN_ALL * sum(during)) {
      growing.add("all threads");
    }
    return growing;
  }

  /** The count is a sawtooth, so its last quarter must lie wholly above its second. */
  private static boolean rises(List<Long> counts) {
    int quarter = counts.size() / 4;
    return quarter > 0
        && counts.getLast() > STANDING_FILES
        && Collections.min(counts.subList(3 * quarter, counts.size()))
            > Collections.max(counts.subList(quarter, 2 * quarter));
  }

  private static long sum(Map<String, Long> groups) {
    return groups.values().stream().mapToLong(Long::longValue).sum();
  }
}
