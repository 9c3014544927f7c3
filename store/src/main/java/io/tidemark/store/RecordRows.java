package io.tidemark.store;

import io.tidemark.api.Order;
import io.tidemark.store.data.Stamp;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Cursor;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a record table in key order: those that were appended, and those that were put while
 * it had the layout {@code APPEND}. It leaves out those that are retired, and those that the
 * reading transaction has appended itself.
 */
final class RecordRows implements Cursor {
  private final Cursor appended;
  private final Cursor frozen;
  private final long retiredSeqno;
  private final Order order;
  private boolean hasAppended;
  private boolean hasFrozen;
  private @Nullable Cursor current;

  /** Takes cursors over one range of one table, in its two families, and closes them. */
  RecordRows(Cursor appended, Cursor frozen, Order order, long retiredSeqno) {
    this.order = order;
    this.retiredSeqno = retiredSeqno;
    this.appended = appended;
    this.frozen = frozen;
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Asks which of the two gave the last row.
  public boolean next() {
    if (current != frozen) {
      do {
        hasAppended = appended.next();
      } while (hasAppended && !isShown(appended.key()));
    }
    if (current != appended) {
      hasFrozen = frozen.next();
    }
    current = hasFrozen && (!hasAppended || frozenComesFirst()) ? frozen : appended;
    return hasAppended || hasFrozen;
  }

  @Override
  public byte[] key() {
    return (current == null ? appended : current).key();
  }

  @Override
  public Versioned value() {
    return (current == null ? appended : current).value();
  }

  @Override
  public void close() {
    try (frozen) {
      appended.close();
    }
  }

  private boolean isShown(byte[] key) {
    return Stamp.seqno(key, key.length) > retiredSeqno && !Stamp.isUnsequenced(key);
  }

  /** The two stored keys differ in their first byte, the family. */
  private boolean frozenComesFirst() {
    byte[] first = frozen.key();
    byte[] second = appended.key();
    int comparison = Arrays.compareUnsigned(first, 1, first.length, second, 1, second.length);
    return (comparison < 0) == (order == Order.FORWARD);
  }
}
