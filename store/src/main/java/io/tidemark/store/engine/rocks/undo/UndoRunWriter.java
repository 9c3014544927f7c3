package io.tidemark.store.engine.rocks.undo;

import static java.util.Objects.requireNonNull;

import io.tidemark.api.TxId;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Space;
import io.tidemark.store.engine.rocks.buffer.KeyChange;
import io.tidemark.store.engine.rocks.buffer.KeyState;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/** Packs undo records, given in key order, into the blocks that {@link UndoBlock} reads. */
final class UndoRunWriter {
  /** Large enough that RocksDB's cost per put vanishes, small enough to read for one key. */
  private static final int BLOCK_BYTES = 16 << 10;

  private final TxId last;
  private final BiConsumer<byte[], ByteWriter> blocks;
  private final ByteWriter block = new ByteWriter(2 * BLOCK_BYTES);
  private final ByteWriter states = new ByteWriter(1024);
  private final ByteWriter previousKey = new ByteWriter(256);
  private long bytes;
  private long spaceBit;
  private int spaceLength;
  private long changedSpaces;
  private long deletedSpaces;

  /** Hands each block, with its {@link UndoRun#boundary}, to a taker who must copy it. */
  UndoRunWriter(TxId last, BiConsumer<byte[], ByteWriter> blocks) {
    this.last = last;
    this.blocks = blocks;
  }

  /** Records the states that a change replaced. An insert replaces none, and costs nothing. */
  void add(KeyChange change) {
    KeyState first = change.first;
    while (first != null && first.next != null) {
      // A delete with no state before it found nothing to delete, or ended the record before.
      first = first.isDelete() ? first.next : addRecord(change.key, first);
    }
  }

  /**
   * Writes states until they fill a block, and returns the last, with which any next one begins.
   */
  private KeyState addRecord(byte[] key, KeyState first) {
    startRecord(key, key.length, first.seqno);
    states.truncate(0);
    long seqno = first.seqno;
    for (KeyState state = first; ; state = requireNonNull(state.next)) {
      boolean isLast = state.next == null || states.size() >= BLOCK_BYTES;
      states.putNumber(state.seqno - seqno).putNumber(state.term);
      seqno = state.seqno;
      if (state.isDelete()) {
        states.putNumber(UndoBlock.DELETED);
        deletedSpaces |= spaceBit;
      } else if (isLast) {
        states.putNumber(UndoBlock.STORED_LATER);
      } else {
        states.putNumber(UndoBlock.VALUE + state.length);
        states.put(state.array, state.offset, state.length);
      }
      if (isLast) {
        block.putNumber(first.seqno).putSized(states.array(), 0, states.size());
        return state;
      }
    }
  }

  /** Copies the record that {@code source} is on. */
  void copy(UndoBlock source) {
    startRecord(source.keyArray(), source.keyLength(), source.firstSeqno());
    source.copyRecord(block);
  }

  /** Ends a young run, which has this one band. */
  UndoRun finish(long millis) {
    return finish(List.of(this), 0, millis, deletedSpaces);
  }

  /** Ends the run that these writers hold the bands of. */
  static UndoRun finish(List<UndoRunWriter> bands, long span, long millis, long deletedSpaces) {
    bands.forEach(band -> band.endBlock(Long.MAX_VALUE));
    long bytes = bands.stream().mapToLong(band -> band.bytes).sum();
    List<Long> spaces = bands.stream().map(band -> band.changedSpaces).toList();
    return new UndoRun(bands.getFirst().last, span, millis, bytes, spaces, deletedSpaces, true);
  }

  private void startRecord(byte[] key, int length, long firstSeqno) {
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
    previousKey.truncate(shared);
    previousKey.put(key, shared, length - shared);
  }

  /** Ends a block that holds the last key's records that begin before a sequence number. */
  private void endBlock(long beforeSeqno) {
    if (block.size() > 0) {
      byte[] boundary = UndoRun.boundary(previousKey.toArray(), beforeSeqno);
      blocks.accept(boundary, block);
      bytes += boundary.length + block.size();
      block.truncate(0);
    }
  }
}
