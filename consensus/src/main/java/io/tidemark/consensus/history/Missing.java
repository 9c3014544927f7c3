package io.tidemark.consensus.history;

import static java.util.stream.Collectors.joining;

import io.tidemark.api.TxId;
import java.util.List;

/**
 * The last proved commit of one term that a log lacks.
 *
 * @param holders the nodes that have it as far as is known, and "the archive" if that does
 * @param possibleHolders if none is known, the voters that do not answer. A majority had the
 *     commit, so it is on one of their disks or on none
 */
public record Missing(TxId id, List<String> holders, List<String> possibleHolders) {
  /** For example, {@code 3.24 (held by east-1) and 4.6 (held by west-1, west-2)}. */
  public static String describe(List<Missing> all) {
    return all.stream().map(Missing::toString).collect(joining(" and "));
  }

  /** The option of {@code tidemark recover} that names them, such as {@code --give-up 3.24}. */
  public static String option(List<Missing> all) {
    return all.stream()
        .map(m -> m.id.toString())
        .distinct()
        .collect(joining(",", "--give-up ", ""));
  }

  /** For example, {@code held by east-1}. */
  public String whereabouts() {
    if (!holders.isEmpty()) {
      return "held by " + String.join(", ", holders);
    }
    return possibleHolders.isEmpty()
        ? "held by no node that answers"
        : "held by %s, if by any node".formatted(String.join(" or ", possibleHolders));
  }

  @Override
  public String toString() {
    return "%s (%s)".formatted(id, whereabouts());
  }
}
