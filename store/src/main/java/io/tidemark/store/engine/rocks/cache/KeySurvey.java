package io.tidemark.store.engine.rocks.cache;

import com.google.common.base.Stopwatch;
import io.tidemark.store.data.Family;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.StateSection;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.EngineThreads;
import io.tidemark.store.engine.rocks.db.RecordReader;
import io.tidemark.store.engine.rocks.db.RecordSource;
import io.tidemark.store.engine.split.SplitKeys;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shows a new cache or filter the stored rows of one family, a slice at a time and in any order.
 * Slices may see different versions, because it learns of every write in between by itself.
 */
public final class KeySurvey implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(KeySurvey.class);

  /** Of the files. That is tens of thousands of rows. */
  private static final int SLICE_BYTES = 256 << 10;

  private static final Duration DEFERRED_REST = Duration.ofMillis(50);
  private static final long LEAST_LOGGED_KEYS = 1_000_000;

  /**
   * The other cores are for a node that has just started to catch up on. The threads keep the usual
   * priority, since readers wait for the cache's locks.
   */
  private static final int CACHE_THREADS =
      Math.clamp(Runtime.getRuntime().availableProcessors() * 3L / 8, 1, 8);

  /** Takes the first {@code count} rows of the arrays, on any thread. */
  private interface Taker {
    void take(byte[][] keys, byte[][] values, int count);
  }

  private final ExecutorService threads;
  private final int threadCount;
  private final RecordReader stored;
  private final Column column;
  private final long mostKeys;
  private final BooleanSupplier isDeferred;
  private final Runnable onStart;
  private final Taker taker;
  private final Runnable onEnd;
  private final Stopwatch age = Stopwatch.createStarted();
  private final AtomicInteger runningThreads = new AtomicInteger();
  private StateSection uncut;
  private int slicesBeingRead;
  private long keysSeen;

  /**
   * Fills the hot cache with the small keys and their values. It rests between slices while it is
   * deferred. A lower priority would not do, as the flush would wait for the locks that it holds.
   */
  public KeySurvey(RecordReader stored, HotCache hot, BooleanSupplier isDeferred) {
    this(
        stored,
        Family.SMALL,
        CACHE_THREADS,
        hot.filterCapacity(),
        isDeferred,
        () -> hot.growFor(stored.estimatedKeys(Column.SMALL)),
        hot::noteStored,
        hot::endSurvey);
  }

  /** Gives each key, on one thread, and then runs {@code onEnd}. */
  public KeySurvey(RecordReader stored, Family family, Consumer<byte[]> keys, Runnable onEnd) {
    this(
        stored,
        family,
        1,
        Long.MAX_VALUE,
        () -> false,
        () -> {},
        (found, _, count) -> {
          for (int i = 0; i < count; i++) {
            keys.accept(found[i]);
          }
        },
        onEnd);
  }

  private KeySurvey(
      RecordReader stored,
      Family family,
      int threadCount,
      long mostKeys,
      BooleanSupplier isDeferred,
      Runnable onStart,
      Taker taker,
      Runnable onEnd) {
    this.stored = stored;
    this.mostKeys = mostKeys;
    this.isDeferred = isDeferred;
    this.onStart = onStart;
    this.taker = taker;
    this.onEnd = onEnd;
    byte[] from = {family.code()};
    column = Column.ofKey(from);
    uncut = new StateSection(from, new byte[] {(byte) (family.code() + 1)}, 0, 0);
    this.threadCount = threadCount;
    threads = EngineThreads.named("survey-", threadCount);
  }

  /** Goes on by itself until it has seen every key, or too many for the filter to tell apart. */
  public void start() {
    runningThreads.set(threadCount);
    for (int i = 0; i < threadCount; i++) {
      threads.execute(this::run);
    }
    threads.shutdown();
  }

  /** Whether it has been started, and has neither ended nor given up. */
  public boolean isRunning() {
    return runningThreads.get() > 0;
  }

  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
  }

  /** Reads the next slice, and says whether more are waiting. */
  boolean step() {
    ScanRange range = beginSlice();
    if (range == null) {
      return false;
    }
    var slice = new Slice();
    stored.scan(column, range, false, slice);
    slice.handOver();
    return !slice.isCutShort && endSlice(slice.seen);
  }

  private synchronized @Nullable ScanRange beginSlice() {
    StateSection rest = uncut;
    if (rest.range().isEmpty()) {
      return null;
    }
    byte[] cut =
        SplitKeys.find(rest, SLICE_BYTES, part -> stored.tableBytes(column, List.of(part.range())));
    uncut = rest.startingAt(cut);
    slicesBeingRead++;
    return rest.endingBefore(cut).range();
  }

  /** A slice that has failed or was interrupted never ends, so neither does the survey. */
  private synchronized boolean endSlice(long keys) {
    keysSeen += keys;
    if (--slicesBeingRead == 0 && uncut.range().isEmpty()) {
      onEnd.run();
      if (keysSeen >= LEAST_LOGGED_KEYS) {
        LOG.info("Read {} keys of {} into memory, in {}", keysSeen, column, age);
      }
    }
    return !uncut.range().isEmpty() && keysSeen <= mostKeys;
  }

  private void run() {
    try {
      onStart.run();
      do {
        while (isDeferred.getAsBoolean()) {
          Thread.sleep(DEFERRED_REST);
        }
      } while (step());
    } catch (EngineException | InterruptedException _) {
      // The filter proves nothing absent, then. The database has noted any damage.
    } finally {
      runningThreads.decrementAndGet();
    }
  }

  /** Hands rows over in groups, so that the waits for their places in memory overlap. */
  private final class Slice implements RecordSource.Visitor {
    private final byte[][] keys = new byte[HotCache.MOST_PUTS][];
    private final byte[][] values = new byte[HotCache.MOST_PUTS][];
    private int count;
    private long seen;
    private boolean isCutShort;

    @Override
    public boolean visit(byte[] key, byte[] value) {
      seen++;
      keys[count] = key;
      values[count] = value;
      if (++count == keys.length || value.length > Buckets.BYTES) {
        handOver();
      }
      isCutShort = Thread.currentThread().isInterrupted();
      return !isCutShort;
    }

    void handOver() {
      taker.take(keys, values, count);
      Arrays.fill(values, 0, count, null);
      count = 0;
    }
  }
}
