package io.tidemark.store.engine.rocks.record;

import io.tidemark.api.Bytes;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.rocks.db.AtomicWrites;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.MetaKey;
import java.nio.ByteBuffer;

/**
 * The appended rows of one or more consecutive flushes, in key order. Replicas flush at different
 * moments, so their segments differ.
 *
 * @param period the period that was open at its last flush
 * @param leastSeqno with {@code greatestSeqno}, the span of its rows' stamps
 * @param bytes its keys and values, before compression
 */
public record RecordSegment(
    long number, long period, long leastSeqno, long greatestSeqno, long bytes) {
  static RecordSegment empty(long number, long period) {
    return new RecordSegment(number, period, Long.MAX_VALUE, 0, 0);
  }

  /** This segment with more rows. */
  public RecordSegment with(long least, long greatest, long moreBytes) {
    return new RecordSegment(
        number,
        period,
        Math.min(leastSeqno, least),
        Math.max(greatestSeqno, greatest),
        bytes + moreBytes);
  }

  /** What each of its keys starts with in {@link Column#RECORD}. */
  public byte[] prefix() {
    return Bytes.ofLong(number).array();
  }

  public void put(AtomicWrites writes) {
    ByteWriter out = new ByteWriter(32).putNumber(period);
    out.putNumber(leastSeqno).putNumber(greatestSeqno).putNumber(bytes);
    writes.put(Column.META, MetaKey.SEGMENT.key(number), out);
  }

  static RecordSegment decode(byte[] key, byte[] value) {
    ByteReader in = new ByteReader(value);
    long number = ByteBuffer.wrap(key).getLong(1);
    return new RecordSegment(
        number, in.getNumber(), in.getNumber(), in.getNumber(), in.getNumber());
  }

  byte[] place(byte[] key) {
    return ByteBuffer.allocate(Long.BYTES + key.length).putLong(number).put(key).array();
  }
}
