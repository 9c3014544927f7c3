package io.tidemark.log;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What precedes each payload in a segment.
 *
 * @param hash the running hash after this entry
 * @param released a position known to be committed when the entry was appended
 * @param syncedOffset how much of the segment had been synced when this record was written. It lets
 *     recovery tell damage from a torn tail
 */
record RecordHeader(
    long term,
    long firstSeqno,
    int count,
    LogEntry.Kind kind,
    int payloadBytes,
    int payloadChecksum,
    long hash,
    long released,
    int syncedOffset) {
  static final int BYTES = 61;

  private static final int CHECKED_BYTES = BYTES - Integer.BYTES;

  static RecordHeader of(Change.Append append, int syncedOffset) {
    LogEntry entry = append.entry();
    return new RecordHeader(
        entry.term(),
        entry.firstSeqno(),
        entry.count(),
        entry.kind(),
        entry.packed().length,
        entry.checksum(),
        append.end().hash(),
        append.released(),
        syncedOffset);
  }

  long lastSeqno() {
    return firstSeqno + count - 1;
  }

  void encode(long salt, ByteBuffer out) {
    int start = out.position();
    out.putLong(salt).putLong(term).putLong(firstSeqno).putInt(count).put(kind.code());
    out.putInt(payloadBytes).putInt(payloadChecksum).putLong(hash);
    out.putLong(released).putInt(syncedOffset);
    out.putInt(FileEnvelope.crc(out.slice(start, CHECKED_BYTES)));
  }

  /** The header at {@code index}, or null if no intact header of this segment is there. */
  static @Nullable RecordHeader decode(long salt, ByteBuffer bytes, int index) {
    if (bytes.limit() - index < BYTES
        || bytes.getLong(index) != salt
        || bytes.getInt(index + CHECKED_BYTES)
            != FileEnvelope.crc(bytes.slice(index, CHECKED_BYTES))) {
      return null;
    }
    ByteBuffer in = bytes.slice(index, BYTES).position(Long.BYTES);
    return new RecordHeader(
        in.getLong(),
        in.getLong(),
        in.getInt(),
        LogEntry.Kind.fromCode(in.get()),
        in.getInt(),
        in.getInt(),
        in.getLong(),
        in.getLong(),
        in.getInt());
  }
}
