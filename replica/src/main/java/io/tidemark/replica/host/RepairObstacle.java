package io.tidemark.replica.host;

/**
 * Why a damaged state, which no peer can replace, cannot be rebuilt from the archive either.
 *
 * @param reason in an operator's words, such as "this node has none"
 * @param stopsWrites true without an archive. Only the restore of a backup is left then, and that
 *     would lose every further write too
 */
public record RepairObstacle(String reason, boolean stopsWrites) {
  /** The words for {@code status} and the node's log. */
  public String describe() {
    return ("its state is damaged and CANNOT BE REPAIRED from a member that answers, or from the"
            + " archive (%s). It keeps its files%s and tries again")
        .formatted(reason, stopsWrites ? ", takes no writes" : "");
  }
}
