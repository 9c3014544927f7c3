package io.tidemark.log;

import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.UnreadableException;
import java.nio.ByteBuffer;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Walks a segment's records in order. The only parser of them, for recovery and readers alike. */
final class SegmentCursor implements AutoCloseable {
  private static final int BUFFER_BYTES = 64 << 10;

  /** Each read waits its turn at the disk, so a walk that goes on reads ever more at once. */
  private static final int MOST_BUFFER_BYTES = 1 << 20;

  private static final int BLOCK_BYTES = 4096;

  private final Segment segment;
  private final Disk.File file;
  private final NavigableSet<Long> unreadableBlocks = new TreeSet<>();
  private ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES).limit(0);
  private int bufferOffset;

  private long seqno;
  private int offset;

  /** Starts at some record boundary at or before {@code seqno}. */
  SegmentCursor(Disk disk, Segment segment, long seqno) {
    var boundary = segment.boundaryAtOrBefore(seqno);
    this.segment = segment;
    this.seqno = boundary.getKey();
    this.offset = boundary.getValue();
    this.file = disk.openUncached(segment.fileName());
  }

  /** The end of the last record passed. */
  long seqno() {
    return seqno;
  }

  /** The header of the next record, or null if there is no intact one. */
  @Nullable RecordHeader header() {
    if (offset - bufferOffset > buffer.limit() - RecordHeader.BYTES) {
      fill(offset, Math.clamp(2L * buffer.limit(), BUFFER_BYTES, MOST_BUFFER_BYTES));
    }
    RecordHeader header = RecordHeader.decode(segment.salt, buffer, offset - bufferOffset);
    return header != null && header.firstSeqno() == seqno + 1 ? header : null;
  }

  /** The same, and null unless the record belongs to a log that ends at {@code end}. */
  @Nullable RecordHeader headerWithin(LogPosition end) {
    RecordHeader header = seqno < end.seqno() ? header() : null;
    // The wrong term means a truncated entry, laid bare by the loss of the segment that cut it.
    return header != null && header.term() == end.terms().termAt(header.lastSeqno())
        ? header
        : null;
  }

  /** The entry under the header just returned, or null if its payload is not intact. */
  @Nullable LogEntry entry(RecordHeader header) {
    var payload = ByteBuffer.allocate(header.payloadBytes());
    int start = offset + RecordHeader.BYTES;
    int buffered = Math.min(payload.capacity(), buffer.limit() - (start - bufferOffset));
    payload.put(buffer.slice(start - bufferOffset, buffered));
    read(start + (long) buffered, payload);
    if (payload.hasRemaining()) {
      return null;
    }
    try {
      LogEntry entry =
          LogEntry.unpack(
              header.term(), header.firstSeqno(), header.count(), header.kind(), payload.array());
      return entry.checksum() == header.payloadChecksum() ? entry : null;
    } catch (IllegalArgumentException damaged) {
      return null;
    }
  }

  void advance(RecordHeader header) {
    offset += RecordHeader.BYTES + header.payloadBytes();
    seqno = header.lastSeqno();
    segment.noteBoundary(seqno, offset);
  }

  /**
   * Moves to the end of the first record from here on whose header is intact, if that is {@code
   * acceptable}, and returns its header. Otherwise it stays, and can only describe the damage.
   */
  @Nullable RecordHeader skipDamage(Predicate<RecordHeader> acceptable) {
    Found next = search(header -> header.firstSeqno() > seqno);
    if (next == null || !acceptable.test(next.header())) {
      return null;
    }
    offset = next.offset();
    segment.noteBoundaryAfterDamage(next.header().firstSeqno() - 1, offset);
    advance(next.header());
    return next.header();
  }

  /**
   * Whether a later record says that the bytes at the cursor had been synced. The cursor is of no
   * use afterwards.
   */
  boolean wasSyncedHere() {
    return search(later -> later.syncedOffset() > offset) != null;
  }

  /** Null unless the disk refused some of the record at the cursor, which so is no torn write. */
  @Nullable FailedRead failedReadHere() {
    fill(offset, BUFFER_BYTES);
    RecordHeader header = header();
    long end = (long) offset + RecordHeader.BYTES + (header == null ? 0 : header.payloadBytes());
    Long block = unreadableBlocks.ceiling((long) offset / BLOCK_BYTES);
    return block != null && block * BLOCK_BYTES < end
        ? FailedRead.at(segment.fileName(), block * BLOCK_BYTES, BLOCK_BYTES)
        : null;
  }

  private record Found(RecordHeader header, int offset) {}

  /** Looks for an intact header at every byte of the rest of the file. */
  private @Nullable Found search(Predicate<RecordHeader> wanted) {
    for (int from = offset; ; from += BUFFER_BYTES - RecordHeader.BYTES) {
      fill(from, BUFFER_BYTES);
      for (int i = 0; i <= buffer.limit() - RecordHeader.BYTES; i++) {
        RecordHeader header = RecordHeader.decode(segment.salt, buffer, i);
        if (header != null && wanted.test(header)) {
          return new Found(header, from + i);
        }
      }
      if (buffer.limit() < BUFFER_BYTES) {
        return null;
      }
    }
  }

  String describeDamage() {
    return "log segment %s is damaged at byte %d, after sequence number %d"
        .formatted(segment.fileName(), offset, seqno);
  }

  private void fill(int from, int bytes) {
    buffer = bytes > buffer.capacity() ? ByteBuffer.allocate(bytes) : buffer;
    read(from, buffer.clear().limit(bytes));
    buffer.flip();
    bufferOffset = from;
  }

  /**
   * Gives zeros for each block that the disk has lost, so that its records fail their checksums.
   */
  private void read(long from, ByteBuffer into) {
    int start = into.position();
    try {
      file.read(from, into);
    } catch (UnreadableException _) {
      long end = Math.min(file.size(), from + into.position(start).remaining());
      for (long at = from; at < end; at += BLOCK_BYTES - at % BLOCK_BYTES) {
        var block = ByteBuffer.allocate((int) Math.min(end - at, BLOCK_BYTES - at % BLOCK_BYTES));
        try {
          file.read(at, block);
        } catch (UnreadableException _) {
          unreadableBlocks.add(at / BLOCK_BYTES);
        }
        into.put(block.array());
      }
    }
  }

  @Override
  public void close() {
    file.close();
  }
}
