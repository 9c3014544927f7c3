package io.tidemark.store.history;

import static java.util.Objects.requireNonNull;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.Limits;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The table of live pins, with their owners, deadlines and quotas. */
final class Pins {
  private record Held(String owner, TxId version, long deadlineNanos) {}

  /** IDs stay exact in a JSON number. */
  private static final long ID_BOUND = 1L << 53;

  private final PinLimits limits;
  private final LongSupplier nanoClock;
  private final Map<Long, Held> held = new HashMap<>();

  /** Random, so that an ID from another node names nothing. */
  private final SecureRandom ids = new SecureRandom();

  Pins(PinLimits limits, LongSupplier nanoClock) {
    this.limits = limits;
    this.nanoClock = nanoClock;
  }

  synchronized Pin add(String owner, TxId version, Duration lease) {
    expire();
    long owned = held.values().stream().filter(pin -> pin.owner.equals(owner)).count();
    if (owned >= limits.perOwner() || held.size() >= limits.total()) {
      throw TidemarkException.overloaded(
          "a node grants %d pins to one caller and %d in all; release one or let it expire"
              .formatted(limits.perOwner(), limits.total()),
          Duration.ofSeconds(1));
    }
    return grant(ids.nextLong(1, ID_BOUND), owner, version, lease);
  }

  /**
   * Renews the owner's pin of this version, or else adds one in place of the stalest if need be.
   */
  synchronized Pin hold(String owner, TxId version) {
    List<Long> owned =
        held.entrySet().stream()
            .filter(pin -> pin.getValue().owner.equals(owner))
            .sorted(Comparator.comparingLong(pin -> pin.getValue().deadlineNanos))
            .map(Map.Entry::getKey)
            .toList();
    for (long id : owned) {
      if (requireNonNull(held.get(id)).version.equals(version)) {
        return grant(id, owner, version, Duration.ZERO);
      }
    }
    if (owned.size() >= limits.perOwner()) {
      held.remove(owned.getFirst());
    }
    return add(owner, version, Duration.ZERO);
  }

  synchronized Pin renew(String owner, long id, Duration lease) {
    expire();
    Held pin = held.get(id);
    if (pin == null || !pin.owner.equals(owner)) {
      throw new TidemarkException(
          ErrorCode.NOT_FOUND, "this node has no pin " + id + " of yours; pin the version again");
    }
    return grant(id, owner, pin.version, lease);
  }

  synchronized void remove(String owner, long id) {
    held.computeIfPresent(id, (_, pin) -> pin.owner.equals(owner) ? null : pin);
  }

  synchronized void removeAll(String owner, TxId version) {
    held.values().removeIf(pin -> pin.owner.equals(owner) && pin.version.equals(version));
  }

  /** Makes this the owner's only pin, if any, for the longest lease and outside the quotas. */
  synchronized void replace(String owner, @Nullable TxId version) {
    long id =
        held.entrySet().stream()
            .filter(pin -> pin.getValue().owner.equals(owner))
            .map(Map.Entry::getKey)
            .findAny()
            .orElseGet(() -> ids.nextLong(1, ID_BOUND));
    held.remove(id);
    if (version != null) {
      resume(new OwnedPin(id, owner, version));
    }
  }

  synchronized void resume(OwnedPin pin) {
    var _ = grant(pin.id(), pin.owner(), pin.version(), limits.longestLease());
  }

  synchronized List<OwnedPin> all() {
    expire();
    return held.entrySet().stream()
        .map(pin -> new OwnedPin(pin.getKey(), pin.getValue().owner, pin.getValue().version))
        .toList();
  }

  long oldestSeqno() {
    return all().stream().mapToLong(pin -> pin.version().seqno()).min().orElse(Long.MAX_VALUE);
  }

  private Pin grant(long id, String owner, TxId version, Duration asked) {
    Duration lease = asked.isPositive() ? asked : limits.defaultLease();
    Limits.require("a pin's lease in ms", lease.toMillis(), limits.longestLease().toMillis());
    held.put(id, new Held(owner, version, nanoClock.getAsLong() + lease.toNanos()));
    return new Pin(id, version, lease);
  }

  private void expire() {
    long now = nanoClock.getAsLong();
    held.values().removeIf(pin -> now - pin.deadlineNanos >= 0);
  }
}
