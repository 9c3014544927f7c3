package io.tidemark.store.history;

import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.RecordFileId;
import io.tidemark.store.engine.View;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One node's past. Make one per engine. Callers pass only versions that they know to be committed;
 * one that is no longer kept is refused with {@code TOO_OLD}, which names the oldest available.
 */
public final class History {
  private static final long CHECKED_BYTES = 128 << 20;

  private static final String WORK_FOR = "work for ";
  private static final String PEER = "peer ";

  private final Engine engine;
  private final Pins pins;
  private volatile Supplier<CompletableFuture<?>> saver =
      () -> CompletableFuture.completedFuture(true);

  public History(Engine engine) {
    this(engine, PinLimits.DEFAULT, System::nanoTime);
  }

  public History(Engine engine, PinLimits limits, LongSupplier nanoClock) {
    Pins table = new Pins(limits, nanoClock);
    this.engine = engine;
    this.pins = table;
    engine.holdHistory(table::oldestSeqno);
  }

  /** Lets no history go for its age while the engine's clock is not to be believed. */
  public void holdUntil(BooleanSupplier timeIsKnown) {
    engine.holdHistory(() -> timeIsKnown.getAsBoolean() ? pins.oldestSeqno() : 0);
  }

  /** The oldest version that can be read or pinned. */
  public TxId oldest() {
    return engine.oldest();
  }

  /** Whether a committed version can be read. One that is kept for a pin may precede the oldest. */
  public boolean keeps(TxId version) {
    try {
      engine.requireKept(version);
      return true;
    } catch (TidemarkException _) {
      return false;
    }
  }

  /** The oldest version that this node's own callers have pinned. */
  public Optional<TxId> oldestOfCallers() {
    return lastingPins().stream()
        .filter(pin -> !pin.owner().startsWith(PEER))
        .map(OwnedPin::version)
        .min(Comparator.naturalOrder());
  }

  /**
   * Keeps what a peer's callers have pinned there, if anything, for the longest lease. That peer
   * may lose its state or fall behind, and then has only this node's history and log to go on from.
   */
  public void holdFor(String peer, @Nullable TxId version) {
    pins.replace(PEER + peer, version);
  }

  /** Keeps every version for the longest lease, since any of them may have been pinned. */
  public void holdForForgottenPins() {
    holdFor("(forgotten)", TxId.ZERO);
  }

  /** The live pins that callers have asked for, here or at a peer. */
  public Set<OwnedPin> lastingPins() {
    return pins.all().stream()
        .filter(pin -> !pin.owner().startsWith(WORK_FOR))
        .collect(Collectors.toSet());
  }

  /** Takes up a pin of an earlier start, for the longest lease, as nobody can renew it at once. */
  public void resume(OwnedPin pin) {
    pins.resume(pin);
  }

  /** Pins a version. A zero lease asks for the default, and a long one is refused. */
  public Pin pin(String owner, TxId version, Duration lease) {
    return ifKept(owner, pins.add(owner, version, lease));
  }

  /** Completes once the {@link #lastingPins} would outlast a restart. It does not wait. */
  public CompletableFuture<?> savePins() {
    return saver.get();
  }

  public void savePinsWith(Supplier<CompletableFuture<?>> next) {
    saver = next;
  }

  /** Starts the lease again. Fails if the pin has expired or the disk budget has overtaken it. */
  public Pin renew(String owner, long pinId, Duration lease) {
    return ifKept(owner, pins.renew(owner, pinId, lease));
  }

  /** Ends a pin. Does nothing if the owner has no such pin. */
  public void release(String owner, long pinId) {
    pins.remove(owner, pinId);
  }

  /** The lowest pinned sequence number. A feed may yet follow from it, so the log is kept too. */
  public long oldestPinnedSeqno() {
    return pins.oldestSeqno();
  }

  /** The version of each live pin that this node has granted, oldest first. */
  public List<TxId> pinned() {
    return pins.all().stream()
        .filter(pin -> !pin.owner().startsWith(PEER))
        .map(OwnedPin::version)
        .sorted()
        .toList();
  }

  /** The {@linkplain StateDigest#of hash of a backup} at a version. It takes a full scan. */
  public StateDigest digest(TxId version) {
    try (View view = engine.viewAt(version)) {
      return StateDigest.of(view);
    }
  }

  /**
   * The digest of the rows after a stored key, up to about {@code mostBytes} of them.
   *
   * @param abandoned asked now and then; once it says so, the work ends with {@code UNAVAILABLE}
   */
  public StateDigest.Part digest(
      String owner, TxId version, Bytes after, long mostBytes, BooleanSupplier abandoned) {
    return digest(owner, version, after, Omissions.NONE, mostBytes, abandoned);
  }

  /** The same, without some of the record. All parts of one digest must omit the same. */
  public StateDigest.Part digest(
      String owner,
      TxId version,
      Bytes after,
      Omissions omitted,
      long mostBytes,
      BooleanSupplier abandoned) {
    Runnable pulse =
        () -> {
          if (abandoned.getAsBoolean()) {
            throw TidemarkException.unavailable("nobody waits for the digest any more");
          }
          hold(owner, version);
        };
    pulse.run();
    try (View view = engine.viewAt(version)) {
      var part = StateDigest.partOf(view, after, omitted, mostBytes, pulse);
      if (part.last() == null) {
        endHold(owner, version);
      }
      return part;
    }
  }

  /**
   * The first of a version's whole files of the record that follow a sequence number. It checks
   * each against its checksum, and so gives only as many as take about a second.
   */
  public List<RecordFileId> recordFiles(TxId version, long after, int most) {
    try (View view = engine.viewAt(version)) {
      List<RecordFileId> sound = new ArrayList<>();
      long bytes = 0;
      for (RecordFileId file : view.recordFiles()) {
        if (file.after() >= after && sound.size() < most && bytes < CHECKED_BYTES) {
          view.verify(file);
          sound.add(file);
          bytes += file.rowBytes();
        }
      }
      return sound;
    }
  }

  /**
   * Pins a version for the default lease, for work that the node does on a caller's behalf.
   * Repeating it renews that pin. It does not count against the caller's own pins.
   */
  public void hold(String owner, TxId version) {
    var _ = ifKept(WORK_FOR + owner, pins.hold(WORK_FOR + owner, version));
  }

  /** Ends a {@link #hold}, if there is one. */
  public void endHold(String owner, TxId version) {
    pins.removeAll(WORK_FOR + owner, version);
  }

  /** Checked after the pin is in the table, so that reclaiming cannot slip in between. */
  private Pin ifKept(String owner, Pin pin) {
    try {
      engine.requireKept(pin.version());
      return pin;
    } catch (TidemarkException tooOld) {
      pins.remove(owner, pin.id());
      throw tooOld;
    }
  }
}
