package io.tidemark.store.engine.rocks.values;

import com.google.common.collect.Lists;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.rocks.db.AtomicWrites;
import io.tidemark.store.engine.rocks.db.Column;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Empties some waning files. Any thread copies their live values, and the flushing thread then
 * points the rows to the copies. RocksDB is asked about every key of a file, so no wrong count of
 * dead bytes can lose a value.
 */
public final class ValueMove implements AutoCloseable {
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Copy(byte[] key, ValuePlace from, ValuePlace to) {}

  private static final int KEYS_AT_ONCE = 256;

  private final ValueFiles files;
  private final ValueWriter writer;
  private final List<Long> emptied = new ArrayList<>();
  private final List<Copy> copies = new ArrayList<>();
  private List<ValueFile> written = List.of();
  private long bytes;

  public ValueMove(ValueFiles files) {
    this.files = files;
    this.writer = files.newWriter();
  }

  /** Whether it has as much as one move should. */
  public boolean isFull() {
    return bytes >= ValueWriter.FULL_BYTES;
  }

  public boolean isEmpty() {
    return emptied.isEmpty();
  }

  /** Copies the values of a file to which rows point. */
  public void empty(ValueFile file) {
    List<byte[]> keys = files.read(file.number(), (in, path) -> Frames.readKeys(in, path, file));
    for (List<byte[]> some : Lists.partition(keys, KEYS_AT_ONCE)) {
      Iterator<byte @Nullable []> rows = rowsOf(some);
      for (byte[] key : some) {
        ValuePlace place = ValuePlace.ofStored(rows.next());
        if (place != null && place.file() == file.number()) {
          copies.add(new Copy(key, place, writer.append(key, files.readFrame(key, place), place)));
          // Values may shrink to nearly nothing, and the copies' heap must stay bounded.
          bytes += Math.max(place.frameBytes(), 512) + 4L * key.length;
        }
      }
    }
    emptied.add(file.number());
  }

  /** Makes the copies durable. */
  public void finish() {
    written = writer.finish();
  }

  /**
   * Flushing thread, between two flushes: gathers the rows that have not changed meanwhile, and the
   * list. An emptied file stays on that if the history has come to need it again.
   *
   * @param forgottenThrough no undo run that ends by this sequence number is read any more
   */
  public ValueList gather(long positionSeqno, long forgottenThrough, AtomicWrites writes) {
    ValueList before = files.list();
    Map<Long, ValueFile> changed = new TreeMap<>();
    long oldestSeqno = copies.stream().mapToLong(copy -> copy.to.seqno()).min().orElse(0);
    var origin = new ValueFile.Origin(positionSeqno, oldestSeqno);
    written.forEach(file -> changed.put(file.number(), file.writtenBy(origin)));
    var stored = new ByteWriter(ValuePlace.MOST_BYTES);
    for (List<Copy> some : Lists.partition(copies, KEYS_AT_ONCE)) {
      Iterator<byte @Nullable []> rows = rowsOf(Lists.transform(some, Copy::key));
      for (Copy copy : some) {
        if (copy.from.equals(ValuePlace.ofStored(rows.next()))) {
          stored.truncate(0);
          copy.to.appendStored(stored);
          writes.put(Column.LARGE, copy.key, stored);
        } else {
          changed.computeIfPresent(
              copy.to.file(), (_, in) -> in.with(copy.to.frameBytes(), copy.key.length, 0));
        }
      }
    }
    List<Long> dropped = new ArrayList<>();
    for (long number : emptied) {
      ValueFile file = Objects.requireNonNull(before.files().get(number));
      if (file.neededThrough() <= forgottenThrough) {
        dropped.add(number);
      } else {
        changed.put(number, file.with(file.liveFrameBytes(), 0, 0));
      }
    }
    long movedAt = copies.isEmpty() ? before.movedAt() : positionSeqno;
    return before.with(before.beganAfter(), movedAt, changed.values(), dropped, writes);
  }

  /** Says that the gathered write has been made. Until then, closing deletes the copies. */
  public void keep() {
    writer.keep();
  }

  @Override
  public void close() {
    writer.close();
  }

  private Iterator<byte @Nullable []> rowsOf(List<byte[]> keys) {
    return files.database().live().getAll(Column.LARGE, keys).iterator();
  }
}
