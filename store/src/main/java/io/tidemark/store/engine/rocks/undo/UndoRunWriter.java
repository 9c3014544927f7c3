package io.tidemark.store.engine.rocks.undo;

import io.tidemark.api.TxId;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Space;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Deals undo records into a run's bands, and packs them into blocks for {@link UndoBlock}. */
final class UndoRunWriter {
  /** Large enough that RocksDB's cost per put vanishes, small enough to read for one key. */
  static final int BLOCK_BYTES = 16 << 10;

  private final TxId last;
  private final long span;
  private final int lowestBand;
  private final BiConsumer<byte[], ByteWriter> blocks;
  private final Band[] bands =
      IntStream.range(0, UndoRun.BANDS).mapToObj(Band::new).toArray(Band[]::new);
  private final ByteReader in = new ByteReader();

  /** Hands each block, with its key, to a taker who must copy it. No lower band is used. */
  UndoRunWriter(TxId last, long span, int lowestBand, BiConsumer<byte[], ByteWriter> blocks) {
    this.last = last;
    this.span = span;
    this.lowestBand = lowestBand;
    this.blocks = blocks;
  }

  /** Takes a {@link RowHistory}. They must come in key order, and each key's oldest first. */
  void add(byte[] key, int keyLength, byte[] history, int offset, int length) {
    for (in.reset(history, offset, length); in.remaining() > 0; ) {
      int start = in.position();
      long firstSeqno = in.getNumber();
      var _ = in.skip(in.getLength());
      Band band = bands[Math.max(lowestBand, UndoRun.bandOf(last.seqno() - firstSeqno, span))];
      band.startRecord(key, keyLength, firstSeqno);
      band.block.put(history, start, in.position() - start);
    }
  }

  UndoRun finish(long millis, long deletedSpaces) {
    Stream.of(bands).forEach(band -> band.endBlock(Long.MAX_VALUE));
    long bytes = Stream.of(bands).mapToLong(band -> band.bytes).sum();
    List<Long> spaces = Stream.of(bands).map(band -> band.changedSpaces).toList();
    return new UndoRun(last, span, millis, bytes, spaces, deletedSpaces, true);
  }

  private final class Band {
    private final int number;
    private final ByteWriter block = new ByteWriter(2 * BLOCK_BYTES);
    private final ByteWriter previousKey = new ByteWriter(256);
    private long bytes;
    private int spaceLength;
    private long changedSpaces;

    Band(int number) {
      this.number = number;
    }

    void startRecord(byte[] key, int length, long firstSeqno) {
      int mismatch = Arrays.mismatch(previousKey.array(), 0, previousKey.size(), key, 0, length);
      int shared = mismatch < 0 ? length : mismatch;
      boolean newSpace = shared < spaceLength || spaceLength == 0;
      if (newSpace) {
        spaceLength = Space.prefixLength(key, 0);
        changedSpaces |= UndoRun.spaceBit(key);
      }
      if (newSpace || block.size() >= BLOCK_BYTES) {
        endBlock(mismatch < 0 ? firstSeqno : Long.MAX_VALUE);
        shared = 0;
      }
      block.putNumber(shared).putSized(key, shared, length - shared);
      previousKey.truncate(0);
      previousKey.put(key, 0, length);
    }

    /** Ends a block that holds the last key's records that begin before a sequence number. */
    void endBlock(long beforeSeqno) {
      if (block.size() > 0) {
        byte[] boundary = UndoRun.boundary(previousKey.toArray(), beforeSeqno);
        blocks.accept(UndoRun.blockKey(last.seqno(), number, boundary), block);
        bytes += (long) boundary.length + block.size();
        block.truncate(0);
      }
    }
  }
}
