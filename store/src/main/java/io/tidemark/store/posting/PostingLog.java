package io.tidemark.store.posting;

import io.tidemark.store.data.KeyHash;
import io.tidemark.store.data.Words;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The postings of one range of hashes, end to end in one array, in the order in which they came.
 * Each is named by where it lies. Adding one reads no old posting, and so hardly waits for memory.
 * Instead a reader follows a chain that several keys share, and adds up the amounts itself. It is
 * not thread-safe.
 *
 * <pre>
 * posting = sequence number (8), amount (8), row's number and tag (4), previous in its chain (4),
 *           key's length (1), key
 * </pre>
 */
final class PostingLog {
  /** The name of no posting. */
  static final int NONE = 0;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private static final int AMOUNT = 8;
  private static final int NUMBER_AND_TAG = 16;
  private static final int PREVIOUS = 20;
  private static final int KEY_LENGTH = 24;
  private static final int KEY = 25;

  /** So few that the heads of all logs stay in the processor's cache. */
  private static final int CHAINS = 256;

  private static final int CACHE_LINE_BYTES = 64;

  private final int[] heads = new int[CHAINS];
  private byte[] bytes;
  private int end = NONE + 1;

  /** For each posting, its key's {@link RunPages#hash} above its name. */
  private long[] order;

  private int count;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the prefetch.
  private int prefetchSink;

  PostingLog() {
    this(1024, 64);
  }

  private PostingLog(int expectedBytes, int expectedCount) {
    bytes = new byte[expectedBytes];
    order = new long[expectedCount];
  }

  /** An empty one that can hold a little more than this one without growing. */
  PostingLog emptyOfLikeSize() {
    return new PostingLog(end + end / 4, count + count / 4 + 1);
  }

  /** The name that the next posting will get. */
  int end() {
    return end;
  }

  /**
   * Adds to the key's newest posting if that lies at or after {@code joinFrom}, or makes one. It
   * says whether it has made one.
   */
  boolean post(byte[] key, int hash, long seqno, int numberAndTag, long amount, int joinFrom) {
    int chain = chainOf(hash);
    int at = heads[chain] < joinFrom ? NONE : firstOf(key, heads[chain], joinFrom);
    long sum = amount;
    boolean isNew = at == NONE;
    if (isNew) {
      at = append(key, hash, chain);
    } else {
      sum += amount(at);
    }
    LONG.set(bytes, at, seqno);
    LONG.set(bytes, at + AMOUNT, sum);
    INT.set(bytes, at + NUMBER_AND_TAG, numberAndTag);
    return isNew;
  }

  /** The key's newest posting, or {@link #NONE}. */
  int newestOf(byte[] key) {
    return firstOf(key, heads[chainOf(RunPages.hash(key, 0, key.length))], NONE + 1);
  }

  /** The key's posting before this one, or {@link #NONE}. */
  int before(int posting, byte[] key) {
    return firstOf(key, (int) INT.get(bytes, posting + PREVIOUS), NONE + 1);
  }

  long seqno(int posting) {
    return (long) LONG.get(bytes, posting);
  }

  long amount(int posting) {
    return (long) LONG.get(bytes, posting + AMOUNT);
  }

  int numberAndTag(int posting) {
    return (int) INT.get(bytes, posting + NUMBER_AND_TAG);
  }

  /** Writes all postings in a file's order. It changes nothing that a reader looks at. */
  void writeTo(RunWriter out) throws IOException {
    Arrays.sort(order, 0, count);
    // A log fits the processor's cache, and reading it through is the quickest way to get it there.
    int touched = 0;
    for (int at = 0; at < end; at += CACHE_LINE_BYTES) {
      touched += bytes[at];
    }
    prefetchSink += touched;
    for (int from = 0; from < count; ) {
      from = writeOneHash(from, out);
    }
  }

  /** Returns where the next hash's postings start. */
  private int writeOneHash(int from, RunWriter out) throws IOException {
    int first = (int) order[from];
    int to = from + 1;
    boolean isOneKey = true;
    for (; to < count && (order[to] ^ order[from]) >>> Integer.SIZE == 0; to++) {
      isOneKey &= haveOneKey(first, (int) order[to]);
    }
    if (!isOneKey) {
      sortByKey(from, to);
    }
    for (int i = from; i < to; i++) {
      int at = (int) order[i];
      if (i == from || !isOneKey) {
        out.beginKey(bytes, at + KEY, keyLength(at));
      }
      out.add(seqno(at), numberAndTag(at), amount(at));
    }
    return to;
  }

  private boolean haveOneKey(int one, int other) {
    return Arrays.equals(
        bytes,
        one + KEY,
        one + KEY + keyLength(one),
        bytes,
        other + KEY,
        other + KEY + keyLength(other));
  }

  private void sortByKey(int from, int to) {
    long[] sorted =
        Arrays.stream(order, from, to)
            .boxed()
            .sorted((one, other) -> compareKeys(one.intValue(), other.intValue()))
            .mapToLong(each -> each)
            .toArray();
    System.arraycopy(sorted, 0, order, from, sorted.length);
  }

  private int append(byte[] key, int hash, int chain) {
    int at = end;
    end = Math.addExact(at, KEY + key.length);
    if (end > bytes.length) {
      bytes = Arrays.copyOf(bytes, end + end / 2);
    }
    if (count == order.length) {
      order = Arrays.copyOf(order, 2 * count);
    }
    INT.set(bytes, at + PREVIOUS, heads[chain]);
    bytes[at + KEY_LENGTH] = (byte) key.length;
    Words.append(key, 0, bytes, at + KEY, key.length);
    order[count++] = (long) hash << Integer.SIZE | at;
    heads[chain] = at;
    return at;
  }

  /** The key's first posting along a chain, as far back as {@code least}. */
  private int firstOf(byte[] key, int start, int least) {
    for (int at = start; at >= least; at = (int) INT.get(bytes, at + PREVIOUS)) {
      if (Arrays.equals(bytes, at + KEY, at + KEY + keyLength(at), key, 0, key.length)) {
        return at;
      }
    }
    return NONE;
  }

  private int compareKeys(int one, int other) {
    return Arrays.compare(
        bytes,
        one + KEY,
        one + KEY + keyLength(one),
        bytes,
        other + KEY,
        other + KEY + keyLength(other));
  }

  private int keyLength(int posting) {
    return Byte.toUnsignedInt(bytes[posting + KEY_LENGTH]);
  }

  private static int chainOf(int hash) {
    return (int) KeyHash.of(hash) & (CHAINS - 1);
  }
}
