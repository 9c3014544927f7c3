package io.tidemark.store.history;

import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.data.Space;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.Refusals;
import io.tidemark.store.engine.Revision;
import io.tidemark.store.engine.View;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * One node's past. Make one per engine. Callers pass only versions that they know to be committed;
 * one that is no longer kept is refused with {@code TOO_OLD}, which names the oldest available.
 */
public final class History {
  private final Engine engine;
  private final Pins pins;

  public History(Engine engine) {
    this(engine, PinLimits.DEFAULT, System::nanoTime);
  }

  public History(Engine engine, PinLimits limits, LongSupplier nanoClock) {
    Pins table = new Pins(limits, nanoClock);
    this.engine = engine;
    this.pins = table;
    engine.holdHistory(
        () -> table.versions().stream().mapToLong(TxId::seqno).min().orElse(Long.MAX_VALUE));
  }

  /** The oldest version that can be read or pinned. */
  public TxId oldest() {
    return engine.oldest();
  }

  /** Pins a version. A zero lease asks for the default, and a long one is shortened. */
  public Pin pin(String owner, TxId version, Duration lease) {
    return ifKept(owner, pins.add(owner, version, lease));
  }

  /** Starts the lease again. Fails if the pin has expired or the disk budget has overtaken it. */
  public Pin renew(String owner, long pinId, Duration lease) {
    return ifKept(owner, pins.renew(owner, pinId, lease));
  }

  /** Ends a pin. Does nothing if the owner has no such pin. */
  public void release(String owner, long pinId) {
    pins.remove(owner, pinId);
  }

  /** The version of each live pin, oldest first. */
  public List<TxId> pinned() {
    return pins.versions();
  }

  /**
   * A key's puts and deletes up to a version, newest first, as far back as history is kept. The
   * list ends early once it holds a page's worth of bytes. {@code UNAVAILABLE} if the engine has
   * not reached the version.
   */
  public List<Revision> revisions(Table table, Bytes key, TxId upTo, int limit) {
    try (View view = engine.viewAt(upTo)) {
      return view.revisions(Space.of(table).key(key), limit);
    }
  }

  /** Reads the whole state at a version, so it takes as long as a full scan. */
  public StateDigest digest(TxId version) {
    try (View view = engine.viewAt(version)) {
      return StateDigest.of(view);
    }
  }

  /** Starts a backup of a version. One that takes longer than the retention needs a pin. */
  public Backup backup(TxId version, String cluster) {
    View view = engine.viewAt(version);
    try {
      return new Backup(view, cluster);
    } catch (RuntimeException e) {
      view.close();
      throw e;
    }
  }

  /** Checked after the pin is in the table, so that reclaiming cannot slip in between. */
  private Pin ifKept(String owner, Pin pin) {
    try {
      Refusals.requireKept(pin.version(), engine.oldest());
      return pin;
    } catch (TidemarkException tooOld) {
      pins.remove(owner, pin.id());
      throw tooOld;
    }
  }
}
