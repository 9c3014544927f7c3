package io.tidemark.store.engine.rocks.undo;

import com.google.common.primitives.Longs;
import io.tidemark.api.TxId;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Space;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.rocks.buffer.TableWrites;
import io.tidemark.store.engine.rocks.db.AtomicWrites;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.MetaKey;
import io.tidemark.store.engine.rocks.db.RecordReader;
import io.tidemark.store.engine.rocks.db.RecordSource;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The undo records of the transactions after the previous run and up to {@code last}. They are
 * dealt into bands by how long their first value had stood, and each band is sorted by key and
 * stored as blocks. Most writes replace a recent value, so a reader of an old version needs only
 * the small, high bands. A block's key is the run's last sequence number, the band, and the {@link
 * #boundary} at which the block ends.
 *
 * @param span the unit of the bands' ages, in transactions; zero if all records are in band 0
 * @param millis this node's wall clock when {@code last} was written
 * @param bandSpaces for each band, a bit for each space with records there
 * @param deletedSpaces likewise, for the spaces in which a key was deleted
 * @param splitsKeys whether one key's records may lie in several blocks; false if 0.1.0 wrote it
 * @param overlap the most blocks that end within another one of their band. It is zero unless the
 *     run has {@link StaleBlocks}, and empty if 0.5.0 or earlier wrote it and nobody has looked
 */
public record UndoRun(
    TxId last,
    long span,
    long millis,
    long bytes,
    List<Long> bandSpaces,
    long deletedSpaces,
    boolean splitsKeys,
    OptionalInt overlap) {
  static final OptionalInt NO_OVERLAP = OptionalInt.of(0);

  public static final int BANDS = 4;

  /** The bit for a key's space. It is stored, so it cannot use the seeded hash. */
  public static long spaceBit(byte[] key) {
    int hash = 0;
    for (int i = 0, end = Space.prefixLength(key, 0); i < end; i++) {
      hash = 31 * hash + key[i];
    }
    return 1L << ((hash * 0x9E3779B1) >>> 26);
  }

  /** The young run of a drain that has written to these tables. */
  public static UndoRun ofDrain(TxId last, long millis, List<TableWrites> tables) {
    long bytes = 0;
    long changed = 0;
    long deleted = 0;
    for (TableWrites table : tables) {
      long bit = table.replacedBytes() > 0 ? spaceBit(table.prefix()) : 0;
      bytes += table.replacedBytes();
      changed |= bit;
      deleted |= table.hasDeletes() ? bit : 0;
    }
    return new UndoRun(last, 0, millis, bytes, List.of(changed), deleted, true, NO_OVERLAP);
  }

  public static List<UndoRun> readAll(RecordReader reading) {
    List<UndoRun> runs = new ArrayList<>();
    reading.scanMeta(MetaKey.UNDO_RUN, (_, value) -> runs.add(decode(new ByteReader(value))));
    return List.copyOf(runs);
  }

  static byte[] blockKey(long lastSeqno, int band, byte[] key) {
    return ByteBuffer.allocate(Long.BYTES + 1 + key.length)
        .putLong(lastSeqno)
        .put((byte) band)
        .put(key)
        .array();
  }

  static int bandOfBlock(byte[] blockKey) {
    return blockKey[Long.BYTES];
  }

  /**
   * Sorts by key, then by sequence number. The key's zero bytes are escaped and two end it, so that
   * a key sorts before any that it is a prefix of.
   */
  static byte[] boundary(byte[] key, long seqno) {
    ByteWriter out = new ByteWriter(key.length + 16);
    for (byte each : key) {
      out.putByte(each);
      if (each == 0) {
        out.putByte(1);
      }
    }
    return out.putByte(0).putByte(0).put(Longs.toByteArray(seqno), 0, Long.BYTES).toArray();
  }

  /** The bands begin at ages of 0, 4, 32 and 256 spans. */
  static int bandOf(long age, long span) {
    int band = 0;
    for (long limit = 4 * span; span > 0 && age >= limit && band < BANDS - 1; limit *= 8) {
      band++;
    }
    return band;
  }

  /** The same run, charged for values that it keeps elsewhere. */
  UndoRun keeping(long moreBytes) {
    return new UndoRun(
        last, span, millis, bytes + moreBytes, bandSpaces, deletedSpaces, splitsKeys, overlap);
  }

  UndoRun withOverlap(int blocks) {
    return new UndoRun(
        last, span, millis, bytes, bandSpaces, deletedSpaces, splitsKeys, OptionalInt.of(blocks));
  }

  /** Whether some of its records are there twice, and may point into files that are gone. */
  public boolean hasStaleBlocks() {
    return overlap.orElse(0) > 0;
  }

  /** Whether it has yet to be flushed. Its records are then the rows of a write buffer. */
  public boolean young() {
    return span == 0;
  }

  /** The lowest band that can hold a value from this version. */
  public int lowestBand(long seqno) {
    return bandOf(last.seqno() - seqno, span);
  }

  public boolean changes(long spaces) {
    return IntStream.range(0, bandSpaces.size()).anyMatch(band -> changes(spaces, band));
  }

  public boolean changes(long spaces, int band) {
    return band < bandSpaces.size() && (bandSpaces.get(band) & spaces) != 0;
  }

  /**
   * Visits a band's blocks, from the one that would hold a key's state at a sequence number. Once
   * the visitor has had enough, it is still shown those that may begin before that block's end.
   */
  public void scan(
      RecordSource source, int band, byte[] key, long seqno, RecordSource.Visitor visitor) {
    byte[] end = blockKey(last.seqno(), band + 1, new byte[0]);
    var declined = new AtomicInteger();
    source.scan(
        Column.UNDO,
        placeOf(band, key, seqno),
        end,
        false,
        (place, block) ->
            (visitor.visit(place, block) && declined.get() == 0)
                || declined.incrementAndGet() <= overlap.orElse(0));
  }

  /** Visits a band's blocks backwards, from the one before that at which {@link #scan} starts. */
  public void scanBefore(
      RecordSource source, int band, byte[] key, long seqno, RecordSource.Visitor visitor) {
    byte[] start = blockKey(last.seqno(), band, new byte[0]);
    source.scan(Column.UNDO, new ScanRange(start, placeOf(band, key, seqno), true), false, visitor);
  }

  private byte[] placeOf(int band, byte[] key, long seqno) {
    return blockKey(last.seqno(), band, splitsKeys ? boundary(key, seqno + 1) : key);
  }

  public void put(AtomicWrites writes) {
    ByteWriter out = new ByteWriter(96).putNumber(last.term()).putNumber(last.seqno());
    out.putNumber(span).putNumber(millis).putNumber(bytes).putNumber(bandSpaces.size());
    bandSpaces.forEach(out::putNumber);
    out.putNumber(deletedSpaces).putNumber(splitsKeys ? 1 : 0);
    overlap.ifPresent(out::putNumber);
    writes.put(Column.META, metaKey(), out);
  }

  /** Takes the run off the list. Its blocks are removed apart from that. */
  public void delete(AtomicWrites writes) {
    writes.delete(Column.META, metaKey());
  }

  private byte[] metaKey() {
    return MetaKey.UNDO_RUN.key(last.seqno());
  }

  private static UndoRun decode(ByteReader in) {
    return new UndoRun(
        new TxId(in.getNumber(), in.getNumber()),
        in.getNumber(),
        in.getNumber(),
        in.getNumber(),
        Stream.generate(in::getNumber).limit(in.getInt(BANDS)).toList(),
        in.getNumber(),
        in.remaining() > 0 && in.getNumber() == 1,
        in.remaining() > 0 ? OptionalInt.of(in.getInt(Integer.MAX_VALUE)) : OptionalInt.empty());
  }
}
