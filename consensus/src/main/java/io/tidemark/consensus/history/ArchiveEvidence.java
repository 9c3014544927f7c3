package io.tidemark.consensus.history;

import io.tidemark.api.TxId;
import io.tidemark.api.history.Head;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node knows of the archive, which may hold commits that the nodes' disks have lost.
 *
 * @param heads what the archive holds. Each becomes a floor
 * @param detail why it is not reached, or who has taken it over, in words
 * @param dropped a commit of the archive's that the last recovery left behind without seeing it
 */
public record ArchiveEvidence(
    State state, List<Head> heads, String detail, @Nullable Dropped dropped) {
  public static final ArchiveEvidence NONE = new ArchiveEvidence(State.NONE, List.of(), "");

  /** The archive's last commit, and the term of the recovery that went on without it. */
  public record Dropped(TxId id, long breakTerm) {}

  public ArchiveEvidence(State state, List<Head> heads, String detail) {
    this(state, heads, detail, null);
  }

  /** Whether there is an archive that has not been seen to reach this sequence number. */
  public boolean mayLack(long seqno) {
    return state != State.NONE && heads.stream().noneMatch(head -> head.id().seqno() >= seqno);
  }

  /** The outcome of the node's latest look. */
  public enum State {
    /** The cluster has no archive of its own. */
    NONE,
    /** No roll call ends meanwhile. Elections and commits go on. */
    NOT_REACHED,
    /** It is not reached, and an operator has told the node to go on without it. */
    WAIVED,
    REACHED,
    /** It belongs to a successor. The node stops for as long as this is reported. */
    TAKEN_OVER
  }
}
