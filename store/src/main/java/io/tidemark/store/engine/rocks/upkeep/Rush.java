package io.tidemark.store.engine.rocks.upkeep;

import java.time.InstantSource;

/**
 * Tells whether writes are arriving so fast that upkeep should be thrifty. A compaction costs about
 * the same however much has gathered for it, so during a rush more files and more dead rows may
 * gather. The drain thread counts and reviews, and any thread asks.
 */
final class Rush {
  /** About 50,000 payments a second. */
  private static final long BEGINS_AT_BYTES_PER_MILLI = 24_000;

  private static final long ENDS_AT_BYTES_PER_MILLI = 18_000;
  private static final long PERIOD_MILLIS = 5_000;

  private final InstantSource clock;
  private long startMillis;
  private long bytes;
  private volatile boolean isOn;

  Rush(InstantSource clock) {
    this.clock = clock;
    this.startMillis = clock.millis();
  }

  boolean isOn() {
    return isOn;
  }

  void count(long batchBytes) {
    bytes += batchBytes;
  }

  /** Decides anew if a period has passed. */
  void review() {
    long nowMillis = clock.millis();
    long millis = Math.abs(nowMillis - startMillis);
    if (millis >= PERIOD_MILLIS) {
      isOn = bytes / millis >= (isOn ? ENDS_AT_BYTES_PER_MILLI : BEGINS_AT_BYTES_PER_MILLI);
      startMillis = nowMillis;
      bytes = 0;
    }
  }
}
