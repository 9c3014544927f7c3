package io.tidemark.store.engine.rocks.undated;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tidemark.api.Bytes;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Family;
import io.tidemark.store.engine.Halving;
import io.tidemark.store.engine.ScanRange;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a {@link FilterFile} holds.
 *
 * @param seed of the keys' hashes. It is random, and the same in each file that follows this one
 * @param salt what the first line adds to its checksum
 * @param throughSeqno the filter has every ID that was written up to here
 * @param tables RocksDB's files of which it has every ID, by {@link NewTables#identityOf}
 * @param parts in key order. The first begins below every key
 */
record FilterContents(
    long seed, int salt, long throughSeqno, Set<String> tables, List<Part> parts) {
  static final ScanRange ALL_KEYS =
      ScanRange.forward(
          new byte[] {Family.UNDATED.code()}, new byte[] {(byte) (Family.UNDATED.code() + 1)});

  /** The filter of the keys from one up to the next part's. */
  record Part(Bytes from, long firstLine, int lines, long keys) {}

  static FilterContents decode(ByteReader in) {
    return new FilterContents(
        in.getLong(),
        (int) in.getSigned(),
        in.getSigned(),
        Stream.generate(() -> new String(in.getBytes(in.getLength()), US_ASCII))
            .limit(in.getLength())
            .collect(Collectors.toUnmodifiableSet()),
        Stream.generate(() -> decodePart(in)).limit(in.getLength()).toList());
  }

  ByteWriter encode() {
    ByteWriter out = new ByteWriter(4096).putLong(seed).putSigned(salt).putSigned(throughSeqno);
    out.putNumber(tables.size());
    tables.forEach(out::putName);
    out.putNumber(parts.size());
    for (Part part : parts) {
      out.putSized(part.from.array(), 0, part.from.length());
      out.putNumber(part.firstLine).putNumber(part.lines).putNumber(part.keys);
    }
    return out;
  }

  Part partOf(byte[] key) {
    return parts.get(
        Halving.firstMatch(parts, part -> Arrays.compareUnsigned(part.from.array(), key) > 0) - 1);
  }

  ScanRange rangeOf(int part) {
    byte[] to = part + 1 < parts.size() ? parts.get(part + 1).from.array() : ALL_KEYS.to();
    return ScanRange.forward(parts.get(part).from.array(), to);
  }

  private static Part decodePart(ByteReader in) {
    Bytes from = Bytes.wrap(in.getBytes(in.getLength()));
    return new Part(from, in.getNumber(), in.getInt(Integer.MAX_VALUE), in.getNumber());
  }
}
