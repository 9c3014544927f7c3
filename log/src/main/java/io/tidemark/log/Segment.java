package io.tidemark.log;

import io.tidemark.log.disk.Disk;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * One file of the log: a header that says where it starts, then records. Records are only ever
 * added. A segment ends where the next one starts, even if its file holds more, which is how the
 * log is truncated without overwriting anything.
 */
final class Segment {
  static final String SUFFIX = ".seg";

  private static final FileEnvelope HEADER = new FileEnvelope("TMLG", 2, 3, "log segment");
  private static final int INDEX_STEP_BYTES = 64 << 10;

  final long number;

  /** Random, and repeated in each record, so that a reused file's old records are not ours. */
  final long salt;

  /** Whether all earlier segments are void. */
  final boolean reset;

  final LogPosition start;

  /** From the sequence number before a record to its offset. Sparse; readers fill it in too. */
  private final ConcurrentSkipListMap<Long, Integer> index = new ConcurrentSkipListMap<>();

  /** The end of the durable entries that belong to the log. */
  volatile LogPosition end;

  volatile long fileBytes;
  volatile boolean damaged;

  /** The latest read of it that the disk refused or answered wrongly, until that succeeds. */
  volatile @Nullable FailedRead failedRead;

  /** Whether that has gone on for long enough to suspect a bad sector. */
  volatile boolean failing;

  /** How often in a row the trimmer has repeated that read in vain. */
  int failedLooks;

  /** Set before the file is deleted or reused, so that readers do not take that for damage. */
  volatile boolean retired;

  Segment(long number, long salt, boolean reset, LogPosition start) {
    this.number = number;
    this.salt = salt;
    this.reset = reset;
    this.start = start;
    this.end = start;
    index.put(start.seqno(), header().remaining());
  }

  /**
   * Reads a segment's header; empty if it is damaged.
   *
   * @throws io.tidemark.log.disk.UnreadableException if the disk refuses
   */
  static Optional<Segment> open(Disk disk, long number) {
    try (Disk.File file = disk.open(fileName(number, SUFFIX))) {
      Optional<Segment> segment =
          HEADER
              .readWhole(file)
              .map(
                  in ->
                      new Segment(
                          in.getLong(), in.getLong(), in.get() != 0, LogPosition.decode(in)))
              .filter(found -> found.number == number);
      segment.ifPresent(found -> found.fileBytes = file.size());
      return segment;
    }
  }

  static String fileName(long number, String suffix) {
    String digits = Long.toString(number);
    return "0".repeat(Math.max(0, 12 - digits.length())) + digits + suffix;
  }

  String fileName() {
    return fileName(number, SUFFIX);
  }

  /** Throws {@link DamagedLogException} if its file has been deleted, other than by the log. */
  void requirePresent(Disk disk) {
    if (disk.lacks(fileName()) && !retired) {
      throw missing();
    }
  }

  DamagedLogException missing() {
    return new DamagedLogException("log segment %s is missing".formatted(fileName()));
  }

  ByteBuffer header() {
    byte[] position = start.encode();
    var body = ByteBuffer.allocate(2 * Long.BYTES + 1 + position.length);
    body.putLong(number).putLong(salt).put((byte) (reset ? 1 : 0)).put(position);
    return HEADER.wrap(body.flip());
  }

  /** The nearest known record boundary at or before {@code seqno}, and its offset. */
  Map.Entry<Long, Integer> boundaryAtOrBefore(long seqno) {
    return index.floorEntry(seqno);
  }

  /** Notes that the record after {@code seqno} is at {@code offset}. */
  void noteBoundary(long seqno, int offset) {
    if (offset - index.lastEntry().getValue() >= INDEX_STEP_BYTES) {
      index.put(seqno, offset);
    }
  }

  /** Likewise, however near the last one is, so that no read has to pass the damage before it. */
  void noteBoundaryAfterDamage(long seqno, int offset) {
    index.put(seqno, offset);
  }

  /** Notes a record that is not intact: as this read failed, or else by its checksum. */
  void noteBadRecord(@Nullable FailedRead read) {
    if (read == null) {
      damaged = true;
    } else {
      failedRead = read;
    }
  }
}
