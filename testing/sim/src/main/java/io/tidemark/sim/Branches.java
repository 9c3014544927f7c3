package io.tidemark.sim;

import static java.util.Objects.requireNonNull;

import io.tidemark.api.TxId;
import io.tidemark.api.history.Head;
import io.tidemark.log.Log;
import io.tidemark.log.LogEntry;
import io.tidemark.log.LogPosition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Every entry that any log has held, as a tree. Unlike in {@link History}, several branches may be
 * committed, and may use the same IDs. It shares no code with the judgement of heads that it
 * checks.
 */
final class Branches {
  /** The end of one entry. The log's running hash tells it from another with the same ID. */
  record Point(TxId id, long hash) {
    static Point of(Head head) {
      return new Point(head.id(), head.logHash());
    }

    static Point of(LogPosition position) {
      return new Point(position.id(), position.hash());
    }
  }

  private final Map<Point, Point> parents = new HashMap<>();
  private final Set<Point> committed = new HashSet<>(Set.of(Point.of(LogPosition.ORIGIN)));
  private final Map<Point, LogEntry> entries = new HashMap<>();
  private final List<Point> tips = new ArrayList<>();

  /** Takes note of a node's new entries, and returns the end of its log. */
  Point lastOn(Node node) {
    Log log = node.storage().log();
    Point last = at(log, log.last().seqno());
    if (!parents.containsKey(last)) {
      for (LogEntry entry : log.entriesAfter(log.memoryBase(), Integer.MAX_VALUE)) {
        add(at(log, entry.lastSeqno()), at(log, entry.firstSeqno() - 1));
        entries.put(at(log, entry.lastSeqno()), entry);
      }
    }
    return last;
  }

  Point committedOn(Node node) {
    return ancestorAt(lastOn(node), node.storage().log().released());
  }

  void add(Point point, Point parent) {
    parents.put(point, parent);
  }

  /** Takes note of a watermark, and returns the entries that no node had committed before. */
  List<Point> commit(Point watermark) {
    var fresh = new ArrayList<Point>();
    for (Point point = watermark; committed.add(point); point = parentOf(point)) {
      fresh.add(point);
    }
    if (!fresh.isEmpty()) {
      tips.removeIf(tip -> includes(watermark, tip));
      tips.add(watermark);
    }
    return fresh;
  }

  /** Whether something was committed under this ID that the newest commit lacks. */
  boolean isLost(TxId id) {
    return committed.stream()
        .anyMatch(point -> point.id().equals(id) && !includes(newest(), point));
  }

  /** The entries that lead to a head, but for a restore's mark. Empty unless it was committed. */
  Optional<List<LogEntry>> committedThrough(Head head) {
    if (!committed.contains(Point.of(head))) {
      return Optional.empty();
    }
    var path = new ArrayList<LogEntry>();
    for (Point point = Point.of(head); point.id().seqno() > 0; point = parentOf(point)) {
      Optional.ofNullable(entries.get(point)).ifPresent(path::add);
    }
    return Optional.of(path.reversed());
  }

  boolean hasForked() {
    return tips.size() > 1;
  }

  /** The commit that was made last. */
  Point newest() {
    return tips.getLast();
  }

  /** Counts only the branch of the newest commit from now on, as an operator has chosen that. */
  void giveUpOthers() {
    tips.retainAll(List.of(newest()));
  }

  /** Whether {@code other} is {@code end}, or comes before it on its branch. */
  boolean includes(Point end, Point other) {
    return ancestorAt(end, other.id().seqno()).equals(other);
  }

  boolean conflict(Point a, Point b) {
    return !includes(a, b) && !includes(b, a);
  }

  Point ancestorAt(Point end, long seqno) {
    Point point = end;
    while (point.id().seqno() > seqno) {
      point = parentOf(point);
    }
    return point;
  }

  private Point parentOf(Point point) {
    return requireNonNull(parents.get(point), () -> point + " was in no log");
  }

  private static Point at(Log log, long seqno) {
    return Point.of(log.positionAt(seqno).orElseThrow());
  }
}
