package io.tidemark.store.engine.rocks.undated;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Longs;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.KeyHash;
import io.tidemark.store.engine.rocks.buffer.TableWrites;
import io.tidemark.store.engine.rocks.cache.BloomBits;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.ColumnFiles;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.db.EngineFailures;
import io.tidemark.store.engine.rocks.db.EngineThreads;
import io.tidemark.store.engine.rocks.db.MetaKey;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proves nearly all new undated request IDs absent, at any age of the store. The latest IDs are in
 * a Bloom filter in memory, and all earlier ones in a {@link FilterFile}, which a young store
 * lacks.
 *
 * <p>The memory has two halves. Once the one in use is full, the drain turns to the other, and a
 * thread <em>folds</em> the full one's IDs into a new file. It reads them from RocksDB's newest
 * files, so a write stores nothing for this filter. After a start that thread reads the same files
 * to fill the memory again, and until then nothing is proved.
 *
 * <p>The drain thread adds and advances. Any thread asks.
 */
public final class UndatedFilter implements AutoCloseable {
  /** Filters that together have every ID. */
  private record Cover(BloomBits latest, @Nullable BloomBits folding, @Nullable FilterFile file) {}

  private static final Logger LOG = LoggerFactory.getLogger(UndatedFilter.class);

  /** A half is full at this, and then passes under one new ID in a hundred on. */
  private static final int BYTES_PER_KEY = 2;

  /** A start that finds this many halves' worth of new IDs leaves them to a fold. */
  private static final int MOST_SURVEYED_HALVES = 2;

  private static final int MOST_KEYS_IN_NEW_PART = 1 << 21;
  private static final Duration RETRY = Duration.ofMinutes(1);
  private static final long NO_FOLD = -1;

  private final ExecutorService thread = EngineThreads.yielding("upkeep-filter-");
  private final Database database;
  private final InstantSource clock;
  private final long keysInHalf;
  private final AtomicLong latestKeys = new AtomicLong();

  /** Null until it is complete. */
  private volatile @Nullable Cover cover;

  // The drain thread's, which lends them to its work until that is done.
  private BloomBits latest;
  private BloomBits other;
  private @Nullable FilterFile file;
  private long failedAtMillis;

  /** The position at which the drain turned from the half that is to be folded. */
  private long turnedAtSeqno = NO_FOLD;

  private Future<?> work = CompletableFuture.completedFuture(true);

  public UndatedFilter(Database database, long memoryBytes, InstantSource clock) {
    this.database = database;
    this.clock = clock;
    this.latest = new BloomBits(memoryBytes / 2);
    this.other = new BloomBits(memoryBytes / 2);
    this.keysInHalf = latest.sizeBytes() / BYTES_PER_KEY;
  }

  /** Takes up the file of a state that is at this position, and begins to read the later IDs in. */
  public void start(long seqno) {
    file = openFile(seqno);
    try {
      for (Path path : MoreFiles.listFiles(database.folder())) {
        String name = path.getFileName().toString();
        if (name.startsWith(FilterFile.NAME) && (file == null || !name.equals(FilterFile.NAME))) {
          Files.delete(path);
        }
      }
    } catch (IOException e) {
      throw EngineFailures.of(e, database.folder());
    }
    work = thread.submit(this::survey);
  }

  public long sizeBytes() {
    return 2 * keysInHalf * BYTES_PER_KEY;
  }

  /** Call it before the keys' write is published. */
  public void addAll(TableWrites keys) {
    latest.addAll(keys);
    latestKeys.addAndGet(keys.keyCount());
  }

  /** It may read one page from the disk. */
  public boolean provesAbsent(byte[] key) {
    Cover now = cover;
    long hash = KeyHash.of(key);
    return now != null
        && !now.latest.mayHold(hash)
        && (now.folding == null || !now.folding.mayHold(hash))
        && (now.file == null || !now.file.mayHold(key))
        && isCurrent(now);
  }

  /** Loads the words that {@link #provesAbsent} needs first, for the first of these hashes. */
  public long prefetch(long[] hashes, int count) {
    Cover now = cover;
    return now == null ? 0 : now.latest.prefetchHashes(hashes, count);
  }

  /** Takes the next step of a fold, if one is due. Call it between writes, every second or so. */
  public void advance(long seqno, long flushedSeqno, long freeBytes) {
    if (!work.isDone()) {
      return;
    }
    if (turnedAtSeqno == NO_FOLD && isFoldDue()) {
      BloomBits full = latest;
      latest = other;
      other = full;
      latestKeys.set(0);
      cover = cover == null ? null : new Cover(latest, full, file);
      turnedAtSeqno = seqno;
    }
    if (turnedAtSeqno != NO_FOLD
        && turnedAtSeqno <= flushedSeqno
        && Math.abs(clock.millis() - failedAtMillis) >= RETRY.toMillis()
        && freeBytes > 2 * mostFileBytes()) {
      work = thread.submit(() -> fold(flushedSeqno));
    }
  }

  /** Waits for the survey or the fold that is under way. */
  public void awaitWork() {
    EngineThreads.await(work);
  }

  @Override
  public void close() {
    thread.shutdownNow();
    thread.close();
    if (file != null) {
      file.close();
    }
    latest.close();
    other.close();
  }

  /**
   * A half is emptied only after its cover has been replaced, so this vouches for earlier reads.
   */
  @SuppressWarnings("ReferenceEquality")
  private boolean isCurrent(Cover read) {
    return cover == read;
  }

  private boolean isFoldDue() {
    return cover == null || latestKeys.get() >= keysInHalf || (file != null && file.isDamaged());
  }

  private long mostFileBytes() {
    long keys = new ColumnFiles(database, Column.UNDATED).property("estimate-num-keys");
    return keys * FilterFold.MOST_BITS_PER_KEY / Byte.SIZE;
  }

  /** Null unless it is sound, and was made from this very state. */
  private @Nullable FilterFile openFile(long seqno) {
    Path path = database.folder().resolve(FilterFile.NAME);
    if (Files.notExists(path)) {
      return null;
    }
    byte[] seed = database.live().get(Column.META, MetaKey.UNDATED_FILTER.key());
    try {
      FilterFile found = FilterFile.open(path);
      if (Arrays.equals(seed, Longs.toByteArray(found.contents().seed()))
          && found.contents().throughSeqno() <= seqno) {
        return found;
      }
      found.close();
    } catch (IOException e) {
      LOG.warn("{} will be made again: {}", path, e.toString());
    }
    return null;
  }

  private void survey() {
    try {
      if (file == null ? surveyAll() : surveyAfter(file.contents())) {
        cover = new Cover(latest, null, file);
      }
      latest.touchPages();
      other.touchPages();
    } catch (IOException | RuntimeException e) {
      noteFailure(e);
    }
  }

  private boolean surveyAll() {
    database
        .live()
        .scan(Column.UNDATED, FilterContents.ALL_KEYS, false, (key, _) -> note(key, key.length));
    return surveyGoesOn();
  }

  /** It goes by the file's parts, so that few of RocksDB's files are open at once. */
  private boolean surveyAfter(FilterContents filter) throws IOException {
    try (var tables = new NewTables(database, filter)) {
      var _ = tables.hold();
      for (int part = 0; part < filter.parts().size(); part++) {
        if (!tables.scan(filter.rangeOf(part), this::note)) {
          return false;
        }
      }
      return true;
    }
  }

  private boolean note(byte[] key, int length) {
    latest.add(KeyHash.of(key, 0, length));
    latestKeys.incrementAndGet();
    return surveyGoesOn();
  }

  /** Once false, it stays so for the rest of the survey. */
  private boolean surveyGoesOn() {
    return latestKeys.get() <= MOST_SURVEYED_HALVES * keysInHalf && !thread.isShutdown();
  }

  private void fold(long flushedSeqno) {
    try {
      FilterFile last = file;
      int keysInPart = (int) Math.min(keysInHalf, MOST_KEYS_IN_NEW_PART);
      FilterFile next = FilterFold.run(database, last, flushedSeqno, keysInPart);
      file = next;
      cover = new Cover(latest, null, next);
      VarHandle.fullFence();
      other.clear();
      turnedAtSeqno = NO_FOLD;
      if (last != null) {
        last.close();
      }
      var seed = new ByteWriter(Long.BYTES).putLong(next.contents().seed());
      database.putMeta(MetaKey.UNDATED_FILTER.key(), seed);
    } catch (IOException | InterruptedException | RuntimeException e) {
      noteFailure(e);
    }
  }

  /** The database has noted any damage to its own files. */
  private void noteFailure(Exception cause) {
    failedAtMillis = clock.millis();
    if (!thread.isShutdown()) {
      LOG.warn(
          "The filter of undated request IDs is behind, and will be tried again: {}",
          cause.toString());
    }
  }
}
