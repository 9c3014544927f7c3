package io.tidemark.store.engine.rocks;

import io.tidemark.store.data.Family;
import io.tidemark.store.data.KeyHash;
import io.tidemark.store.engine.EngineException;
import java.time.Duration;
import java.util.concurrent.ExecutorService;

/**
 * Tells a new {@link HotCache} which small keys are stored already, a slice at a time. Slices may
 * see different versions, because the cache learns of every write in between by itself.
 */
final class KeySurvey implements AutoCloseable {
  private static final int SLICE_KEYS = 50_000;

  /** After each slice, so that a node that has just started can catch up meanwhile. */
  private static final Duration REST = Duration.ofMillis(25);

  private static final byte[] END = {(byte) (Family.SMALL.code() + 1)};

  private final ExecutorService thread = Workers.named("survey-", 1);
  private final Reading stored;
  private final HotCache hot;
  private byte[] from = {Family.SMALL.code()};
  private long keysSeen;

  KeySurvey(Reading stored, HotCache hot) {
    this.stored = stored;
    this.hot = hot;
  }

  /** Goes on by itself until it has seen every key, or too many for the cache to tell apart. */
  void start() {
    thread.execute(
        () -> {
          try {
            while (keysSeen <= hot.filterCapacity() && step()) {
              Thread.sleep(REST);
            }
          } catch (InterruptedException | EngineException _) {
            // The cache proves nothing absent, then. The database has noted any damage.
          }
        });
  }

  @Override
  public void close() {
    thread.shutdownNow();
    thread.close();
  }

  /** Reads the next slice, and says whether there are more. */
  boolean step() {
    long sliceEnd = keysSeen + SLICE_KEYS;
    stored.scan(
        Column.SMALL,
        from,
        END,
        false,
        (key, _) -> {
          hot.noteStored(KeyHash.of(key));
          from = key;
          return ++keysSeen < sliceEnd;
        });
    if (keysSeen < sliceEnd) {
      hot.endSurvey();
    }
    return keysSeen == sliceEnd;
  }
}
