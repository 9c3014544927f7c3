package io.tidemark.store.engine.rocks.undo;

import io.tidemark.api.TxId;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.rocks.buffer.BufferedRow;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
  private long deletedSpaces;

  // The open record.
  private final ByteWriter states = new ByteWriter(2 * BLOCK_BYTES);
  private long firstSeqno;
  private long lastSeqno;
  private boolean hasDelete;

  /** Hands each block, with its key, to a taker who must copy it. No lower band is used. */
  UndoRunWriter(TxId last, long span, int lowestBand, BiConsumer<byte[], ByteWriter> blocks) {
    this.last = last;
    this.span = span;
    this.lowestBand = lowestBand;
    this.blocks = blocks;
  }

  /**
   * Takes the history of a row, which is on its newest state and is left there. Rows must come in
   * key order. An insert replaces nothing, and has no history.
   *
   * @param prior the value before the row's first write, if the row lacks it or is not to be asked
   */
  void add(@Nullable Versioned prior, BufferedRow row) {
    row.toOldest();
    if (prior != null) {
      beginRecord(prior.seqno());
      states.putNumber(0).putNumber(prior.term()).putNumber(UndoBlock.VALUE + prior.value().length);
      states.put(prior.value(), 0, prior.value().length);
      if (row.seqno() == prior.seqno()) {
        row.toNewer();
      }
    }
    for (; !row.isNewest(); row.toNewer()) {
      if (states.size() >= BLOCK_BYTES) {
        endRecord(row);
      }
      // A delete with no state before it found nothing to delete, or has ended the record before.
      if (states.size() > 0) {
        putState(row, true);
      } else if (!row.isDelete()) {
        beginRecord(row.seqno());
        putState(row, true);
      }
    }
    if (states.size() > 0) {
      endRecord(row);
    }
  }

  UndoRun finish(long millis) {
    Stream.of(bands).forEach(band -> band.endBlock(Long.MAX_VALUE));
    long bytes = Stream.of(bands).mapToLong(band -> band.bytes).sum();
    List<Long> spaces = Stream.of(bands).map(band -> band.changedSpaces).toList();
    return new UndoRun(last, span, millis, bytes, spaces, deletedSpaces, true, UndoRun.NO_OVERLAP);
  }

  private void beginRecord(long seqno) {
    firstSeqno = seqno;
    lastSeqno = seqno;
    hasDelete = false;
  }

  private void putState(BufferedRow row, boolean withValue) {
    long seqno = row.seqno();
    states.putNumber(seqno - lastSeqno).putNumber(row.term());
    lastSeqno = seqno;
    if (row.isDelete()) {
      states.putByte(UndoBlock.DELETED);
      hasDelete = true;
    } else if (withValue) {
      row.appendValue(states.putNumber(UndoBlock.VALUE + row.valueLength()));
    } else {
      states.putByte(UndoBlock.STORED_LATER);
    }
  }

  /** Ends the open record at the row's state, with which any next one begins. */
  private void endRecord(BufferedRow row) {
    putState(row, false);
    Band band = bands[Math.max(lowestBand, UndoRun.bandOf(last.seqno() - firstSeqno, span))];
    band.startRecord(row.array(), row.keyLength());
    band.block.putNumber(firstSeqno).putSized(states.array(), 0, states.size());
    deletedSpaces |= hasDelete ? band.spaceBit : 0;
    states.truncate(0);
  }

  private final class Band {
    private final int number;
    private final ByteWriter block = new ByteWriter(2 * BLOCK_BYTES);
    private final ByteWriter previousKey = new ByteWriter(256);
    private long bytes;
    private int spaceLength;
    private long spaceBit;
    private long changedSpaces;

    Band(int number) {
      this.number = number;
    }

    void startRecord(byte[] key, int length) {
      int mismatch = Arrays.mismatch(previousKey.array(), 0, previousKey.size(), key, 0, length);
      int shared = mismatch < 0 ? length : mismatch;
      boolean newSpace = shared < spaceLength || spaceLength == 0;
      if (newSpace) {
        spaceLength = Space.prefixLength(key, 0);
        spaceBit = UndoRun.spaceBit(key);
        changedSpaces |= spaceBit;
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
