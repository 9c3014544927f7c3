package io.tidemark.replica.founding;

import io.tidemark.consensus.host.Founding;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What tells one data folder from every other, and the founding order that it has been given.
 *
 * @param id random, and drawn again when the folder is emptied or copied
 * @param used whether the node has taken the order up, which it does only once
 */
public record DiskLabel(String id, @Nullable FoundingOrder order, boolean used) {
  /** The label of a disk that has no order yet. */
  public DiskLabel(String id) {
    this(id, null, false);
  }

  /** The order that the next start is to decide on. */
  public Optional<FoundingOrder> pending() {
    return used ? Optional.empty() : Optional.ofNullable(order);
  }

  /** What the order that was taken up allows consensus to begin, or null. */
  public @Nullable Founding founding() {
    return used && order != null ? order.founding() : null;
  }

  public DiskLabel given(FoundingOrder next) {
    return new DiskLabel(id, next, false);
  }

  public DiskLabel asUsed() {
    return new DiskLabel(id, order, true);
  }
}
