package io.tidemark.store.txn.oracle;

import com.google.common.math.LongMath;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.Bound;
import io.tidemark.api.procedure.Decline;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.window.StoredKey;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that one run of a transaction has to do with one key. An executor fills it in, and the
 * sequencer then owns it.
 */
public final class OldKeyAccess {
  /** What must be unchanged for the transaction to stand. */
  public enum Dependence {
    NONE,
    VALUE,
    VERSION
  }

  public static final int UNDATED = -1;

  private static final int LARGE_BYTES = 64;
  private static final long OWN_BYTES = 160;

  public final StoredKey key;
  public Dependence dependence = Dependence.NONE;

  /** Whether {@link #fetched} has been looked up. A blind write may skip that. */
  public boolean isFetched;

  /** The key in the run's snapshot. */
  public @Nullable Versioned fetched;

  /** The value that the run started from: the fetched one, or one that a rerun predictions. */
  public byte @Nullable [] seen;

  /** Whether the run put {@link #value}, or deleted the key if that is null. */
  public boolean isSet;

  public byte @Nullable [] value;

  /** Where the sequencer writes the transaction's date into {@link #value}, if anywhere. */
  public int dateOffset = UNDATED;

  /** The key just before this transaction, if known. Set by the sequencer. */
  public @Nullable Versioned prior;

  public boolean isPriorKnown;

  /** What the transaction leaves under the key, adds included. Set by {@link #resolve}. */
  public byte @Nullable [] resolved;

  private long delta;
  private @Nullable Bound bound;
  private @Nullable Set<Bound> otherBounds;

  public OldKeyAccess(StoredKey key) {
    this.key = key;
  }

  /** Names a stored key for an error message. */
  public static String describe(byte[] key) {
    return "key " + Space.userKey(key) + " of " + Space.ofKey(key).name();
  }

  /** About the heap that it takes. */
  public long bytes() {
    return OWN_BYTES
        + key.bytes().length
        + (seen == null ? 0 : seen.length)
        + (value == null ? 0 : value.length);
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

  /** The sum of the adds. */
  public long delta() {
    return delta;
  }

  /** The bounds of the adds, in the order in which they are checked. */
  public List<Bound> bounds() {
    Bound first = Objects.requireNonNull(bound);
    return otherBounds == null
        ? List.of(first)
        : Stream.concat(Stream.of(first), otherBounds.stream()).toList();
  }

  /** Whether what the run read is still so, given that the key now holds {@link #prior}. */
  public boolean isCurrent(boolean writtenSince) {
    // An absent key has no version, so a delete leaves it as it was.
    boolean wasAbsent = isFetched && fetched == null;
    return !isRead()
        || (!(writtenSince && dependence == Dependence.VERSION && !wasAbsent)
            && Arrays.equals(seen, prior == null ? null : prior.value()));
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
    bound = null;
    otherBounds = null;
  }

  public void add(long amount, Bound limit) {
    counter(isSet ? value : seen); // Refuses now what the sequencer would.
    delta = sum(delta, amount);
    if (bound == null) {
      bound = limit;
    } else if (!bound.equals(limit)) {
      if (otherBounds == null) {
        otherBounds = new LinkedHashSet<>();
      }
      otherBounds.add(limit);
    }
  }

  /** The value after this run's writes if it was {@code before}, with no bound checked. */
  public byte @Nullable [] after(byte @Nullable [] before) {
    byte[] base = isSet ? value : before;
    return hasAdd() ? Bytes.ofLong(sum(counter(base), delta)).array() : base;
  }

  /**
   * Works out {@link #resolved} if the key held {@code before}.
   *
   * @throws Decline if an add breaks its bound
   */
  public void resolve(byte @Nullable [] before) {
    byte[] base = isSet ? value : before;
    if (bound == null) {
      resolved = base;
      return;
    }
    long total = sum(counter(base), delta);
    require(bound, base != null, total);
    if (otherBounds != null) {
      for (Bound other : otherBounds) {
        require(other, base != null, total);
      }
    }
    resolved = Bytes.ofLong(total).array();
  }

  /**
   * How far the adds leave the {@link #prior} counter below a bound that has this reason and asks
   * to be named. Zero if they do not.
   */
  public long shortfall(String reason) {
    byte[] base = isSet ? value : prior == null ? null : prior.value();
    if (!hasAdd() || (base != null && base.length != Long.BYTES)) {
      return 0;
    }
    long total = LongMath.saturatedAdd(counter(base), delta);
    long worst = 0;
    for (Bound each : bounds()) {
      if (each.named()
          && each.outside().reason().equals(reason)
          && (base != null || each.absent() == null)) {
        worst = Math.max(worst, LongMath.saturatedSubtract(each.min(), total));
      }
    }
    return worst;
  }

  @CanIgnoreReturnValue
  private long counter(byte @Nullable [] bytes) {
    if (bytes != null && bytes.length != Long.BYTES) {
      throw TidemarkException.badRequest(
          "cannot add to " + describe(key.bytes()) + ": its value is not an 8-byte counter");
    }
    return bytes == null ? 0 : ByteBuffer.wrap(bytes).getLong();
  }

  private static long sum(long first, long second) {
    long sum = first + second;
    if (((first ^ sum) & (second ^ sum)) < 0) {
      throw Bound.OVERFLOW;
    }
    return sum;
  }

  private static void require(Bound bound, boolean exists, long total) {
    if (!exists && bound.absent() != null) {
      throw bound.absent();
    }
    if (total < bound.min() || total > bound.max()) {
      throw bound.outside();
    }
  }
}
