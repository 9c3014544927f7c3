package io.tidemark.store.engine.rocks.recordformat;

import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.KeyHash;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * The stamp, offset and owner of each row of a file that is not finished, in flat arrays. One
 * thread adds to it, and any may read what it has {@linkplain #publish published}.
 *
 * <p>Owners are numbered as they first appear. Their table leaves the processor's cache between two
 * drains, so it is searched for many rows at once, whose waits for memory then overlap.
 */
public final class RowTable {
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

  // These decide where files end, so they are part of the format.
  private static final int ROW_WEIGHT = 16;
  private static final int OWNER_WEIGHT = 80;
  private static final int ROWS_IN_SEARCH = 128;

  // A name is an owner's number (4), its length (4) and its bytes.
  private static final int LENGTH = Integer.BYTES;
  private static final int BYTES = 2 * Integer.BYTES;

  /**
   * The first rows. These parts of the arrays never change.
   *
   * @param offsets where each row starts, and then where the last one ends
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Published(
      int count, long[] stamps, int[] offsets, int[] owners, byte[] names, int namesEnd) {
    /**
     * Gives the marked owners in the order of their numbers, from an earlier {@code namesEnd} on.
     */
    void forEachOwnerFrom(int start, Consumer<byte[]> action) {
      for (int at = start; at < namesEnd; ) {
        int end = at + BYTES + (int) INT.get(names, at + LENGTH);
        action.accept(Arrays.copyOfRange(names, at + BYTES, end));
        at = end;
      }
    }
  }

  private final ByteWriter names = new ByteWriter(1024);

  /** An owner's hash above one more than where its name lies, or zero. */
  private long[] slots = new long[4 * ROWS_IN_SEARCH];

  private int ownerCount;
  private int ownersWeight;

  private long[] stamps = new long[64];
  private int[] offsets = new int[stamps.length + 1];
  private int[] owners = new int[stamps.length];
  private int count;

  // The owners of the last rows, which have yet to be searched for.
  private final ByteWriter waiting = new ByteWriter(1024);
  private final int[] waitingStarts = new int[ROWS_IN_SEARCH + 1];
  private final int[] waitingHashes = new int[ROWS_IN_SEARCH];
  private int waitingCount;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the prefetch.
  private int prefetchSink;

  private volatile Published published =
      new Published(0, stamps, offsets, owners, names.array(), 0);

  /** Adds the next row, by its marked owner and where its frame ends. */
  public void add(byte[] array, int from, int to, long stamp, int endOffset) {
    if (count == stamps.length) {
      stamps = Arrays.copyOf(stamps, 2 * count);
      offsets = Arrays.copyOf(offsets, 2 * count + 1);
      owners = Arrays.copyOf(owners, 2 * count);
    }
    stamps[count++] = stamp;
    offsets[count] = endOffset;
    waitingHashes[waitingCount++] = (int) KeyHash.of(array, from, to - from);
    waitingStarts[waitingCount] = waiting.put(array, from, to - from).size();
    if (count % ROWS_IN_SEARCH == 0) {
      searchOwners();
      ownersWeight = OWNER_WEIGHT * ownerCount + names.size();
    }
  }

  public void publish() {
    searchOwners();
    published = new Published(count, stamps, offsets, owners, names.array(), names.size());
  }

  Published published() {
    return published;
  }

  /** About how much memory an index of these rows needs. It does not depend on {@link #publish}. */
  public int weight() {
    return ROW_WEIGHT * count + ownersWeight;
  }

  private void searchOwners() {
    if (2 * (ownerCount + ROWS_IN_SEARCH) > slots.length) {
      grow();
    }
    int touched = 0;
    for (int i = 0; i < waitingCount; i++) {
      int name = (int) slots[waitingHashes[i] & (slots.length - 1)];
      int last = name + BYTES - 2 + waitingStarts[i + 1] - waitingStarts[i];
      touched += names.array()[name] + names.array()[Math.min(last, names.array().length - 1)];
    }
    prefetchSink += touched;
    for (int i = 0; i < waitingCount; i++) {
      owners[count - waitingCount + i] =
          numberOf(waitingHashes[i], waitingStarts[i], waitingStarts[i + 1]);
    }
    waiting.truncate(0);
    waitingCount = 0;
  }

  private int numberOf(int hash, int from, int to) {
    int slot = hash & (slots.length - 1);
    for (; slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
      int name = (int) slots[slot] - 1;
      if ((int) (slots[slot] >>> Integer.SIZE) == hash && isNamed(name, from, to)) {
        return (int) INT.get(names.array(), name);
      }
    }
    int name = names.skip(BYTES);
    names.put(waiting.array(), from, to - from);
    INT.set(names.array(), name, ownerCount);
    INT.set(names.array(), name + LENGTH, to - from);
    slots[slot] = (long) hash << Integer.SIZE | (name + 1);
    return ownerCount++;
  }

  private boolean isNamed(int name, int from, int to) {
    int end = name + BYTES + (int) INT.get(names.array(), name + LENGTH);
    return Arrays.equals(names.array(), name + BYTES, end, waiting.array(), from, to);
  }

  private void grow() {
    long[] old = slots;
    slots = new long[2 * old.length];
    for (long entry : old) {
      int slot = (int) (entry >>> Integer.SIZE) & (slots.length - 1);
      while (entry != 0 && slots[slot] != 0) {
        slot = (slot + 1) & (slots.length - 1);
      }
      slots[slot] |= entry;
    }
  }
}
