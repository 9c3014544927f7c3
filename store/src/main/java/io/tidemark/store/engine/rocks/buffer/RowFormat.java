package io.tidemark.store.engine.rocks.buffer;

import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;

/**
 * How a row lies in a write buffer. A <em>row</em> is a key with all the <em>states</em> that it
 * has had since the last flush: first its <em>prior</em>, which is the value that the first write
 * replaced, and then one for each write. So a row is both the key's value and its history.
 *
 * <pre>
 * row   = head (8), newest value's length (4), key's length (4), key padded to words, first chunk
 * head  = the newest chunk's offset from the row (4), its room for states (2), its states (2)
 * chunk = the head as it was before this chunk, or zero (8), state*
 * state = sequence number (8), term (8), a value of eight bytes (8)
 *       | the sequence number's complement (8), term (8), value's offset from the row (4), length (4)
 * </pre>
 *
 * <p>A state never changes. The writer adds one to the newest chunk, or to a new chunk of twice the
 * size, and then publishes the head. So readers need no lock, and a key's history lies in a few
 * pieces however its writes were mixed with others.
 */
final class RowFormat {
  /** The length of a delete's value. */
  static final int DELETED = -1;

  static final int NEWEST_LENGTH_AT = 8;
  static final int KEY_LENGTH_AT = 12;
  static final int KEY_AT = 16;

  static final int CHUNK_HEADER_BYTES = Long.BYTES;
  static final int MOST_STATES_IN_CHUNK = 256;

  static final int TERM_AT = 8;
  static final int VALUE_AT = 16;
  static final int STATE_BYTES = 24;

  private static final VarHandle HEAD = JAVA_LONG.varHandle();

  private RowFormat() {}

  /** Rounds a length up to whole words. */
  static int padded(int bytes) {
    return (bytes + Long.BYTES - 1) & -Long.BYTES;
  }

  static int keyLength(MemorySegment memory, long row) {
    return memory.get(JAVA_INT_UNALIGNED, row + KEY_LENGTH_AT);
  }

  static int chunkBytes(int room) {
    return CHUNK_HEADER_BYTES + room * STATE_BYTES;
  }

  static long head(int chunkOffset, int room, int count) {
    return (long) chunkOffset << Integer.SIZE | (long) room << Character.SIZE | count;
  }

  static long acquireHead(MemorySegment memory, long row) {
    return (long) HEAD.getAcquire(memory, row);
  }

  static void publishHead(MemorySegment memory, long row, long head) {
    HEAD.setRelease(memory, row, head);
  }

  static long chunkOffset(long head) {
    return head >> Integer.SIZE;
  }

  static int room(long head) {
    return (char) (head >>> Character.SIZE);
  }

  static int count(long head) {
    return (char) head;
  }

  /** The offset from the row of one of the states in a head's chunk. */
  static long stateOffset(long head, int index) {
    return chunkOffset(head) + chunkBytes(index);
  }

  /** What a state holds in place of a value that does not have eight bytes. */
  static long pointer(int offset, int length) {
    return (long) offset << Integer.SIZE | Integer.toUnsignedLong(length);
  }

  /** The sequence number in a state's first word. */
  static long seqno(long word) {
    return word ^ word >> (Long.SIZE - 1);
  }
}
