package io.tidemark.store.engine.rocks;

import io.tidemark.api.TxId;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Space;
import java.util.Arrays;
import java.util.List;

/** Packs undo records, given in key order, into the blocks that {@link UndoBlock} reads. */
final class UndoRunWriter {
  /** Large enough that RocksDB's cost per put vanishes, small enough to read for one key. */
  private static final int BLOCK_BYTES = 16 << 10;

  private final Writes writes;
  private final TxId last;
  private final boolean young;
  private final int tier;
  private final ByteWriter block = new ByteWriter(2 * BLOCK_BYTES);
  private final ByteWriter states = new ByteWriter(1024);
  private final ByteWriter previousKey = new ByteWriter(256);
  private long bytes;
  private long spaceBit;
  private int spaceLength;
  private long changedSpaces;
  private long deletedSpaces;

  UndoRunWriter(Writes writes, TxId last, boolean young) {
    this(writes, last, young, 0);
  }

  UndoRunWriter(Writes writes, TxId last, boolean young, int tier) {
    this.tier = tier;
    this.writes = writes;
    this.last = last;
    this.young = young;
  }

  /** Records the states that a change replaced. An insert replaces none, and costs nothing. */
  void add(Change change) {
    // A delete with no state before it found nothing to delete.
    Write first = change.first.isDelete() ? change.first.next : change.first;
    if (first == null || first.next == null) {
      return;
    }
    states.truncate(0);
    long seqno = first.seqno;
    boolean deletes = false;
    for (Write state = first; state != null; state = state.next) {
      states.putNumber(state.seqno - seqno).putNumber(state.term);
      seqno = state.seqno;
      if (state.isDelete()) {
        states.putNumber(UndoBlock.DELETED);
        deletes = true;
      } else if (state.next == null) {
        states.putNumber(UndoBlock.STORED_LATER);
      } else {
        states.putNumber(UndoBlock.VALUE + state.length);
        states.put(state.array, state.offset, state.length);
      }
    }
    putKey(change.key, change.key.length);
    block.putNumber(first.seqno).putSized(states.array(), 0, states.size());
    deletedSpaces |= deletes ? spaceBit : 0;
  }

  /** Copies the record that {@code source} is on. */
  void copy(UndoBlock source) {
    putKey(source.keyArray(), source.keyLength());
    source.copyRecord(block);
  }

  /** Ends a young run, which has this one tier. */
  UndoRun finish(long millis) {
    return finish(List.of(this), 0, millis, deletedSpaces);
  }

  /** Ends the run that these writers hold the tiers of. */
  static UndoRun finish(List<UndoRunWriter> tiers, long span, long millis, long deletedSpaces) {
    tiers.forEach(UndoRunWriter::endBlock);
    long bytes = tiers.stream().mapToLong(tier -> tier.bytes).sum();
    List<Long> spaces = tiers.stream().map(tier -> tier.changedSpaces).toList();
    return new UndoRun(tiers.getFirst().last, span, millis, bytes, spaces, deletedSpaces);
  }

  private void putKey(byte[] key, int length) {
    int shared = Arrays.mismatch(previousKey.array(), 0, previousKey.size(), key, 0, length);
    if (shared < 0) {
      // A key's records stay in one block, which is named after its last key.
      block.putNumber(length).putNumber(0);
      return;
    }
    boolean newSpace = shared < spaceLength || spaceLength == 0;
    if (newSpace) {
      spaceLength = Space.prefixLength(key, 0);
      spaceBit = UndoRun.spaceBit(key);
      changedSpaces |= spaceBit;
    }
    if (newSpace || block.size() >= BLOCK_BYTES) {
      endBlock();
      shared = 0;
    }
    block.putNumber(shared).putSized(key, shared, length - shared);
    previousKey.truncate(shared);
    previousKey.put(key, shared, length - shared);
  }

  private void endBlock() {
    if (block.size() > 0) {
      byte[] key = UndoRun.blockKey(last.seqno(), tier, previousKey.toArray());
      writes.put(UndoRun.column(young), key, block);
      bytes += key.length + block.size();
      block.truncate(0);
    }
  }
}
