package io.tidemark.store.engine.rocks;

import io.tidemark.api.TxId;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Space;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The undo records of the transactions after the previous run and up to {@code last}. They are
 * dealt into tiers by how long their first value had stood, and each tier is sorted by key and
 * stored as blocks. Most writes replace a recent value, so a reader of an old version needs only
 * the small, high tiers. A block's key is the run's last sequence number, the tier, and the block's
 * last key.
 *
 * @param span the unit of the tiers' ages, in transactions; zero if all records are in tier 0
 * @param millis this node's wall clock when {@code last} was written
 * @param tierSpaces for each tier, a bit for each space with records there
 * @param deletedSpaces likewise, for the spaces in which a key was deleted
 */
record UndoRun(
    TxId last, long span, long millis, long bytes, List<Long> tierSpaces, long deletedSpaces) {
  static final int TIERS = 4;

  private static final byte META_PREFIX = 'u';

  /** The bit for a key's space. It is stored, so it cannot use the seeded hash. */
  static long spaceBit(byte[] key) {
    int hash = 0;
    for (int i = 0, end = Space.prefixLength(key, 0); i < end; i++) {
      hash = 31 * hash + key[i];
    }
    return 1L << ((hash * 0x9E3779B1) >>> 26);
  }

  static List<UndoRun> readAll(Reading reading) {
    List<UndoRun> runs = new ArrayList<>();
    reading.scanMeta(META_PREFIX, (_, value) -> runs.add(decode(new ByteReader(value))));
    return List.copyOf(runs);
  }

  static byte[] blockKey(long lastSeqno, int tier, byte[] key) {
    return ByteBuffer.allocate(Long.BYTES + 1 + key.length)
        .putLong(lastSeqno)
        .put((byte) tier)
        .put(key)
        .array();
  }

  /** The tiers begin at ages of 0, 4, 32 and 256 spans. */
  static int tierOf(long age, long span) {
    int tier = 0;
    for (long limit = 4 * span; span > 0 && age >= limit && tier < TIERS - 1; limit *= 8) {
      tier++;
    }
    return tier;
  }

  static Column column(boolean young) {
    return young ? Column.YOUNG_UNDO : Column.UNDO;
  }

  /** Whether it is as the drain wrote it, and has yet to be merged. */
  boolean young() {
    return span == 0;
  }

  /** The lowest tier that can hold a value from this version. */
  int lowestTier(long seqno) {
    return tierOf(last.seqno() - seqno, span);
  }

  boolean changes(long spaces) {
    return IntStream.range(0, tierSpaces.size()).anyMatch(tier -> changes(spaces, tier));
  }

  boolean changes(long spaces, int tier) {
    return tier < tierSpaces.size() && (tierSpaces.get(tier) & spaces) != 0;
  }

  /** Visits a tier's blocks, from the one that would hold {@code from}. */
  void scan(Generation generation, int tier, byte[] from, Reading.Visitor visitor) {
    byte[] end = blockKey(last.seqno(), tier + 1, new byte[0]);
    generation.scan(column(young()), blockKey(last.seqno(), tier, from), end, false, visitor);
  }

  void put(Writes writes) {
    ByteWriter out = new ByteWriter(96).putNumber(last.term()).putNumber(last.seqno());
    out.putNumber(span).putNumber(millis).putNumber(bytes).putNumber(tierSpaces.size());
    tierSpaces.forEach(out::putNumber);
    writes.put(Column.META, metaKey(), out.putNumber(deletedSpaces));
  }

  /** Takes the run off the list. Its blocks are removed apart from that. */
  void delete(Writes writes) {
    writes.delete(Column.META, metaKey());
  }

  private byte[] metaKey() {
    return ByteBuffer.allocate(1 + Long.BYTES).put(META_PREFIX).putLong(last.seqno()).array();
  }

  private static UndoRun decode(ByteReader in) {
    return new UndoRun(
        new TxId(in.getNumber(), in.getNumber()),
        in.getNumber(),
        in.getNumber(),
        in.getNumber(),
        Stream.generate(in::getNumber).limit(in.getInt(TIERS)).toList(),
        in.getNumber());
  }
}
