package io.tidemark.server.archive;

import com.google.common.primitives.Longs;
import io.tidemark.api.Bytes;
import io.tidemark.api.TxId;
import io.tidemark.log.LogEntry;
import io.tidemark.log.LogPosition;
import io.tidemark.log.TermHistory;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * A run of committed entries. Every node encodes the same run to the same bytes.
 *
 * <pre>
 * chunk = format, running hash, time, sized term history, entry*
 * entry = term, first seqno, count, kind, sized packed payload
 * </pre>
 *
 * @param format raise it with each new kind of row, so that an earlier release restores none
 * @param end the last entry's ID
 * @param hash the log's running hash there
 * @param terms the term history through there
 * @param millis the latest time in any entry, or 0 if none has one
 */
record LogChunk(
    int format, TxId end, long hash, TermHistory terms, long millis, List<Packed> entries) {
  private static final int FIRST_FORMAT = 1;

  /** The same layout, with the kinds of row that releases before 0.5.0 cannot read. */
  private static final int FORMAT = 2;

  LogChunk(TxId end, long hash, TermHistory terms, long millis, List<Packed> entries) {
    this(FIRST_FORMAT, end, hash, terms, millis, entries);
  }

  /** The log itself decides the format, so that all nodes agree on it. */
  static LogChunk endingAt(LogPosition end, long millis, List<Packed> entries) {
    int format = end.members().namesRowFormats() ? FORMAT : FIRST_FORMAT;
    return new LogChunk(format, end.id(), end.hash(), end.terms(), millis, entries);
  }

  /** An entry that is unpacked only if somebody reads it. */
  record Packed(long term, long firstSeqno, int count, LogEntry.Kind kind, Bytes payload) {
    static Packed of(LogEntry entry) {
      return new Packed(
          entry.term(),
          entry.firstSeqno(),
          entry.count(),
          entry.kind(),
          Bytes.wrap(entry.packed()));
    }

    long lastSeqno() {
      return firstSeqno + count - 1;
    }

    /** No less than it takes in a chunk. */
    int bytes() {
      return payload.length() + 32;
    }

    LogEntry unpack() {
      return LogEntry.unpack(term, firstSeqno, count, kind, payload.array());
    }
  }

  /** What a node needs of a chunk that it only compares with its log. */
  record Summary(LogPosition position, long millis, int bytes) {}

  Summary summary() {
    return new Summary(position(), millis, bytes());
  }

  long firstSeqno() {
    return entries.getFirst().firstSeqno();
  }

  LogPosition position() {
    return new LogPosition(end, hash, terms);
  }

  int bytes() {
    return entries.stream().mapToInt(Packed::bytes).sum();
  }

  Archive.Span span() {
    return new Archive.Span(firstSeqno(), end.seqno());
  }

  byte[] encode() {
    return encode((_, _) -> {});
  }

  /** Also tells where each entry begins. */
  byte[] encode(ObjIntConsumer<Packed> onEntry) {
    var history = ByteBuffer.allocate(terms.encodedBytes());
    terms.encode(history);
    var out = new ByteWriter(bytes() + history.capacity() + 64).putNumber(format);
    out.put(Longs.toByteArray(hash), 0, Long.BYTES).putNumber(millis);
    out.putSized(history.array(), 0, history.capacity());
    for (Packed entry : entries) {
      onEntry.accept(entry, out.size());
      out.putNumber(entry.term()).putNumber(entry.firstSeqno()).putNumber(entry.count());
      out.putByte(entry.kind().code());
      out.putSized(entry.payload().array(), 0, entry.payload().length());
    }
    return out.toArray();
  }

  static List<Packed> decodeEntries(ByteReader in) {
    List<Packed> entries = new ArrayList<>();
    while (in.remaining() > 0) {
      entries.add(
          new Packed(
              in.getNumber(),
              in.getNumber(),
              (int) in.getNumber(),
              LogEntry.Kind.fromCode(in.getByte()),
              Bytes.wrap(in.getBytes(in.getLength()))));
    }
    return entries;
  }

  static LogChunk decode(byte[] bytes) throws IOException {
    var in = new ByteReader(bytes);
    long format = in.getNumber();
    if (format != FIRST_FORMAT) {
      Archive.requireFormat(format, FORMAT);
    }
    long hash = Longs.fromByteArray(in.getBytes(Long.BYTES));
    long millis = in.getNumber();
    TermHistory terms = TermHistory.decode(ByteBuffer.wrap(in.getBytes(in.getLength())));
    List<Packed> entries = decodeEntries(in);
    Packed last = entries.getLast();
    return new LogChunk(
        (int) format, new TxId(last.term(), last.lastSeqno()), hash, terms, millis, entries);
  }
}
