package io.tidemark.log;

import io.tidemark.log.disk.Disk;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Adds records to the newest segment. Its state moves only after a sync, so after a full disk the
 * same records are simply written to the same place again.
 */
final class SegmentAppender implements AutoCloseable {

  private final Segment segment;
  private final Disk.File file;
  private final ByteBuffer buffer;
  private int syncedOffset;
  private int writtenOffset;
  private int syncs;

  /** Takes over {@code file}, which holds the segment's synced header. */
  SegmentAppender(Segment segment, Disk.File file, ByteBuffer buffer) {
    this.segment = segment;
    this.file = file;
    this.buffer = buffer;
    this.syncedOffset = segment.header().remaining();
    segment.fileBytes = file.size();
  }

  int size() {
    return syncedOffset;
  }

  int syncs() {
    return syncs;
  }

  /**
   * Whether the segment is to be closed early: if damaged, so that it can be trimmed, and after a
   * change of members, so that the next header holds a second copy of that.
   */
  boolean isSpent() {
    return segment.damaged
        || segment.failing
        || segment.end.members().changedAt() > segment.start.seqno();
  }

  /** Writes and syncs the records, moves the mark, and then shows them to readers. */
  void append(List<Change.Append> appends, SyncedMark mark) {
    buffer.clear();
    writtenOffset = syncedOffset;
    for (Change.Append append : appends) {
      if (buffer.remaining() < RecordHeader.BYTES) {
        flush();
      }
      RecordHeader.of(append, syncedOffset).encode(segment.salt, buffer);
      put(append.entry().packed());
    }
    int end = writtenOffset + buffer.position();
    flush();
    file.sync();
    mark.moveTo(segment, appends.getLast().end().seqno());

    for (Change.Append append : appends) {
      syncedOffset += RecordHeader.BYTES + append.entry().packed().length;
      segment.noteBoundary(append.end().seqno(), syncedOffset);
    }
    syncs++;
    segment.fileBytes = Math.max(segment.fileBytes, end);
    segment.end = appends.getLast().end();
  }

  private void put(byte[] bytes) {
    for (int done = 0; done < bytes.length; ) {
      if (!buffer.hasRemaining()) {
        flush();
      }
      int part = Math.min(bytes.length - done, buffer.remaining());
      buffer.put(bytes, done, part);
      done += part;
    }
  }

  private void flush() {
    file.write(writtenOffset, buffer.flip());
    writtenOffset += buffer.limit();
    buffer.clear();
  }

  @Override
  public void close() {
    file.close();
  }
}
