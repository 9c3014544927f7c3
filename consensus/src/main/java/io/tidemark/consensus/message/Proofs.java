package io.tidemark.consensus.message;

import io.tidemark.api.history.Epoch;
import io.tidemark.api.history.Head;
import io.tidemark.api.history.HistoryId;
import io.tidemark.log.Floor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the sender of a message knows to have been Committed.
 *
 * @param epoch that of its log's last entry; null if its log is empty
 * @param head the last commit on its own disk
 * @param floors the proved commits that its committed log does not contain
 * @param refuting the heads of those floors that its log has something else in place of
 * @param recovering the epoch that a recovery is about to begin, which gives up all earlier floors
 * @param revoked serial numbers whose heads it has just ignored, as they are revoked
 */
public record Proofs(
    @Nullable Epoch epoch,
    @Nullable Head head,
    List<Floor> floors,
    List<Head> refuting,
    @Nullable Epoch recovering,
    List<String> revoked) {
  public static final Proofs NONE = of(List.of());

  /** Floors, and nothing about the sender's own log. */
  public static Proofs of(List<Floor> floors) {
    return new Proofs(null, null, floors, List.of(), null, List.of());
  }

  public boolean showsAFork() {
    return floors.stream().anyMatch(Floor::forked);
  }

  public @Nullable HistoryId history() {
    return epoch == null ? null : epoch.history();
  }
}
