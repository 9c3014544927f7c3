package io.tidemark.log;

import io.tidemark.api.TxId;
import io.tidemark.log.disk.Disk;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The segments that make up the log, oldest first, and those that have left it and await disposal.
 * The writer adds at one end and the trimmer removes at the other; the lock is never held for I/O.
 */
final class SegmentChain {
  private volatile List<Segment> segments = List.of();
  private volatile TxId damagedThrough = TxId.ZERO;
  private final Queue<Segment> retired = new ArrayDeque<>();

  /** Entries after this can be read. Those that recovery found damaged count as trimmed. */
  TxId base() {
    List<Segment> now = segments;
    TxId start = now.isEmpty() ? TxId.ZERO : now.getFirst().start.id();
    return damagedThrough.seqno() > start.seqno() ? damagedThrough : start;
  }

  void noteDamageThrough(TxId id) {
    damagedThrough = id;
  }

  List<Segment> segments() {
    return segments;
  }

  /** Older segments can be trimmed if they go missing. The log cannot go on without this one. */
  void requireNewest(Disk disk) {
    List<Segment> now = segments;
    if (!now.isEmpty()) {
      now.getLast().requirePresent(disk);
    }
  }

  /** Adds a segment, which overrides all that earlier ones hold after its start. */
  synchronized void add(Segment next) {
    var kept = new ArrayList<>(segments);
    var overridden = new ArrayList<Segment>();
    while (!kept.isEmpty() && (next.reset || kept.getLast().start.seqno() >= next.start.seqno())) {
      overridden.addFirst(kept.removeLast());
    }
    if (!kept.isEmpty()) {
      kept.getLast().end = next.start;
    }
    kept.add(next);
    segments = List.copyOf(kept);
    overridden.forEach(this::retire);
  }

  /** Removes {@code oldest}, unless a truncation has meanwhile removed it. */
  synchronized void trim(Segment oldest) {
    if (segments.size() > 1 && segments.getFirst().equals(oldest)) {
      segments = List.copyOf(segments.subList(1, segments.size()));
      retire(oldest);
    }
  }

  /** Removes all segments after {@code last}, the newest first. */
  synchronized void dropAfter(Segment last) {
    int kept = segments.indexOf(last) + 1;
    segments.subList(kept, segments.size()).reversed().forEach(this::retire);
    segments = List.copyOf(segments.subList(0, kept));
  }

  /**
   * The next segment to dispose of. Keeping to this order means that no segment outlives the one
   * that overrode it.
   */
  synchronized @Nullable Segment nextRetired() {
    return retired.poll();
  }

  private void retire(Segment segment) {
    segment.retired = true;
    retired.add(segment);
  }
}
