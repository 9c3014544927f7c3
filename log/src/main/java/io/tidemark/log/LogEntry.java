package io.tidemark.log;

import io.tidemark.api.TxId;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive transactions that the leader of one term sealed together. An entry is never split or
 * merged, so every position in the log is the ID of some entry's last transaction.
 *
 * <p>The payload is shared, not copied: nobody may change it once the entry exists.
 */
public final class LogEntry {
  /** The largest payload that the log stores and that peers accept. */
  public static final int MAX_PAYLOAD_BYTES = 64 << 20;

  /** What the payload holds. The ordinal is stored and sent, so only add at the end. */
  public enum Kind {
    /** A batch of write sets in the store's format. */
    DATA,
    /** A new leader's first entry, unless that is of one of the last two kinds. */
    LEADER,
    /** Names a member's boot, and so confirms it. */
    BOOT,
    /** A {@link Membership}, which holds from the moment that the entry is appended. */
    MEMBERS,
    /**
     * The first entry of a leader after an operator's {@code recover}. Commits may be missing. See
     * {@link BreakEntry}.
     */
    RECOVERY;

    private static final Kind[] ALL = values();

    public byte code() {
      return (byte) Arrays.binarySearch(ALL, this);
    }

    /** Returns the kind with this code, or throws {@link IllegalArgumentException}. */
    public static Kind fromCode(int code) {
      if (code < 0 || code >= ALL.length) {
        throw new IllegalArgumentException("unknown entry kind " + code);
      }
      return ALL[code];
    }
  }

  private final long term;
  private final long firstSeqno;
  private final int count;
  private final Kind kind;
  private final byte[] payload;
  private final int checksum;
  private final Lock packing = new ReentrantLock();
  private volatile byte @Nullable [] packed;

  /** Checksums the payload on the calling thread. */
  public LogEntry(long term, long firstSeqno, int count, Kind kind, byte[] payload) {
    if (term < 1 || firstSeqno < 1 || count < 1 || firstSeqno > Long.MAX_VALUE - count) {
      throw new IllegalArgumentException(
          "bad entry: term %d, first seqno %d, count %d".formatted(term, firstSeqno, count));
    }
    if (payload.length > MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "payload of %d bytes is over the limit of %d"
              .formatted(payload.length, MAX_PAYLOAD_BYTES));
    }
    this.term = term;
    this.firstSeqno = firstSeqno;
    this.count = count;
    this.kind = kind;
    this.payload = payload;
    var crc = new CRC32C();
    crc.update(payload);
    this.checksum = (int) crc.getValue();
  }

  /** The entry with this {@link #packed} payload, or {@link IllegalArgumentException}. */
  public static LogEntry unpack(long term, long firstSeqno, int count, Kind kind, byte[] packed) {
    var entry =
        new LogEntry(term, firstSeqno, count, kind, Compression.unpack(packed, MAX_PAYLOAD_BYTES));
    entry.packed = packed;
    return entry;
  }

  public long term() {
    return term;
  }

  public long firstSeqno() {
    return firstSeqno;
  }

  public int count() {
    return count;
  }

  public Kind kind() {
    return kind;
  }

  public byte[] payload() {
    return payload;
  }

  /**
   * The payload as it is stored and sent. An entry is packed once in the whole cluster, by the
   * first of the leader's threads to ask.
   */
  public byte[] packed() {
    byte[] known = packed;
    return known != null ? known : packOnce();
  }

  /** A monitor would make the second thread spin for as long as the first one packs. */
  private byte[] packOnce() {
    packing.lock();
    try {
      byte[] known = packed;
      if (known == null) {
        known = Compression.pack(payload);
        packed = known;
      }
      return known;
    } finally {
      packing.unlock();
    }
  }

  /** The CRC-32C of the payload. */
  public int checksum() {
    return checksum;
  }

  public long lastSeqno() {
    return firstSeqno + count - 1;
  }

  public TxId lastId() {
    return new TxId(term, lastSeqno());
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof LogEntry that
        && term == that.term
        && firstSeqno == that.firstSeqno
        && count == that.count
        && kind == that.kind
        && Arrays.equals(payload, that.payload);
  }

  @Override
  public int hashCode() {
    return Objects.hash(term, firstSeqno, count);
  }

  @Override
  public String toString() {
    return "%s %d.%d..%d (%d B)".formatted(kind, term, firstSeqno, lastSeqno(), payload.length);
  }
}
