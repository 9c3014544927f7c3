package io.tidemark.consensus.message;

import io.tidemark.api.TxId;

/**
 * What one member knows of the archive, which may hold commits that the members' disks have lost.
 *
 * @param end the archive has held this commit, whatever the state
 */
public record ArchiveView(TxId end, State state) {
  /** That of a member without an archive. */
  public static final ArchiveView NONE = new ArchiveView(TxId.ZERO, State.CHECKED);

  /** How far {@code end} can be relied on to be the last commit that may have been lost. */
  public enum State {
    /** It has looked since its start, and since the last recovery in its log. */
    CHECKED,
    /** It could not look after its start, and goes on without. */
    UNCHECKED,
    /** It serves nothing until it has looked. */
    AWAITED,
    /** The archive has other entries than those that it has committed. */
    FORKED
  }
}
