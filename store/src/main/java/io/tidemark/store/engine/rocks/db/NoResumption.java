package io.tidemark.store.engine.rocks.db;

import org.rocksdb.AbstractEventListener;
import org.rocksdb.BackgroundErrorReason;
import org.rocksdb.Status;

/**
 * Keeps RocksDB from resuming by itself once a full disk has stopped its writes. To resume it
 * flushes, and after a flush that failed to sync its folder the next one never ends, so that the
 * database cannot even be closed.
 */
public final class NoResumption extends AbstractEventListener {
  private static volatile boolean enabled;

  NoResumption() {
    super(EnabledEventCallback.ON_ERROR_RECOVERY_BEGIN);
  }

  /** Turns it on for a process that opens a stopped engine again once there is room. */
  public static void enable() {
    enabled = true;
  }

  static boolean isEnabled() {
    return enabled;
  }

  /**
   * A failed compaction stops no write, and RocksDB gets over it without a flush. The Java binding
   * has no name for the reasons of an unlogged flush or a {@code MANIFEST}. For those it prints an
   * {@code IllegalArgumentException}, and itself answers false.
   */
  @Override
  public boolean onErrorRecoveryBegin(BackgroundErrorReason reason, Status error) {
    return reason == BackgroundErrorReason.COMPACTION;
  }
}
