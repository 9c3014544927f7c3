package io.tidemark.store.engine.rocks.values;

import io.tidemark.api.Check;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.rocks.buffer.BufferedRow;
import io.tidemark.store.engine.rocks.buffer.StoredValue;
import io.tidemark.store.engine.rocks.db.AtomicWrites;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.Tuning;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What one try of a flush does to the files of values. It takes the rows of the large layout, each
 * on its newest state, and leaves them there. Nothing counts until the list is adopted.
 */
public final class NewValues implements AutoCloseable {
  /** With its version before it, RocksDB would store a value of this length apart itself. */
  private static final int LEAST_BYTES = Tuning.SEPARATED_BYTES - 20;

  private final ValueFiles files;
  private final ValueList before;
  private final ValueWriter writer;
  private final Function<byte[], @Nullable ValuePlace> cached;
  private final long afterSeqno;
  private final long lastSeqno;
  private final boolean hasPriors;
  private final Map<Long, ValueFile> changed = new TreeMap<>();
  private final ByteWriter value = new ByteWriter(4096);
  private final ByteWriter packed = new ByteWriter(4096);
  private @Nullable ValuePlace lastPlace;
  private long historyBytes;

  /**
   * Begins a flush of the writes after one sequence number and through another.
   *
   * @param cached where a key's value lay when a cache took it
   * @param hasPriors false if the history is in files already, and the rows may lack their priors
   */
  public NewValues(
      ValueFiles files,
      Function<byte[], @Nullable ValuePlace> cached,
      long afterSeqno,
      long lastSeqno,
      boolean hasPriors) {
    this.files = files;
    this.before = files.list();
    this.writer = files.newWriter();
    this.cached = cached;
    this.afterSeqno = afterSeqno;
    this.lastSeqno = lastSeqno;
    this.hasPriors = hasPriors;
  }

  /** Appends what RocksDB is to store for a row that is no delete, as a {@link StoredValue}. */
  public void store(BufferedRow row, ByteWriter stored) {
    lastPlace = null;
    if (row.valueLength() < LEAST_BYTES) {
      row.appendStored(stored);
      return;
    }
    byte[] key = row.copyKey();
    value.truncate(0);
    row.appendValue(value);
    ByteWriter frame = Frames.make(key, row.seqno(), value, packed);
    var like = new ValuePlace(row.term(), row.seqno(), 0, 0, frame.size(), row.valueLength());
    lastPlace = writer.append(key, frame.array(), like);
    lastPlace.appendStored(stored);
  }

  /** The place of the row that was stored last, if it has one. */
  public @Nullable ValuePlace lastPlace() {
    return lastPlace;
  }

  /**
   * Counts the stored value that a row replaces as dead. Returns the stand-in that its undo record
   * is to have in place of the row's own prior, if any. Call it before the cache takes the row.
   */
  public @Nullable Versioned replace(BufferedRow row) {
    if (before.files().isEmpty()) {
      return null;
    }
    if (!hasPriors) {
      count(row, inRocksDb(row.copyKey()), false);
      return null;
    }
    long seqno = row.oldestSeqno();
    if (seqno > afterSeqno || seqno <= before.beganAfter()) {
      return null;
    }
    row.toOldest();
    ValuePlace noted = ValuePlace.isStandIn(row.term()) ? ValuePlace.of(row.copyState()) : null;
    boolean lacksBytes = noted != null;
    boolean isLarge = row.valueLength() >= LEAST_BYTES;
    while (!row.isNewest()) {
      row.toNewer();
    }
    if (!lacksBytes && !isLarge) {
      return null;
    }
    ValuePlace place = placeOf(row.copyKey(), seqno, noted);
    if (place != null
        && place.seqno() == seqno
        && (lacksBytes || files.acceptsHistory(place.file()))) {
      count(row, place, true);
      return place.standIn();
    }
    Check.that(!lacksBytes, "a prior that was left in its row is still there", seqno, afterSeqno);
    count(row, place, false);
    return null;
  }

  /** The values that the undo records point to, before compression. */
  public long historyBytes() {
    return historyBytes;
  }

  /** Makes the new files durable, and gathers the list that has them. */
  public ValueList finish(AtomicWrites writes) {
    writer.finish().forEach(file -> changed.put(file.number(), file));
    return before.flushed(afterSeqno, changed.values(), writes);
  }

  /** Says that the gathered write is going to be made. */
  public void keep() {
    writer.keep();
  }

  @Override
  public void close() {
    writer.close();
  }

  private @Nullable ValuePlace placeOf(byte[] key, long seqno, @Nullable ValuePlace noted) {
    ValuePlace known = noted == null ? cached.apply(key) : noted;
    return known != null && known.seqno() == seqno && files.acceptsHistory(known.file())
        ? known
        : inRocksDb(key);
  }

  private @Nullable ValuePlace inRocksDb(byte[] key) {
    return ValuePlace.ofStored(files.database().live().get(Column.LARGE, key));
  }

  private void count(BufferedRow row, @Nullable ValuePlace dead, boolean isInHistory) {
    if (dead != null) {
      ValueFile file = changed.getOrDefault(dead.file(), before.files().get(dead.file()));
      Objects.requireNonNull(file, "a row points into a listed file");
      changed.put(
          dead.file(), file.with(dead.frameBytes(), row.keyLength(), isInHistory ? lastSeqno : 0));
      historyBytes += isInHistory ? dead.valueBytes() : 0;
    }
  }
}
