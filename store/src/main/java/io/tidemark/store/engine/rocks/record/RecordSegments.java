package io.tidemark.store.engine.rocks.record;

import com.google.common.collect.ImmutableList;
import com.google.common.primitives.Longs;
import io.tidemark.store.data.Stamp;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.MetaKey;
import io.tidemark.store.engine.rocks.db.RecordReader;
import io.tidemark.store.engine.rocks.db.RecordSource;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The list of segments, and reads of {@link Column#RECORD} by stored key.
 *
 * <p>A flush adds to the list before it is published, and a segment leaves the list only when no
 * reader needs its rows. So the list that a reader sees covers its snapshot, whichever that is.
 */
public final class RecordSegments {
  /** A flush joins the last segment while that is smaller, so that tiny files get merged. */
  private static final long MOST_SHARED_BYTES = 32 << 20;

  private final long sharedBytes;
  private volatile List<RecordSegment> oldestFirst;

  public RecordSegments(RecordReader stored, long bufferBytes) {
    this(listed(stored), bufferBytes);
  }

  private RecordSegments(List<RecordSegment> found, long bufferBytes) {
    this.oldestFirst = List.copyOf(found);
    this.sharedBytes = Math.min(MOST_SHARED_BYTES, bufferBytes / 8);
  }

  /** For reading. If the list is damaged, any segment is taken to hold rows of any time. */
  public static RecordSegments salvaged(RecordReader stored) {
    try {
      return new RecordSegments(stored, 0);
    } catch (EngineException _) {
      return new RecordSegments(sought(stored), 0);
    }
  }

  private static List<RecordSegment> listed(RecordReader stored) {
    List<RecordSegment> found = new ArrayList<>();
    stored.scanMeta(MetaKey.SEGMENT, (key, value) -> found.add(RecordSegment.decode(key, value)));
    return found;
  }

  private static List<RecordSegment> sought(RecordReader stored) {
    List<RecordSegment> found = new ArrayList<>();
    for (int known = -1; known < found.size(); ) {
      known = found.size();
      stored.scan(
          Column.RECORD,
          Longs.toByteArray(found.isEmpty() ? 0 : found.getLast().number() + 1),
          Longs.toByteArray(Long.MAX_VALUE),
          false,
          (key, _) -> {
            found.add(new RecordSegment(Longs.fromByteArray(key), 0, 0, Stamp.UNSEQUENCED - 1, 0));
            return false;
          });
    }
    return found;
  }

  /** The segment that the next flush adds to. Segments are never merged across periods. */
  public RecordSegment next(long flushNumber, long period) {
    List<RecordSegment> all = oldestFirst;
    boolean joins =
        !all.isEmpty() && all.getLast().period() == period && all.getLast().bytes() < sharedBytes;
    return joins ? all.getLast() : RecordSegment.empty(flushNumber, period);
  }

  /** Takes a segment that a flush has begun or added to. */
  public synchronized void flushed(RecordSegment segment) {
    List<RecordSegment> before = oldestFirst;
    boolean known = !before.isEmpty() && before.getLast().number() == segment.number();
    oldestFirst =
        ImmutableList.<RecordSegment>builder()
            .addAll(known ? before.subList(0, before.size() - 1) : before)
            .add(segment)
            .build();
  }

  public byte @Nullable [] get(RecordReader snapshot, byte[] key) {
    long seqno = Stamp.seqno(key, key.length);
    for (RecordSegment segment : oldestFirst.reversed()) {
      if (segment.leastSeqno() <= seqno && seqno <= segment.greatestSeqno()) {
        byte[] value = snapshot.get(Column.RECORD, segment.place(key));
        if (value != null) {
          return value;
        }
      }
    }
    return null;
  }

  /** The rows of all segments in a snapshot, as if they were one column. */
  public RecordSource in(RecordReader snapshot) {
    return (_, range, cache, visitor) ->
        new SegmentMerge(snapshot, range, cache, visitor).run(oldestFirst);
  }

  /** The same for the segments that hold rows from a span of sequence numbers. */
  public RecordSource in(RecordSource snapshot, long after, long through) {
    List<RecordSegment> touched =
        oldestFirst.stream()
            .filter(one -> one.greatestSeqno() > after && one.leastSeqno() <= through)
            .toList();
    return (_, range, cache, visitor) ->
        new SegmentMerge(snapshot, range, cache, visitor).run(touched);
  }

  /**
   * Takes the oldest segments off the list, as far as they hold nothing after a sequence number.
   * One of the open period stays, because a flush may be adding to it.
   */
  synchronized List<RecordSegment> removeThrough(long seqno, long openPeriod) {
    List<RecordSegment> all = oldestFirst;
    int count = 0;
    while (count < all.size()
        && all.get(count).greatestSeqno() <= seqno
        && all.get(count).period() < openPeriod) {
      count++;
    }
    oldestFirst = List.copyOf(all.subList(count, all.size()));
    return all.subList(0, count);
  }
}
