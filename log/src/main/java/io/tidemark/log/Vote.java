package io.tidemark.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.TxId;
import java.nio.ByteBuffer;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The highest term that a node has seen, and its vote in that term.
 *
 * @param votedFor a {@link NodeId} as text, or null if the vote is still free
 * @param intact whether the node has been confirmed on this disk, and no loss has been found since
 * @param boots the latest boot of each member that the node has heard of
 * @param missed a commit from after the node's removal, which it will never get; or 0.0
 */
public record Vote(
    long term, @Nullable String votedFor, boolean intact, Map<NodeId, Long> boots, TxId missed) {
  public static final Vote NONE = new Vote(0, null);

  private static final int NOBODY = -1;

  public Vote {
    if (term < 0) {
      throw new IllegalArgumentException("negative term " + term);
    }
    boots = Map.copyOf(boots);
  }

  public Vote(long term, @Nullable String votedFor, boolean intact) {
    this(term, votedFor, intact, Map.of(), TxId.ZERO);
  }

  /** A vote on a disk that is not known to be intact. */
  public Vote(long term, @Nullable String votedFor) {
    this(term, votedFor, false);
  }

  public Vote withIntact(boolean isIntact) {
    return new Vote(term, votedFor, isIntact, boots, missed);
  }

  public Vote withBallot(long inTerm, @Nullable String node) {
    return new Vote(inTerm, node, intact, boots, missed);
  }

  public Vote withBoots(Map<NodeId, Long> latest) {
    return new Vote(term, votedFor, intact, latest, missed);
  }

  public Vote withMissed(TxId commit) {
    return new Vote(term, votedFor, intact, boots, commit);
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
