package io.tidemark.store.engine.rocks.record;

import com.google.common.collect.ImmutableList;
import com.google.common.primitives.Longs;
import io.tidemark.store.data.Stamp;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.StateSection;
import io.tidemark.store.engine.rocks.db.AtomicWrites;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.MetaKey;
import io.tidemark.store.engine.rocks.db.RecordReader;
import io.tidemark.store.engine.rocks.db.RecordSource;
import io.tidemark.store.engine.rocks.owner.OwnerFilters;
import io.tidemark.store.engine.rocks.owner.OwnerRange;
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
  private final OwnerFilters filters;
  private volatile SegmentList segments;

  public RecordSegments(RecordReader stored, long lastFlush, long bufferBytes) {
    this(listed(stored), OwnerFilters.open(stored, lastFlush), bufferBytes);
  }

  private RecordSegments(List<RecordSegment> found, OwnerFilters filters, long bufferBytes) {
    this.segments = new SegmentList(found);
    this.filters = filters;
    this.sharedBytes = Math.min(MOST_SHARED_BYTES, bufferBytes / 8);
  }

  /** For reading. If the list is damaged, any segment is taken to hold rows of any time. */
  public static RecordSegments salvaged(RecordReader stored) {
    try {
      return new RecordSegments(listed(stored), OwnerFilters.unused(stored), 0);
    } catch (EngineException _) {
      return new RecordSegments(sought(stored), OwnerFilters.unused(stored), 0);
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

  /** Chooses the segment that a flush adds to. Segments are never merged across periods. */
  public SegmentTally next(long flushNumber, long period) {
    List<RecordSegment> all = segments.all();
    boolean joins =
        !all.isEmpty() && all.getLast().period() == period && all.getLast().bytes() < sharedBytes;
    RecordSegment segment = joins ? all.getLast() : RecordSegment.empty(flushNumber, period);
    return new SegmentTally(flushNumber, segment, filters);
  }

  /** Takes a segment that a flush has begun or added to. */
  public synchronized void flushed(RecordSegment segment) {
    List<RecordSegment> before = segments.all();
    boolean known = !before.isEmpty() && before.getLast().number() == segment.number();
    segments =
        new SegmentList(
            ImmutableList.<RecordSegment>builder()
                .addAll(known ? before.subList(0, before.size() - 1) : before)
                .add(segment)
                .build());
  }

  public byte @Nullable [] get(RecordReader snapshot, byte[] key) {
    long seqno = Stamp.seqno(key, key.length);
    for (RecordSegment segment : touching(seqno, seqno).reversed()) {
      byte[] value = snapshot.get(Column.RECORD, segment.place(key));
      if (value != null) {
        return value;
      }
    }
    return null;
  }

  /** Whether a range lies within one owner's rows, and has none after a sequence number. */
  public static boolean endsBy(ScanRange range, long seqno) {
    OwnerRange owner = OwnerRange.startOf(range);
    return owner != null && owner.covers(range) && owner.greatestSeqno() <= seqno;
  }

  /**
   * The rows of a snapshot's segments, as if they were one column. It leaves out the segments that
   * hold nothing after one sequence number and up to another.
   */
  public RecordSource in(RecordSource snapshot, long after, long through) {
    return (_, range, cache, visitor) -> {
      if (after >= through || range.isEmpty()) {
        return;
      }
      ScanRange rest = range;
      OwnerRange owner = OwnerRange.startOf(range);
      if (owner != null) {
        var walk = new OwnerWalk(segments, filters, owner, after + 1, through);
        if (!new SegmentMerge(snapshot, owner.range(), cache, visitor).runWithinOwner(walk)) {
          return;
        }
        rest = range.between(owner.range().end(), range.end());
      }
      if (!rest.isEmpty()) {
        new SegmentMerge(snapshot, rest, cache, visitor).run(touching(after + 1, through));
      }
    };
  }

  /** About how much the section's keys take in the segments that it touches. */
  public long storedBytes(RecordReader stored, StateSection section) {
    return stored.tableBytes(
        Column.RECORD,
        touching(section.after() + 1, section.through()).stream()
            .map(one -> ScanRange.forward(one.place(section.from()), one.place(section.to())))
            .toList());
  }

  /** The segments whose spans meet a span of sequence numbers, ends included. */
  private List<RecordSegment> touching(long least, long greatest) {
    SegmentList list = segments;
    int from = list.firstReaching(least);
    return list.all().subList(from, Math.max(from, list.firstAfter(greatest))).stream()
        .filter(one -> one.greatestSeqno() >= least && one.leastSeqno() <= greatest)
        .toList();
  }

  /** Gathers deletes of all that describes segments which have left the list. */
  void forget(List<RecordSegment> retired, AtomicWrites writes) {
    retired.forEach(one -> writes.delete(Column.META, MetaKey.SEGMENT.key(one.number())));
    filters.deleteBefore(retired.getLast().number() + 1, writes);
  }

  /**
   * Takes the oldest segments off the list, as far as they hold nothing after a sequence number.
   * One of the open period stays, because a flush may be adding to it.
   */
  synchronized List<RecordSegment> removeThrough(long seqno, long openPeriod) {
    List<RecordSegment> all = segments.all();
    int count = 0;
    while (count < all.size()
        && all.get(count).greatestSeqno() <= seqno
        && all.get(count).period() < openPeriod) {
      count++;
    }
    segments = new SegmentList(all.subList(count, all.size()));
    return all.subList(0, count);
  }
}
