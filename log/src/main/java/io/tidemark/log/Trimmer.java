package io.tidemark.log;

import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.DiskFullException;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;

/**
 * Keeps the log within its disk budget, and keeps a few old files as spares: overwriting a file
 * changes no metadata, so its syncs do not wait for the file system's journal.
 */
final class Trimmer {
  static final String SPARE_SUFFIX = ".spare";

  private static final int MAX_SPARES = 4;

  /** Each start and each rollback closes a segment early, and each header holds all terms. */
  private static final int MAX_SHORT = 256;

  /** A read is repeated once a second. After so many failures, the sector counts as bad. */
  private static final int LOOKS = 10;

  /** So many if the archive lacks the segment, since trimming that leaves a hole for good. */
  static final int LOOKS_UNARCHIVED = 300;

  private final Disk disk;
  private final LogOptions options;
  private final SegmentChain chain;
  private final ProvisionalCut cut;
  private final HeadlessFiles headless;
  private final Queue<String> spares;
  private final TrimmedHashes hashes;

  /** For how many looks in a row a read has been failing, and no segment has answered. */
  private volatile int silentLooks;

  Trimmer(
      Disk disk,
      LogOptions options,
      LogScan recovered,
      Queue<String> spares,
      TrimmedHashes hashes) {
    this.hashes = hashes;
    this.disk = disk;
    this.options = options;
    this.chain = recovered.chain;
    this.cut = recovered.cut;
    this.headless = recovered.headless;
    this.spares = spares;
  }

  void trim(long flushed, long wantedAfter, long archived) {
    chain.requireNewest(disk);
    if (cut.isPending()) {
      return;
    }
    List<Segment> segments = chain.segments();
    repeatFailedReads(segments);
    List<Segment> closed = segments.subList(0, Math.max(0, segments.size() - 1));
    for (Segment segment : closed) {
      if (segment.end.seqno() <= flushed) {
        disk.stopGuarding(segment.fileName());
      } else {
        var _ = disk.lacks(segment.fileName()); // Looking for a guarded file puts it back.
      }
    }
    long bytes = segments.stream().mapToLong(segment -> segment.fileBytes).sum();
    // The log never takes more than it leaves free, or one stuck replica could fill every disk.
    long affordableBytes = bytes / 2 + disk.freeBytes() / 2;
    long tooMany = segments.size() - options.retentionBytes() / options.segmentBytes() - MAX_SHORT;
    long lastDamaged = 0;
    for (Segment segment : closed) {
      lastDamaged = isLost(segment, archived) ? segment.number : lastDamaged;
    }
    for (Segment oldest : closed) {
      boolean expired = bytes > options.retentionBytes() || tooMany > 0;
      boolean spare = (expired && oldest.end.seqno() <= wantedAfter) || bytes > affordableBytes;
      boolean unwanted = (spare && oldest.end.seqno() <= archived) || oldest.number <= lastDamaged;
      if (!unwanted || oldest.end.seqno() > flushed) {
        break;
      }
      hashes.shrinkToFit();
      hashes.keep(oldest);
      headless.deleteBefore(oldest.number);
      chain.trim(oldest);
      disposeOfRetired(); // On a full disk, this makes room for the next segment's hashes.
      bytes -= oldest.fileBytes;
      tooMany--;
    }
    disposeOfRetired();
  }

  boolean isOutOfReach() {
    return silentLooks == LOOKS;
  }

  /** Failures count only while the disk works otherwise. */
  private void repeatFailedReads(List<Segment> segments) {
    boolean silent = segments.stream().anyMatch(one -> one.failedRead != null) && !diskAnswers();
    silentLooks = silent ? Math.min(silentLooks + 1, LOOKS) : 0;
    if (!silent) {
      segments.forEach(this::repeatFailedRead);
    }
  }

  private void repeatFailedRead(Segment segment) {
    FailedRead read = segment.failedRead;
    if (read == null) {
      return;
    }
    if (read.succeedsOn(disk)) {
      segment.failedRead = null;
      segment.failedLooks = 0;
    } else {
      segment.failedLooks = Math.min(segment.failedLooks + 1, LOOKS_UNARCHIVED);
    }
    segment.failing = segment.failedLooks >= LOOKS;
  }

  /** Whether either end of any segment can be read. */
  private boolean diskAnswers() {
    return chain.segments().stream()
        .flatMap(
            segment ->
                Stream.of(0L, segment.fileBytes - 1)
                    .map(offset -> FailedRead.at(segment.fileName(), offset, 1)))
        .anyMatch(read -> read.succeedsOn(disk));
  }

  private static boolean isLost(Segment segment, long archived) {
    return segment.damaged
        || segment.failedLooks >= (segment.end.seqno() <= archived ? LOOKS : LOOKS_UNARCHIVED);
  }

  void disposeOfRetired() {
    if (cut.isPending()) {
      return;
    }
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
        && !segment.damaged
        && segment.failedRead == null;
  }

  private boolean tryRename(String from, String to) {
    try {
      return disk.renameIfPresent(from, to);
    } catch (DiskFullException e) {
      return false;
    }
  }
}
