package io.tidemark.store.window;

import io.tidemark.store.data.ByteSlice;
import io.tidemark.store.data.Words;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * When each table was last written in one generation, so that a scan of a quiet table need not look
 * at the writes of the busy ones. Tables that share a slot seem as busy as the busiest of them. One
 * thread notes, and any thread asks.
 */
final class WrittenTables {
  private static final int SLOT_BITS = 8;
  private static final long EACH_BYTE = 0x01010101_01010101L;

  private final AtomicLongArray lastSeqnos = new AtomicLongArray(1 << SLOT_BITS);

  /** It goes by a stored key's family, and by the first seven bytes of its table's name. */
  static int slotOf(ByteSlice key) {
    long head = Words.head(key.array(), key.offset(), key.length());
    long name = head >>> Byte.SIZE;
    long zeros = (name - EACH_BYTE) & ~name & (EACH_BYTE << 7);
    long table = head & ((zeros ^ (zeros - 1)) << Byte.SIZE | 0xFF);
    return (int) ((table * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SLOT_BITS));
  }

  /** Call it before the write is published. */
  void note(ByteSlice key, long seqno) {
    lastSeqnos.setOpaque(slotOf(key), seqno);
  }

  /** False only if none of the spans' tables was written above the sequence number. */
  boolean mayHaveAbove(Spans spans, long seqno) {
    for (int slot : spans.tableSlots()) {
      if (lastSeqnos.getOpaque(slot) > seqno) {
        return true;
      }
    }
    return false;
  }
}
