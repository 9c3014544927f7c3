package io.tidemark.store.posting;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.RecordIndex.Place;
import io.tidemark.api.procedure.RecordIndexer;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.KeyHash;
import io.tidemark.store.data.Space;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The newest run, in flat arrays. One thread adds to it. What lies up to {@link #through} never
 * changes, and any thread may read that.
 */
final class OpenRun implements PostingRun {
  static final int POSTINGS_BETWEEN_MARKS = 2048;
  private static final int NONE = -1;

  private final long after;
  private final RecordIndexer indexer;
  private final Sink sink = new Sink();
  private volatile long through;

  /** The keys, end to end. Key {@code k} lies from {@code keyStarts[k]} to the next start. */
  private final ByteWriter keyBytes = new ByteWriter(1024);

  private int[] keyStarts = new int[257];
  private int[] lastOfKey = new int[256];
  private int keys;

  /** An open-addressed table. A slot has 32 bits of a key's hash, and its number plus one. */
  private long[] slots = new long[512];

  // One element for each posting. A key's postings are chained from its last.
  private long[] seqnos = new long[256];
  private long[] totals = new long[256];
  private int[] numbersAndTags = new int[256];
  private int[] previous = new int[256];
  private int postings;
  private int postingsAtMark;

  // The row that was added last.
  private @Nullable Table table;
  private Bytes rowKey = Bytes.EMPTY;
  private Bytes rowValue = Bytes.EMPTY;
  private long term;
  private long seqno;
  private int numberAndTag;
  private long dateMillis;

  OpenRun(long after, RecordIndexer indexer) {
    this.after = after;
    this.through = after;
    this.seqno = after;
    this.indexer = indexer;
  }

  @Override
  public long after() {
    return after;
  }

  @Override
  public long through() {
    return through;
  }

  int size() {
    return postings;
  }

  /** Adds the next row in commit order. If the indexer throws, the run must be thrown away. */
  synchronized void add(Table rowTable, Bytes key, Bytes value, long rowTerm) {
    long rowSeqno = RecordKey.seqno(key);
    if (rowSeqno > seqno && postings - postingsAtMark >= POSTINGS_BETWEEN_MARKS) {
      mark();
    }
    table = rowTable;
    rowKey = key;
    rowValue = value;
    term = rowTerm;
    seqno = rowSeqno;
    numberAndTag = RecordKey.number(key) << Character.SIZE | Place.tagOf(RecordKey.owner(key));
    indexer.index(rowTable, key, value, sink);
  }

  /** Lets readers see all that was added. The last transaction must be whole. */
  synchronized void mark() {
    if (seqno > through) {
      post(MARKS, dateMillis, false);
      postingsAtMark = postings;
      through = seqno;
    }
  }

  @Override
  public synchronized @Nullable Posting last(byte[] key, long throughSeqno) {
    int posting = lastOf(key);
    while (posting != NONE && seqnos[posting] > throughSeqno) {
      posting = previous[posting];
    }
    return posting == NONE ? null : posting(posting);
  }

  @Override
  public void offerAfter(byte[] key, long afterSeqno, Predicate<Posting> wanted) {
    List<Posting> found = new ArrayList<>();
    synchronized (this) {
      for (int at = lastOf(key); at != NONE && seqnos[at] > afterSeqno; at = previous[at]) {
        found.add(posting(at));
      }
    }
    var _ = found.reversed().stream().allMatch(wanted);
  }

  /** Names the last row. There must be one. */
  Anchor anchor() {
    return Anchor.of(Space.of(Objects.requireNonNull(table)).key(rowKey), term, rowValue.array());
  }

  /** Writes all postings in a file's order. Only the adding thread may call it. */
  void writeTo(RunWriter out) throws IOException {
    byte[] bytes = keyBytes.array();
    int[] chain = new int[postings];
    for (long sorted : keysInFileOrder()) {
      int key = (int) sorted;
      out.beginKey(bytes, keyStarts[key], keyStarts[key + 1] - keyStarts[key]);
      int length = 0;
      for (int at = lastOfKey[key]; at != NONE; at = previous[at]) {
        chain[length++] = at;
      }
      while (length > 0) {
        int at = chain[--length];
        out.add(seqnos[at], numbersAndTags[at], amountOf(at));
      }
    }
  }

  /** Each key's hash and number. */
  private long[] keysInFileOrder() {
    byte[] bytes = keyBytes.array();
    long[] order = new long[keys];
    for (int key = 0; key < keys; key++) {
      long hash = RunPages.hash(bytes, keyStarts[key], keyStarts[key + 1] - keyStarts[key]);
      order[key] = hash << Integer.SIZE | key;
    }
    Arrays.sort(order);
    for (int from = 0, to = 1; from < keys; from = to++) {
      while (to < keys && order[to] >> Integer.SIZE == order[from] >> Integer.SIZE) {
        to++;
      }
      if (to - from > 1) {
        long[] byBytes =
            Arrays.stream(order, from, to)
                .boxed()
                .sorted(this::compareKeys)
                .mapToLong(each -> each)
                .toArray();
        System.arraycopy(byBytes, 0, order, from, byBytes.length);
      }
    }
    return order;
  }

  private int compareKeys(long one, long other) {
    byte[] bytes = keyBytes.array();
    int first = (int) one;
    int second = (int) other;
    return Arrays.compare(
        bytes,
        keyStarts[first],
        keyStarts[first + 1],
        bytes,
        keyStarts[second],
        keyStarts[second + 1]);
  }

  private Posting posting(int at) {
    return new Posting(RunPages.place(seqnos[at], numbersAndTags[at]), amountOf(at), totals[at]);
  }

  private long amountOf(int at) {
    return totals[at] - (previous[at] == NONE ? 0 : totals[previous[at]]);
  }

  /** One row has one posting under a key. If {@code onlySum}, all rows between two marks have. */
  private void post(byte[] keyArray, long amount, boolean onlySum) {
    int key = intern(keyArray);
    int last = lastOfKey[key];
    long total = last == NONE ? amount : totals[last] + amount;
    boolean joins =
        last >= postingsAtMark
            && (onlySum || (seqnos[last] == seqno && numbersAndTags[last] == numberAndTag));
    int at = joins ? last : append(key, last);
    seqnos[at] = seqno;
    numbersAndTags[at] = numberAndTag;
    totals[at] = total;
  }

  private int append(int key, int last) {
    if (postings == seqnos.length) {
      int capacity = 2 * postings;
      seqnos = Arrays.copyOf(seqnos, capacity);
      totals = Arrays.copyOf(totals, capacity);
      numbersAndTags = Arrays.copyOf(numbersAndTags, capacity);
      previous = Arrays.copyOf(previous, capacity);
    }
    previous[postings] = last;
    lastOfKey[key] = postings;
    return postings++;
  }

  private int lastOf(byte[] key) {
    long slot = slots[slotOf(key, (int) KeyHash.of(key))];
    return slot == 0 ? NONE : lastOfKey[(int) slot - 1];
  }

  private int intern(byte[] key) {
    if (keys == lastOfKey.length) {
      growKeys();
    }
    int hash = (int) KeyHash.of(key);
    int slot = slotOf(key, hash);
    if (slots[slot] == 0) {
      lastOfKey[keys++] = NONE;
      keyStarts[keys] = keyBytes.put(key, 0, key.length).size();
      slots[slot] = (long) hash << Integer.SIZE | keys;
    }
    return (int) slots[slot] - 1;
  }

  /** The key's slot, or the free one where it belongs. */
  private int slotOf(byte[] key, int hash) {
    int mask = slots.length - 1;
    for (int slot = hash & mask; ; slot = (slot + 1) & mask) {
      int next = (int) slots[slot];
      if (next == 0
          || ((int) (slots[slot] >> Integer.SIZE) == hash
              && Arrays.equals(
                  keyBytes.array(), keyStarts[next - 1], keyStarts[next], key, 0, key.length))) {
        return slot;
      }
    }
  }

  private void growKeys() {
    lastOfKey = Arrays.copyOf(lastOfKey, 2 * keys);
    keyStarts = Arrays.copyOf(keyStarts, 2 * keys + 1);
    long[] larger = new long[2 * slots.length];
    for (long entry : slots) {
      if (entry != 0) {
        int slot = (int) (entry >> Integer.SIZE) & (larger.length - 1);
        while (larger[slot] != 0) {
          slot = (slot + 1) & (larger.length - 1);
        }
        larger[slot] = entry;
      }
    }
    slots = larger;
  }

  private final class Sink implements RecordIndexer.Postings {
    @Override
    public void list(Bytes key, long amount) {
      post(checked(key), amount, false);
    }

    @Override
    public void add(Bytes key, long amount) {
      post(checked(key), amount, true);
    }

    @Override
    public void date(long millis) {
      dateMillis = millis;
    }

    private static byte[] checked(Bytes key) {
      if (key.isEmpty() || key.length() > RecordIndexer.KEY_BYTES) {
        throw new IllegalArgumentException("a key in the index has " + key.length() + " bytes");
      }
      return key.array();
    }
  }
}
