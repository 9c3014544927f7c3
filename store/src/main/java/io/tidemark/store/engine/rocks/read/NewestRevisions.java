package io.tidemark.store.engine.rocks.read;

import io.tidemark.api.Limits;
import io.tidemark.store.engine.Revision;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Keeps the newest revisions up to a version, until they reach a count or fill a page. */
final class NewestRevisions {
  private final NavigableMap<Long, Revision> kept = new TreeMap<>();
  private final long upToSeqno;
  private final int limit;
  private long bytes;

  /** The newest revision that did not fit. Nothing older may follow, or the list has a gap. */
  private long droppedSeqno;

  NewestRevisions(long upToSeqno, int limit) {
    this.upToSeqno = upToSeqno;
    this.limit = limit;
  }

  void add(Revision revision) {
    long seqno = revision.version().seqno();
    if (seqno > upToSeqno || seqno <= droppedSeqno || kept.putIfAbsent(seqno, revision) != null) {
      return;
    }
    bytes += sizeOf(revision);
    while (kept.size() > limit
        || bytes - sizeOf(kept.firstEntry().getValue()) >= Limits.PAGE_BYTES) {
      Revision dropped = kept.pollFirstEntry().getValue();
      bytes -= sizeOf(dropped);
      droppedSeqno = dropped.version().seqno();
    }
  }

  /** Whether nothing written up to this sequence number could still be kept. */
  boolean isCompleteFrom(long seqno) {
    return droppedSeqno >= seqno;
  }

  List<Revision> newestFirst() {
    return List.copyOf(kept.descendingMap().values());
  }

  private static int sizeOf(Revision revision) {
    return revision.value() == null ? 0 : revision.value().length();
  }
}
