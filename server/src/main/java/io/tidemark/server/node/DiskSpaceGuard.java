package io.tidemark.server.node;

import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.DiskFullException;
import io.tidemark.log.disk.FileDisk;
import io.tidemark.store.engine.EngineException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** Keeps a disk that fills from staying full, or from stopping the engine for good. */
final class DiskSpaceGuard {
  private static final long MEASURE_NANOS = Duration.ofMillis(10).toNanos();

  /** The room must last this long, since opening the engine again closes all connections. */
  private static final long PROBE_NANOS = Duration.ofSeconds(6).toNanos();

  private static final String PROBE_FILE = "probe";
  private static final int PROBE_MIB = 8;

  private final Storage storage;
  private final Disk logDisk;
  private long nextMeasureNanos = System.nanoTime();
  private boolean isShort;
  private long nextProbeNanos = System.nanoTime();
  private boolean wasStoppedInVain;

  DiskSpaceGuard(Storage storage) {
    this.storage = storage;
    this.logDisk = new FileDisk(storage.folder().logPath());
  }

  /** The log's writer: whether the engine needs all that is left, to give up history. */
  boolean isLeftToTheEngine(long nowNanos) {
    if (nowNanos - nextMeasureNanos >= 0) {
      nextMeasureNanos = nowNanos + MEASURE_NANOS;
      isShort = logDisk.freeBytes() < storage.engine().neededBytes();
    }
    return isShort;
  }

  /**
   * The drain, after a full disk: whether there is room again, which the engine will not notice.
   */
  boolean isMissedByTheEngine(long nowNanos) {
    if (nowNanos - nextProbeNanos < 0) {
      return false;
    }
    nextProbeNanos = nowNanos + PROBE_NANOS;
    boolean before = wasStoppedInVain;
    wasStoppedInVain = isEngineStopped() && takesAWrite();
    return before && wasStoppedInVain;
  }

  private boolean isEngineStopped() {
    try {
      storage.engine().requireWritable();
      return false;
    } catch (EngineException _) {
      return true;
    }
  }

  /** Nothing else shows what a quota allows. */
  private boolean takesAWrite() {
    var disk = new FileDisk(storage.folder().path());
    byte[] noise = new byte[1 << 20];
    ThreadLocalRandom.current().nextBytes(noise);
    try (Disk.File file = disk.create(PROBE_FILE)) {
      for (long i = 0; i < PROBE_MIB; i++) {
        file.write(i * noise.length, ByteBuffer.wrap(noise));
      }
      return true;
    } catch (DiskFullException _) {
      return false;
    } finally {
      disk.delete(PROBE_FILE);
    }
  }
}
