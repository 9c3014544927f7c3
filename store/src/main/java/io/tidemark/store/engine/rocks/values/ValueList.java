package io.tidemark.store.engine.rocks.values;

import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.rocks.db.AtomicWrites;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.MetaKey;
import io.tidemark.store.engine.rocks.db.RecordSource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The files of values as of one write to RocksDB. Never changed.
 *
 * @param beganAfter no version up to this sequence number lies in any of them
 * @param movedAt the state's position when values last moved
 * @param lastNumber the greatest that a listed file has ever had
 */
public record ValueList(
    long beganAfter, long movedAt, long lastNumber, SortedMap<Long, ValueFile> files) {

  public static ValueList read(RecordSource source) {
    SortedMap<Long, ValueFile> files = new TreeMap<>();
    List<ByteReader> heads = new ArrayList<>();
    source.scanMeta(MetaKey.VALUE_LIST, (_, stored) -> heads.add(new ByteReader(stored)));
    if (heads.isEmpty()) {
      return new ValueList(Long.MAX_VALUE, 0, 0, files);
    }
    ByteReader in = heads.getFirst();
    var list = new ValueList(in.getNumber(), in.getNumber(), in.getNumber(), files);
    source.scanMeta(
        MetaKey.VALUE_FILE,
        (_, stored) -> {
          var file = ValueFile.decode(stored, list.movedAt);
          files.put(file.number(), file);
        });
    return list;
  }

  /** No value that has moved at or after a position, and may still be in use, is older. */
  public long oldestMovedSince(long positionSeqno) {
    return files.values().stream()
        .map(ValueFile::origin)
        .filter(origin -> origin.movedAt() >= positionSeqno)
        .mapToLong(ValueFile.Origin::oldestSeqno)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** The name of each file, with the checksum that it was written with. */
  public Map<String, OptionalInt> checksums() {
    Map<String, OptionalInt> sums = new TreeMap<>();
    files.values().forEach(file -> sums.put(file.name(), OptionalInt.of(file.checksum())));
    return sums;
  }

  public long bytes() {
    return files.values().stream().mapToLong(ValueFile::bytes).sum();
  }

  public long deadBytes() {
    return files.values().stream().mapToLong(ValueFile::deadBytes).sum();
  }

  /** The list after a flush of the writes that follow a sequence number, which it gathers. */
  ValueList flushed(long afterSeqno, Collection<ValueFile> changed, AtomicWrites writes) {
    return changed.isEmpty()
        ? this
        : with(Math.min(beganAfter, afterSeqno), movedAt, changed, List.of(), writes);
  }

  /** The list with files that are new or have changed, and without others, which it gathers. */
  ValueList with(
      long newBeganAfter,
      long newMovedAt,
      Collection<ValueFile> changed,
      Collection<Long> dropped,
      AtomicWrites writes) {
    SortedMap<Long, ValueFile> next = new TreeMap<>(files);
    if (newMovedAt != movedAt) {
      // A record of release 0.5.0 takes its origin from the head, so it needs its own from now on.
      var inherited = new ValueFile.Origin(movedAt, 0);
      files.values().stream()
          .filter(file -> file.origin().equals(inherited))
          .filter(file -> !dropped.contains(file.number()))
          .filter(file -> changed.stream().noneMatch(other -> other.number() == file.number()))
          .forEach(file -> file.put(writes));
    }
    long last = lastNumber;
    for (ValueFile file : changed) {
      next.put(file.number(), file);
      file.put(writes);
      last = Math.max(last, file.number());
    }
    for (long number : dropped) {
      next.remove(number);
      writes.delete(Column.META, MetaKey.VALUE_FILE.key(number));
    }
    var head = new ByteWriter(32).putNumber(newBeganAfter).putNumber(newMovedAt).putNumber(last);
    writes.put(Column.META, MetaKey.VALUE_LIST.key(), head);
    return new ValueList(newBeganAfter, newMovedAt, last, Collections.unmodifiableSortedMap(next));
  }
}
