package io.tidemark.ledger;

import io.tidemark.api.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * An account's credit. It is counted into the available amount, so no payment has to read it.
 *
 * @param excess how much more than {@code credit} was in use when it was set. The available amount
 *     is never further below zero than this
 */
public record Credit(long credit, long excess) {
  static final Credit NONE = new Credit(0, 0);

  /** Reads a value of {@link Tables#CREDIT}, or its absence. */
  public static Credit decode(@Nullable Bytes value) {
    if (value == null) {
      return NONE;
    }
    Decoder in = new Decoder(value);
    return new Credit(in.number(), in.number());
  }

  Bytes encode() {
    return new Encoder().number(credit).number(excess).finish(null);
  }
}
