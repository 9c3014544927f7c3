package io.tidemark.store.txn.flat;

import io.tidemark.api.Bytes;
import io.tidemark.api.Limits;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Decline;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.window.StoredKey;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that one run of a transaction has to do with one key. It changes while the procedure runs,
 * and {@link FlatRunWriter} then writes it down.
 */
public final class KeyAccess {
  /** What must be unchanged for the transaction to stand. */
  public enum Dependence {
    NONE,
    VALUE,
    VERSION
  }

  public static final int UNDATED = -1;

  private static final int LARGE_BYTES = 64;
  private static final Bound NEVER_MET =
      new Bound(Long.MAX_VALUE, Long.MIN_VALUE, Bound.OVERFLOW, null);

  public final StoredKey key;

  /** Rises in the order in which the run first used its keys. */
  public final int place;

  public Dependence dependence = Dependence.NONE;

  /** Whether {@link #fetched} has been looked up. A blind write may skip that. */
  public boolean isFetched;

  /** Whether it is to be looked up when the run ends, unless that has been done by then. */
  public boolean isFetchDeferred;

  /** The key in the run's snapshot. */
  public @Nullable Versioned fetched;

  /** The value that the run started from: the fetched one, or one that a rerun predicts. */
  public byte @Nullable [] seen;

  /** Whether the run put {@link #value}, or deleted the key if that is null. */
  public boolean isSet;

  public byte @Nullable [] value;

  /** Where the sequencer writes the transaction's date into {@link #value}, if anywhere. */
  public int dateOffset = UNDATED;

  private long delta;

  /** The sum of the adds is {@link #delta} plus this many times 2^64. */
  private int carry;

  private @Nullable Bound bound;
  private @Nullable Set<Bound> otherBounds;

  public KeyAccess(StoredKey key, int place) {
    this.key = key;
    this.place = place;
  }

  /** Names a stored key for an error message. */
  public static String describe(byte[] key) {
    return "key " + Space.userKey(key) + " of " + Space.ofKey(key).name();
  }

  public boolean isRead() {
    return dependence != Dependence.NONE;
  }

  public boolean isWrite() {
    return isSet || hasAdd();
  }

  public boolean hasAdd() {
    return bound != null;
  }

  /** The sum of the adds, or the nearest number if it {@link #overflows}. */
  long delta() {
    return carry == 0 ? delta : carry < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
  }

  /** Whether the sum of the adds does not fit in 64 bits. Later ones may mend that. */
  public boolean overflows() {
    return carry != 0;
  }

  /**
   * The bounds that {@link #delta} breaks just when the true sum breaks these. If that sum
   * overflows, a last one always declines.
   */
  List<Bound> forDelta(List<Bound> limits) {
    if (!overflows()) {
      return limits;
    }
    Stream<Bound> moved =
        limits.stream()
            .map(
                limit ->
                    new Bound(
                        limit.min() == Long.MIN_VALUE ? limit.min() : lessExcess(limit.min()),
                        limit.max() == Long.MAX_VALUE ? limit.max() : lessExcess(limit.max()),
                        limit.outside(),
                        limit.absent(),
                        limit.named()));
    return Stream.concat(moved, Stream.of(NEVER_MET)).toList();
  }

  private long lessExcess(long limit) {
    BigInteger sum = BigInteger.valueOf(carry).shiftLeft(Long.SIZE).add(BigInteger.valueOf(delta));
    BigInteger moved = BigInteger.valueOf(limit).add(BigInteger.valueOf(delta())).subtract(sum);
    return moved
        .max(BigInteger.valueOf(Long.MIN_VALUE))
        .min(BigInteger.valueOf(Long.MAX_VALUE))
        .longValue();
  }

  /** The bounds of the adds, in the order in which they are checked. */
  public List<Bound> bounds() {
    Bound first = Objects.requireNonNull(bound);
    return otherBounds == null
        ? List.of(first)
        : Stream.concat(Stream.of(first), otherBounds.stream()).toList();
  }

  /**
   * Lets go of a large fetched value. The run then stands only if the key is not written at all.
   */
  public void forgetLargeValue() {
    if (fetched != null
        && fetched.value().length > LARGE_BYTES
        && Arrays.equals(seen, fetched.value())) {
      dependence = isRead() ? Dependence.VERSION : Dependence.NONE;
      isFetched = false;
      fetched = null;
      seen = null;
    }
  }

  public void set(byte @Nullable [] newValue) {
    dropWrites();
    isSet = true;
    value = newValue;
  }

  public void dropWrites() {
    isSet = false;
    value = null;
    dateOffset = UNDATED;
    delta = 0;
    carry = 0;
    bound = null;
    otherBounds = null;
  }

  /** An access of the same key with the same writes, and no read. */
  public KeyAccess copyOfWrites() {
    var copy = new KeyAccess(key, place);
    copy.restoreWrites(this);
    return copy;
  }

  /** Replaces the writes by those of a {@link #copyOfWrites}. What was read stays. */
  public void restoreWrites(KeyAccess copy) {
    isSet = copy.isSet;
    value = copy.value;
    dateOffset = copy.dateOffset;
    delta = copy.delta;
    carry = copy.carry;
    bound = copy.bound;
    otherBounds = copy.otherBounds == null ? null : new LinkedHashSet<>(copy.otherBounds);
  }

  /** Refuses an add to any other value now, as the sequencer would later. */
  public void requireCounter() {
    Counters.numberIn(isSet ? value : seen, key.bytes());
  }

  public void add(long amount, Bound limit) {
    requireCounter();
    carry += Counters.overflows(delta, amount) ? Long.signum(amount) : 0;
    delta += amount;
    if (bound == null) {
      bound = limit;
    } else if (!bound.equals(limit)) {
      if (otherBounds == null) {
        otherBounds = new LinkedHashSet<>();
      }
      otherBounds.add(limit);
      Limits.require(
          "the number of bounds on one key", 1L + otherBounds.size(), Limits.TRANSACTION_KEYS);
    }
  }

  /** The value after this run's writes if it was {@code before}, with no bound checked. */
  public byte @Nullable [] after(byte @Nullable [] before) {
    if (overflows()) {
      throw Bound.OVERFLOW;
    }
    byte[] base = isSet ? value : before;
    return hasAdd()
        ? Bytes.ofLong(Counters.sum(Counters.numberIn(base, key.bytes()), delta)).array()
        : base;
  }

  /** The decline if the adds break this bound on a key that held {@code before}, or else null. */
  public @Nullable Decline breachOf(Bound limit, byte @Nullable [] before) {
    try {
      Counters.requireWithin(
          forDelta(List.of(limit)), key.bytes(), isSet ? value : before, delta());
      return null;
    } catch (Decline decline) {
      return decline;
    }
  }

  /** Throws the decline, if the adds break a bound when they start from what the run has seen. */
  public void requireWithinBounds() {
    Counters.requireWithin(forDelta(bounds()), key.bytes(), isSet ? value : seen, delta());
  }
}
