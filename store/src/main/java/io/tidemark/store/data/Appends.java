package io.tidemark.store.data;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Where the rows lie that one batch appends to record tables, in commit order. Their values stay in
 * the batch's payload. Whoever encodes or first decodes the batch makes this list, and the window,
 * the record's index and the receipts' tree all read it. It never changes.
 */
public final class Appends {
  // A row's numbers. The place of a value that is not in the payload is the complement of its place
  // among the keys.
  private static final int KEY_AT = 0;
  private static final int KEY_LENGTH = 1;
  private static final int VALUE_AT = 2;
  private static final int VALUE_LENGTH = 3;
  private static final int NUMBERS = 4;

  private static final int OVERHEAD_BYTES = 160;
  private static final byte[] NO_PAYLOAD = {};
  private static final Appends NONE = new Appends(0, NO_PAYLOAD, NO_PAYLOAD, new int[0], 0);

  private final long term;
  private final byte[] payload;
  private final byte[] keys;
  private final int[] places;
  private final int count;

  private Appends(long term, byte[] payload, byte[] keys, int[] places, int count) {
    this.term = term;
    this.payload = payload;
    this.keys = keys;
    this.places = places;
    this.count = count;
  }

  /** Whether a put of this key, by the transaction with this sequence number, is an append. */
  public static boolean isAppend(ByteSlice key, long seqno) {
    return seqnoOf(key) == seqno;
  }

  /** The only transaction that can have appended this key, or -1 if it is none of the record. */
  public static long seqnoOf(ByteSlice key) {
    return key.firstByte() == Family.RECORD.code() && key.length() > Stamp.BYTES
        ? Stamp.seqno(key.array(), key.end())
        : -1;
  }

  /** That of its rows, if it has any. */
  public long term() {
    return term;
  }

  public int count() {
    return count;
  }

  /** Whether the values lie in the payload, and not in a copy. */
  public boolean holdsPayload() {
    return payload.length > 0;
  }

  /** The heap that it holds on to, which may include the whole payload. */
  public long heldBytes() {
    return (long) places.length * Integer.BYTES + keys.length + payload.length + OVERHEAD_BYTES;
  }

  public long seqno(int row) {
    return Stamp.seqno(keys, keyEnd(places, row));
  }

  /** The row's place among those of its transaction. */
  public int number(int row) {
    return Stamp.number(keys, keyEnd(places, row));
  }

  /** Points the slice at the row's stored key, and returns it. */
  public ByteSlice key(int row, ByteSlice into) {
    return into.set(keys, places[row * NUMBERS + KEY_AT], places[row * NUMBERS + KEY_LENGTH]);
  }

  /** Points the slice at the row's value, and returns it. */
  public ByteSlice value(int row, ByteSlice into) {
    int at = places[row * NUMBERS + VALUE_AT];
    return into.set(
        at < 0 ? keys : payload, at < 0 ? ~at : at, places[row * NUMBERS + VALUE_LENGTH]);
  }

  /**
   * Brings rows that have left the processor's cache back, all at once. Reading them would
   * otherwise wait for memory row by row.
   */
  public void prefetch() {
    if (Words.touch(keys) + Words.touch(payload) == Integer.MIN_VALUE) {
      Thread.onSpinWait(); // Harmless, and keeps the compiler from dropping the reads.
    }
  }

  /** A copy of the row's value. */
  public Versioned version(int row) {
    return new Versioned(term, seqno(row), value(row, new ByteSlice()).toArray());
  }

  /** The first row above a sequence number, or the count if there is none. */
  public int firstAbove(long seqno) {
    return firstFrom(seqno, Integer.MAX_VALUE);
  }

  /** A copy of the row with this key of the record, if the batch has it. */
  public @Nullable Versioned find(ByteSlice key) {
    long seqno = seqnoOf(key);
    int number = Stamp.number(key.array(), key.end());
    var listed = new ByteSlice();
    for (int row = firstFrom(seqno, number);
        row < count && seqno(row) == seqno && number(row) == number;
        row++) {
      if (key(row, listed).matches(key)) {
        return version(row);
      }
    }
    return null;
  }

  private int firstFrom(long seqno, int number) {
    int low = 0;
    int high = count;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (seqno(middle) < seqno || (seqno(middle) == seqno && number(middle) < number)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static int keyEnd(int[] places, int row) {
    return places[row * NUMBERS + KEY_AT] + places[row * NUMBERS + KEY_LENGTH];
  }

  /** Lists the rows of one batch after another. It takes them transaction by transaction. */
  public static final class Builder {
    private final ByteWriter keys = new ByteWriter(1024);
    private int[] places = new int[16 * NUMBERS];
    private int count;

    /** How much of the payload the values take. */
    private int payloadBytes;

    public void clear() {
      payloadBytes = 0;
      keys.truncate(0);
      count = 0;
    }

    /** Adds a row whose value lies in the payload. */
    public void add(ByteSlice key, int valueAt, int valueLength) {
      int row = nextRow();
      // A batch need not have a transaction's rows in their order.
      for (; row > 0 && follows(row - 1, key); row--) {
        System.arraycopy(places, (row - 1) * NUMBERS, places, row * NUMBERS, NUMBERS);
      }
      set(row, key, valueAt, valueLength);
    }

    /** The same for a row that follows all others, and whose key gets its stamp here. */
    public void add(ByteSlice unstamped, long seqno, int number, int valueAt, int valueLength) {
      set(nextRow(), unstamped, valueAt, valueLength);
      Stamp.put(keys.array(), keys.size() - Stamp.BYTES, seqno, number);
    }

    /** Adds a row whose value the payload has in another form. */
    public void add(ByteSlice key, ByteSlice value) {
      int at = keys.size();
      keys.put(value);
      add(key, ~at, value.length());
    }

    /** The rows so far, uncopied. They hold until the builder or the payload is next changed. */
    public Appends peek(long term, byte[] payload) {
      return new Appends(term, payload, keys.array(), places, count);
    }

    /** It copies the values if they would keep a payload alive that is mostly other writes. */
    public Appends build(long term, byte[] payload) {
      if (count == 0) {
        return NONE;
      }
      int[] own = Arrays.copyOf(places, count * NUMBERS);
      if (2L * payloadBytes >= payload.length) {
        return new Appends(term, payload, keys.toArray(), own, count);
      }
      byte[] all = Arrays.copyOf(keys.array(), keys.size() + payloadBytes);
      for (int at = 0, end = keys.size(); at < own.length; at += NUMBERS) {
        if (own[at + VALUE_AT] >= 0) {
          System.arraycopy(payload, own[at + VALUE_AT], all, end, own[at + VALUE_LENGTH]);
          own[at + VALUE_AT] = ~end;
          end += own[at + VALUE_LENGTH];
        }
      }
      return new Appends(term, NO_PAYLOAD, all, own, count);
    }

    private int nextRow() {
      if (count * NUMBERS == places.length) {
        places = Arrays.copyOf(places, 2 * places.length);
      }
      return count++;
    }

    private void set(int row, ByteSlice key, int valueAt, int valueLength) {
      places[row * NUMBERS + KEY_AT] = keys.size();
      places[row * NUMBERS + KEY_LENGTH] = key.length();
      places[row * NUMBERS + VALUE_AT] = valueAt;
      places[row * NUMBERS + VALUE_LENGTH] = valueLength;
      keys.put(key);
      payloadBytes += valueAt < 0 ? 0 : valueLength;
    }

    private boolean follows(int row, ByteSlice key) {
      int end = keyEnd(places, row);
      return Stamp.number(keys.array(), end) > Stamp.number(key.array(), key.end())
          && Stamp.seqno(keys.array(), end) == Stamp.seqno(key.array(), key.end());
    }
  }
}
