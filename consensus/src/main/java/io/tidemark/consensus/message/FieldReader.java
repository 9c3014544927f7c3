package io.tidemark.consensus.message;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tidemark.api.TxId;
import io.tidemark.consensus.message.Message.Poll;
import io.tidemark.log.Entry;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Reads what {@link FieldWriter} wrote. It never allocates more than the buffer holds. */
final class FieldReader {
  static final List<Poll> POLLS = List.of(Poll.values());

  // Far above any real term or position, and low enough that adding to one cannot overflow.
  private static final long MAX_NATURAL = 1L << 62;

  private final ByteBuffer in;

  FieldReader(ByteBuffer in) {
    this.in = in;
  }

  int tag() {
    return Byte.toUnsignedInt(in.get());
  }

  long number() {
    return in.getLong();
  }

  /** A term, sequence number or duration. */
  long natural() {
    long value = in.getLong();
    require(value >= 0 && value <= MAX_NATURAL, "a number out of range");
    return value;
  }

  boolean flag() {
    int value = tag();
    require(value <= 1, "a flag that is neither 0 nor 1");
    return value == 1;
  }

  Poll poll() {
    int code = tag();
    require(code < POLLS.size(), "an unknown kind of poll");
    return POLLS.get(code);
  }

  String name() {
    byte[] name = raw(tag());
    for (byte letter : name) {
      require(letter > ' ' && letter <= '~', "a name that is not printable");
    }
    return new String(name, US_ASCII);
  }

  TxId id() {
    return new TxId(natural(), natural());
  }

  List<Entry> entries() {
    int size = in.getInt();
    require(size >= 0, "a negative number of entries");
    var entries = new ArrayList<Entry>();
    while (entries.size() < size) {
      Entry entry = entry();
      if (!entries.isEmpty()) {
        Entry before = entries.getLast();
        require(
            entry.firstSeqno() == before.lastSeqno() + 1 && entry.term() >= before.term(),
            "entries that do not follow each other");
      }
      entries.add(entry);
    }
    return entries;
  }

  private Entry entry() {
    long term = natural();
    long firstSeqno = natural();
    int count = in.getInt();
    var kind = Entry.Kind.fromCode(tag());
    int checksum = in.getInt();
    var entry = Entry.unpack(term, firstSeqno, count, kind, raw(in.getInt()));
    require(entry.checksum() == checksum, "an entry that fails its checksum");
    return entry;
  }

  private byte[] raw(int length) {
    if (length < 0 || length > in.remaining()) {
      throw new BufferUnderflowException();
    }
    var bytes = new byte[length];
    in.get(bytes);
    return bytes;
  }

  private static void require(boolean condition, String flaw) {
    if (!condition) {
      throw new IllegalArgumentException("peer message has " + flaw);
    }
  }
}
