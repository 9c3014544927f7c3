package io.tidemark.log;

import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.DiskFullException;
import java.util.List;
import java.util.Queue;

/**
 * Keeps the log within its disk budget, and keeps a few old files as spares: overwriting a file
 * changes no metadata, so its syncs do not wait for the file system's journal.
 */
final class Trimmer {
  static final String SPARE_SUFFIX = ".spare";

  private static final int MAX_SPARES = 4;

  /** Each start and each rollback closes a segment early, and each header holds all terms. */
  private static final int MAX_SHORT = 256;

  private final Disk disk;
  private final LogOptions options;
  private final SegmentChain chain;
  private final Queue<String> spares;

  Trimmer(Disk disk, LogOptions options, SegmentChain chain, Queue<String> spares) {
    this.disk = disk;
    this.options = options;
    this.chain = chain;
    this.spares = spares;
  }

  void trim(long flushed, long wantedAfter, long archived) {
    List<Segment> segments = chain.segments();
    List<Segment> closed = segments.subList(0, Math.max(0, segments.size() - 1));
    long bytes = segments.stream().mapToLong(segment -> segment.fileBytes).sum();
    // The log never takes more than it leaves free, or one stuck replica could fill every disk.
    long affordableBytes = bytes / 2 + disk.freeBytes() / 2;
    long tooMany = segments.size() - options.retentionBytes() / options.segmentBytes() - MAX_SHORT;
    long lastDamaged = 0;
    for (Segment segment : closed) {
      lastDamaged = segment.damaged ? segment.number : lastDamaged;
    }
    for (Segment oldest : closed) {
      boolean expired = bytes > options.retentionBytes() || tooMany > 0;
      boolean spare = (expired && oldest.end.seqno() <= wantedAfter) || bytes > affordableBytes;
      boolean unwanted = (spare && oldest.end.seqno() <= archived) || oldest.number <= lastDamaged;
      if (!unwanted || oldest.end.seqno() > flushed) {
        break;
      }
      chain.trim(oldest);
      bytes -= oldest.fileBytes;
      tooMany--;
    }
    disposeOfRetired();
  }

  void disposeOfRetired() {
    for (Segment segment = chain.nextRetired(); segment != null; segment = chain.nextRetired()) {
      String spare = Segment.fileName(segment.number, SPARE_SUFFIX);
      boolean kept = isWorthReusing(segment) && tryRename(segment.fileName(), spare);
      if (!kept) {
        disk.delete(segment.fileName());
      }
      // One by one, so that a crash leaves no hole, and no reused file under its old name.
      disk.syncFolder();
      if (kept) {
        spares.add(spare);
      }
    }
  }

  private boolean isWorthReusing(Segment segment) {
    return spares.size() < MAX_SPARES
        && segment.fileBytes >= options.segmentBytes()
        && !segment.damaged;
  }

  private boolean tryRename(String from, String to) {
    try {
      disk.rename(from, to);
      return true;
    } catch (DiskFullException e) {
      return false;
    }
  }
}
