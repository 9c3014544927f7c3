package io.tidemark.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.TxId;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.HistoryId;
import org.jspecify.annotations.Nullable;

/**
 * A commit that a node has had proof of. No log that lacks it may lead.
 *
 * @param head the proof. It is null for a bare ID in a logbook or in a vote of release 0.2.0, which
 *     says only that a log that ends before {@code id} lacks a commit
 * @param holder the node whose disk held the commit, or {@link #ARCHIVE}; empty if not known
 * @param serial that of the certificate that signed the head; empty if it came unsigned
 * @param forked whether some node has committed something else in its place
 */
public record Floor(TxId id, @Nullable Head head, String holder, String serial, boolean forked) {
  /** The holder of a head that was read from the archive. No node can have this name. */
  public static final String ARCHIVE = "the archive";

  /** The most floors that a node keeps, or that a message carries. */
  public static final int MAX_KEPT = 64;

  static final int MAX_TEXT_BYTES = 255;

  public Floor {
    if (Math.max(holder.getBytes(UTF_8).length, serial.getBytes(UTF_8).length) > MAX_TEXT_BYTES) {
      throw new IllegalArgumentException("a floor's holder or serial number is too long");
    }
  }

  public static Floor of(Head head, String holder, String serial) {
    return new Floor(head.id(), head, holder, serial, false);
  }

  /** A floor with no head. */
  public static Floor atLeast(TxId id) {
    return new Floor(id, null, "", "", false);
  }

  public Floor withForked(boolean isForked) {
    return new Floor(id, head, holder, serial, isForked);
  }

  /** Whether it speaks of this history. One with no head is taken to speak of any. */
  public boolean isOf(@Nullable HistoryId history) {
    return head == null || head.epoch().history().equals(history);
  }

  /** Whether one leader wrote both, so that a log with the later one has the earlier one too. */
  public boolean sharesTermWith(Floor other) {
    if (id.term() != other.id.term()) {
      return false;
    }
    if (head == null || other.head == null) {
      return head == null && other.head == null;
    }
    return head.epoch().equals(other.head.epoch()) && head.termHash() == other.head.termHash();
  }
}
