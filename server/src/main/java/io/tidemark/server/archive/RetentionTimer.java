package io.tidemark.server.archive;

import io.tidemark.log.FileEnvelope;
import io.tidemark.log.disk.Disk;
import io.tidemark.log.meta.MetaFile;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Times the retention by how long this node has run since it first saw each copy of the state, or
 * the end of an earlier part. No wall clock can make that seem longer than it is. The times outlast
 * a restart, and begin again if their file is lost. One thread at a time.
 */
public final class RetentionTimer {
  private static final FileEnvelope FORMAT = new FileEnvelope("TMAG", 1, "ages of the copies");

  /** The archive's part, and in it the milliseconds since each copy, by its sequence number. */
  private record Ages(long part, NavigableMap<Long, Long> millis) {
    static Ages decode(ByteBuffer in) {
      var ages = new Ages(in.getLong(), new TreeMap<>());
      while (in.hasRemaining()) {
        ages.millis.put(in.getLong(), in.getLong());
      }
      return ages;
    }

    ByteBuffer encode() {
      var out = ByteBuffer.allocate((1 + 2 * millis.size()) * Long.BYTES).putLong(part);
      millis.forEach((seqno, age) -> out.putLong(seqno).putLong(age));
      return out.flip();
    }
  }

  private final Duration retention;
  private final LongSupplier nanoClock;
  private final MetaFile<Ages> file;
  private final Ages ages;
  private final Disk notes;

  /** The timers of the parts that this one has succeeded, by their numbers. */
  private final Map<Long, RetentionTimer> succeeded = new TreeMap<>();

  private long countedNanos;

  RetentionTimer(Duration retention, long part, Disk notes, LongSupplier nanoClock) {
    this(retention, part, notes, "ages", nanoClock);
  }

  private RetentionTimer(
      Duration retention, long part, Disk notes, String fileName, LongSupplier nanoClock) {
    this.retention = retention;
    this.notes = notes;
    this.nanoClock = nanoClock;
    file = new MetaFile<>(notes, fileName, FORMAT, Ages::encode, Ages::decode);
    ages = new Ages(part, new TreeMap<>());
    file.read()
        .ifSound()
        .filter(stored -> stored.part == part)
        .ifPresent(stored -> ages.millis.putAll(stored.millis));
    countedNanos = nanoClock.getAsLong();
  }

  Duration retention() {
    return retention;
  }

  /** Notes that the part has reached this sequence number, and saves the time that has run. */
  void see(long seqno) {
    count();
    ages.millis.putIfAbsent(seqno, 0L);
    save();
    for (RetentionTimer other : succeeded.values()) {
      other.count();
      other.save();
    }
  }

  /** The timer of an earlier part, whose objects may have arrived at any time. */
  RetentionTimer ofSucceeded(long part) {
    return succeeded.computeIfAbsent(
        part, _ -> new RetentionTimer(retention, part, notes, "ages-" + part, nanoClock));
  }

  /** Drops the timers of all earlier parts but these. */
  void keepSucceeded(List<Long> parts) {
    for (long part : List.copyOf(succeeded.keySet())) {
      if (!parts.contains(part)) {
        ofSucceeded(part).file.delete();
        succeeded.remove(part);
      }
    }
  }

  private void count() {
    long passed = uncountedMillis();
    countedNanos += TimeUnit.MILLISECONDS.toNanos(passed);
    ages.millis.replaceAll((_, age) -> age + passed);
  }

  private void save() {
    ages.millis.headMap(expiredThrough()).clear();
    file.tryUpdate(new Ages(ages.part, new TreeMap<>(ages.millis)));
  }

  /** The log through this sequence number is surely older than the retention. */
  long expiredThrough() {
    long least = retention.toMillis() - uncountedMillis();
    return ages.millis.entrySet().stream()
        .filter(copy -> copy.getValue() >= least)
        .mapToLong(Map.Entry::getKey)
        .max()
        .orElse(0);
  }

  private long uncountedMillis() {
    return TimeUnit.NANOSECONDS.toMillis(nanoClock.getAsLong() - countedNanos);
  }
}
