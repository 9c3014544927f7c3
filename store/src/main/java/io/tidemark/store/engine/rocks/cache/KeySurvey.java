package io.tidemark.store.engine.rocks.cache;

import io.tidemark.store.data.Family;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.EngineThreads;
import io.tidemark.store.engine.rocks.db.RecordReader;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Shows a new cache or filter the stored rows of one family, a slice at a time. Slices may see
 * different versions, because it learns of every write in between by itself.
 */
public final class KeySurvey implements AutoCloseable {
  private static final int SLICE_KEYS = 50_000;

  /** After each slice, so that a node that has just started can catch up meanwhile. */
  private static final Duration REST = Duration.ofMillis(25);

  private final ExecutorService thread = EngineThreads.named("survey-", 1);
  private final RecordReader stored;
  private final Family family;
  private final long mostKeys;
  private final BiConsumer<byte[], byte[]> rows;
  private final Runnable onEnd;
  private byte[] from;
  private long keysSeen;

  /** Fills the hot cache with the small keys and their values. */
  public KeySurvey(RecordReader stored, HotCache hot) {
    this(stored, Family.SMALL, hot.filterCapacity(), hot::noteStored, hot::endSurvey);
  }

  /** Gives each key, and then runs {@code onEnd}. */
  public KeySurvey(RecordReader stored, Family family, Consumer<byte[]> keys, Runnable onEnd) {
    this(stored, family, Long.MAX_VALUE, (key, _) -> keys.accept(key), onEnd);
  }

  private KeySurvey(
      RecordReader stored,
      Family family,
      long mostKeys,
      BiConsumer<byte[], byte[]> rows,
      Runnable onEnd) {
    this.stored = stored;
    this.family = family;
    this.mostKeys = mostKeys;
    this.rows = rows;
    this.onEnd = onEnd;
    this.from = new byte[] {family.code()};
  }

  /** Goes on by itself until it has seen every key, or too many for the filter to tell apart. */
  public void start() {
    thread.execute(
        () -> {
          try {
            while (keysSeen <= mostKeys && step()) {
              Thread.sleep(REST);
            }
          } catch (InterruptedException | EngineException _) {
            // The filter proves nothing absent, then. The database has noted any damage.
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
        Column.ofKey(from),
        from,
        new byte[] {(byte) (family.code() + 1)},
        false,
        (key, value) -> {
          rows.accept(key, value);
          from = key;
          return ++keysSeen < sliceEnd;
        });
    if (keysSeen < sliceEnd) {
      onEnd.run();
    }
    return keysSeen == sliceEnd;
  }
}
