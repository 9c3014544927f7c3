package io.tidemark.consensus.message;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tidemark.api.TxId;
import io.tidemark.consensus.message.Message.Anchor;
import io.tidemark.consensus.message.Message.Poll;
import io.tidemark.log.Entry;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes a message's fields; without a buffer it only counts, so that the layout is told once. */
final class FieldWriter {
  private final @Nullable ByteBuffer out;
  private int bytes;

  FieldWriter(@Nullable ByteBuffer out) {
    this.out = out;
  }

  int bytes() {
    return bytes;
  }

  /** One unsigned byte. */
  FieldWriter tag(int value) {
    if (value < 0 || value > 255) {
      throw new IllegalArgumentException(value + " does not fit in a byte");
    }
    bytes++;
    if (out != null) {
      out.put((byte) value);
    }
    return this;
  }

  FieldWriter number(long value) {
    bytes += Long.BYTES;
    if (out != null) {
      out.putLong(value);
    }
    return this;
  }

  FieldWriter flag(boolean value) {
    return tag(value ? 1 : 0);
  }

  FieldWriter poll(Poll poll) {
    return tag(FieldReader.POLLS.indexOf(poll));
  }

  FieldWriter name(String name) {
    return tag(name.length()).raw(name.getBytes(US_ASCII));
  }

  FieldWriter id(TxId id) {
    return number(id.term()).number(id.seqno());
  }

  FieldWriter anchor(Anchor anchor) {
    return number(anchor.term()).id(anchor.end());
  }

  FieldWriter entries(List<Entry> entries) {
    integer(entries.size());
    for (Entry entry : entries) {
      number(entry.term()).number(entry.firstSeqno()).integer(entry.count());
      tag(entry.kind().code()).integer(entry.checksum());
      integer(entry.packed().length).raw(entry.packed());
    }
    return this;
  }

  private FieldWriter integer(int value) {
    bytes += Integer.BYTES;
    if (out != null) {
      out.putInt(value);
    }
    return this;
  }

  private FieldWriter raw(byte[] value) {
    bytes += value.length;
    if (out != null) {
      out.put(value);
    }
    return this;
  }
}
