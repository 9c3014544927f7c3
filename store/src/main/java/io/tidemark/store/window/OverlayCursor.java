package io.tidemark.store.window;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import io.tidemark.api.Order;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Cursor;
import java.util.Arrays;
import java.util.Iterator;
import java.util.NavigableMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Rows with newer writes laid over them: the window over the engine, or a transaction's own. */
public final class OverlayCursor implements Cursor {
  /** The newer writes. */
  @FunctionalInterface
  public interface Overlay {
    /** The key's newer value, {@link WindowView#DELETED}, or null to let the row below show. */
    @Nullable Versioned find(byte[] key);
  }

  private final Cursor below;
  private final PeekingIterator<byte[]> overlaidKeys;
  private final Overlay overlay;
  private final boolean reverse;
  private boolean belowConsumed = true;
  private byte @Nullable [] belowKey;
  private byte @Nullable [] key;
  private @Nullable Versioned value;

  /** Takes the overlay's keys in the scan's order, repeats allowed. Closes {@code below}. */
  public OverlayCursor(Cursor below, Iterator<byte[]> overlaidKeys, Order order, Overlay overlay) {
    this.reverse = order == Order.REVERSE;
    this.below = below;
    this.overlaidKeys = Iterators.peekingIterator(overlaidKeys);
    this.overlay = overlay;
  }

  /** A map's keys in the order of a scan. */
  public static Iterator<byte[]> keysOf(NavigableMap<byte[], ?> writes, Order order) {
    return (order == Order.REVERSE ? writes.descendingKeySet() : writes.keySet()).iterator();
  }

  @Override
  public boolean next() {
    do {
      if (belowConsumed) {
        belowKey = below.next() ? below.key() : null;
        belowConsumed = false;
      }
      if (overlaidKeys.hasNext()
          && (belowKey == null || !comesBefore(belowKey, overlaidKeys.peek()))) {
        takeOverlaid();
      } else if (belowKey != null) {
        key = belowKey;
        value = below.value();
        belowConsumed = true;
      } else {
        return false;
      }
    } while (value == null);
    return true;
  }

  private boolean comesBefore(byte[] one, byte[] other) {
    int order = Arrays.compareUnsigned(one, other);
    return reverse ? order > 0 : order < 0;
  }

  private void takeOverlaid() {
    byte[] next = overlaidKeys.next();
    while (overlaidKeys.hasNext() && Arrays.equals(overlaidKeys.peek(), next)) {
      overlaidKeys.next();
    }
    key = next;
    belowConsumed = Arrays.equals(next, belowKey);
    Versioned newer = overlay.find(next);
    if (newer != null) {
      value = WindowView.valueOf(newer);
    } else {
      value = belowConsumed ? below.value() : null;
    }
  }

  @Override
  public byte[] key() {
    return Objects.requireNonNull(key);
  }

  @Override
  public Versioned value() {
    return Objects.requireNonNull(value);
  }

  @Override
  public void close() {
    below.close();
  }
}
