package io.tidemark.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The highest term that a node has seen, and its vote in that term.
 *
 * @param votedFor a {@link NodeId} as text, or null if the vote is still free
 * @param intact whether the node has been confirmed on this disk, or has founded the cluster on it,
 *     and no loss has been found since
 * @param boots the latest boot of each member that the node has heard of
 * @param floors proved commits that the node's committed log does not contain
 * @param loss why the disk ceased to be intact; empty if it is intact, or never was
 * @param cleanStop how the last confirmed boot ended, if it prepared for a reboot
 * @param recoveryTerm the term that a recovery jumped to, until a commit has followed; or 0
 */
public record Vote(
    long term,
    @Nullable String votedFor,
    boolean intact,
    Map<NodeId, Long> boots,
    List<Floor> floors,
    String loss,
    @Nullable CleanStop cleanStop,
    long recoveryTerm) {
  public static final Vote NONE = new Vote(0, null);

  private static final int NOBODY = -1;
  private static final int MAX_LOSS_CHARS = 500;

  public Vote {
    if (term < 0) {
      throw new IllegalArgumentException("negative term " + term);
    }
    boots = Map.copyOf(boots);
    floors = List.copyOf(floors);
  }

  public Vote(long term, @Nullable String votedFor, boolean intact) {
    this(term, votedFor, intact, Map.of(), List.of(), "", null, 0);
  }

  /** A vote on a disk that is not known to be intact. */
  public Vote(long term, @Nullable String votedFor) {
    this(term, votedFor, false);
  }

  /** This vote, on a disk that is now known to lack nothing. */
  public Vote trusted() {
    return new Vote(term, votedFor, true, boots, floors, "", null, recoveryTerm);
  }

  /**
   * This vote, on a disk that may lack something that it once held. Nothing else clears {@link
   * #intact}. The first reason is kept until the disk is {@link #trusted} again.
   */
  public Vote distrusted(String reason) {
    String kept = reason.substring(0, Math.min(reason.length(), MAX_LOSS_CHARS));
    return intact ? new Vote(term, votedFor, false, boots, floors, kept, null, recoveryTerm) : this;
  }

  /** Words for the operator. Ask only if the disk is not intact. */
  public String whyNotIntact() {
    return loss.isEmpty() ? "the disk is empty, or has no record of having been confirmed" : loss;
  }

  public Vote withBallot(long inTerm, @Nullable String node) {
    return new Vote(inTerm, node, intact, boots, floors, loss, cleanStop, recoveryTerm);
  }

  public Vote withBoots(Map<NodeId, Long> latest) {
    return new Vote(term, votedFor, intact, latest, floors, loss, cleanStop, recoveryTerm);
  }

  public Vote withFloors(List<Floor> kept) {
    return kept.equals(floors)
        ? this
        : new Vote(term, votedFor, intact, boots, kept, loss, cleanStop, recoveryTerm);
  }

  public Vote withCleanStop(@Nullable CleanStop stop) {
    return new Vote(term, votedFor, intact, boots, floors, loss, stop, recoveryTerm);
  }

  public Vote withRecoveryTerm(long due) {
    return new Vote(term, votedFor, intact, boots, floors, loss, cleanStop, due);
  }

  /** Only the term and the vote. The rest is in the vote file alone. */
  byte[] encode() {
    byte[] name = votedFor == null ? new byte[0] : votedFor.getBytes(UTF_8);
    var out = ByteBuffer.allocate(Long.BYTES + Integer.BYTES + name.length);
    return out.putLong(term).putInt(votedFor == null ? NOBODY : name.length).put(name).array();
  }

  static Vote decode(ByteBuffer in) {
    long term = in.getLong();
    int length = in.getInt();
    if (length == NOBODY) {
      return new Vote(term, null, true);
    }
    byte[] name = new byte[length];
    in.get(name);
    return new Vote(term, new String(name, UTF_8), true);
  }
}
