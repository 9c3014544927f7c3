package io.tidemark.store.txn.oracle;

import io.tidemark.store.data.Envelope;
import io.tidemark.store.txn.oracle.OldPrepared.Ending;
import io.tidemark.store.window.StoredKey;
import io.tidemark.store.window.Window;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Pulls what the sequencer is about to need into its core's cache. Transactions are built on other
 * cores and the window is larger than any cache, so sequencing is mostly waiting for memory. In
 * short loops that do nothing else, the processor has many of those waits under way at once.
 */
final class OldPrefetcher {
  /** Few enough that the first is still cached when the last has been fetched. */
  static final int TRANSACTIONS = 32;

  private static final int MOST_KEYS = 512;

  private final Window window;
  private final int[] hashes = new int[MOST_KEYS];
  private int keys;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
  private int sink;

  OldPrefetcher(Window window) {
    this.window = window;
  }

  void prefetch(List<? extends OldPrepared<?>> group) {
    int sum = 0;
    keys = 0;
    for (int i = 0; i < group.size(); i++) {
      OldPrepared<?> prepared = group.get(i);
      sum += prepared.keys() + prepared.attempt.defeats;
      if (prepared.ending instanceof Ending.Ran ran) {
        StoredKey key = ran.record().key();
        sum += (key == null ? 0 : note(key)) + touch(ran.record().envelope());
      }
    }
    for (int i = 0; i < group.size(); i++) {
      List<OldKeyAccess> accesses = group.get(i).accesses;
      for (int j = 0; j < accesses.size() && keys < MOST_KEYS; j++) {
        OldKeyAccess access = accesses.get(j);
        sum += note(access.key) + touch(access.seen) + touch(access.value);
        sum += access.hasAdd() ? 1 : 0;
      }
    }
    sink += sum + window.prefetch(hashes, keys, Long.MAX_VALUE);
  }

  private int note(StoredKey key) {
    hashes[keys++] = key.hashCode();
    return key.bytes().length;
  }

  private static int touch(Envelope envelope) {
    return envelope.caller().name().length()
        + envelope.procedure().length()
        + envelope.packedId().length();
  }

  private static int touch(byte @Nullable [] bytes) {
    return bytes == null ? 0 : bytes.length;
  }
}
