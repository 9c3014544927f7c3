package io.tidemark.store.posting;

import io.tidemark.api.Bytes;
import io.tidemark.api.Limits;
import io.tidemark.api.procedure.RecordIndex.Place;
import io.tidemark.api.procedure.RecordIndexer;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.api.procedure.Table;
import io.tidemark.store.app.InBulk;
import io.tidemark.store.data.Appends;
import io.tidemark.store.data.ByteSlice;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.os.LentArrays;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The newest run, in memory. One thread adds to it. What lies up to {@link #through} never changes,
 * and any thread may read that.
 */
final class OpenRun implements PostingRun {
  static final int POSTINGS_BETWEEN_MARKS = 2048;

  /** A run cannot end inside a transaction, so this bounds how far one takes it past being full. */
  static final long MOST_BYTES_OF_TRANSACTION = 48 << 20;

  /** With this many bytes of keys a run is full, even if it has few postings. */
  private static final long KEY_BYTES_IN_RUN =
      Math.min(24 << 20, Runtime.getRuntime().maxMemory() / 32);

  /** What a posting takes in memory beside its key. */
  private static final int POSTING_BYTES = 33;

  private static final int LOGS = Long.SIZE;

  // How much a rebuild gathers for an indexer that runs on another thread.
  private static final int MOST_GATHERED_ROWS = 512;
  private static final int MOST_GATHERED_BYTES = 1 << 20;

  private final long after;
  private final RecordIndexer indexer;
  private final Sink sink = new Sink();
  private final LentArrays lentKeys = new LentArrays();
  private final LentArrays lentValues = new LentArrays();
  private final LentArrays lentNames = new LentArrays();
  private volatile long through;

  /** Rows of one term that wait for such an indexer. Going there costs more than ten rows. */
  private final List<InBulk.Indexer.Input> gathered = new ArrayList<>();

  private long gatheredTerm;
  private long gatheredBytes;

  /** Twice what the indexer took in its last call, so that a run ends soon after it is full. */
  private int mostGatheredRows = 1;

  /** In the order of their hashes. */
  private final PostingLog[] logs;

  private int count;
  private long keyBytes;
  private long bytesBeforeTransaction;
  private int postingsAtMark;
  private long firstSeqno = Long.MAX_VALUE;

  // Where each log's postings since the last mark begin, and those of the last row.
  private final int[] markStarts = new int[LOGS];
  private final int[] rowStarts = new int[LOGS];

  /** A bit for each log in which the last row is listed. The others have no {@link #rowStarts}. */
  private long logsOfRow;

  // The row that was added last.
  private @Nullable Table table;
  private Bytes rowKey = Bytes.EMPTY;
  private Bytes rowValue = Bytes.EMPTY;
  private long term;
  private long seqno;
  private int numberAndTag;
  private long dateMillis;

  OpenRun(long after, RecordIndexer indexer) {
    this(after, indexer, Stream.generate(PostingLog::new).limit(LOGS));
  }

  private OpenRun(long after, RecordIndexer indexer, Stream<PostingLog> empty) {
    this.logs = empty.toArray(PostingLog[]::new);
    Arrays.setAll(markStarts, log -> logs[log].end());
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
    return count;
  }

  boolean isFull(int mostPostings) {
    return count >= mostPostings || keyBytes >= KEY_BYTES_IN_RUN;
  }

  /** That of its first posting. There must be one. */
  long firstSeqno() {
    return firstSeqno;
  }

  /** The empty run that follows this one's last mark. */
  OpenRun successor() {
    return new OpenRun(through, indexer, Stream.of(logs).map(PostingLog::emptyOfLikeSize));
  }

  /** Adds a batch's rows above a sequence number, as far as they are in these tables. */
  synchronized void addAll(Appends rows, long afterSeqno, RecordTables tables) {
    var key = new ByteSlice();
    var value = new ByteSlice();
    rows.prefetch();
    for (int row = rows.firstAbove(afterSeqno); row < rows.count(); row++) {
      RecordTables.Known known = tables.of(rows.key(row, key));
      if (known != null) {
        rows.value(row, value);
        Bytes lent = lentValues.copy(value.array(), value.offset(), value.end());
        add(known.table, known.userKey(key, lentKeys), lent, rows.term());
      }
    }
    addGathered();
  }

  private void addGathered() {
    if (gathered.isEmpty() || !(indexer instanceof InBulk.Indexer bulk)) {
      return;
    }
    List<InBulk.Indexer.Input> rows = List.copyOf(gathered);
    gathered.clear();
    gatheredBytes = 0;
    for (int done = 0; done < rows.size(); ) {
      var results = bulk.forFirstOf(rows.subList(done, rows.size()));
      mostGatheredRows = Math.min(MOST_GATHERED_ROWS, 2 * results.size());
      for (var postings : results) {
        InBulk.Indexer.Input row = rows.get(done++);
        beginRow(row.table(), row.key(), row.value(), gatheredTerm);
        Objects.requireNonNull(postings).accept(sink);
        endRow();
      }
    }
  }

  /** Adds the state's next row in commit order, if it is in these tables. */
  synchronized void addStored(byte[] storedKey, Versioned row, RecordTables tables) {
    RecordTables.Known known = tables.of(ByteSlice.of(storedKey));
    if (known != null) {
      add(known.table, Space.userKey(storedKey), row.bytes(), row.term());
    }
    if (gathered.size() >= mostGatheredRows || gatheredBytes >= MOST_GATHERED_BYTES) {
      addGathered();
    }
  }

  /**
   * Adds the next row in commit order, by the next {@link #mark} at the latest. If the indexer
   * throws, the run must be thrown away.
   */
  synchronized void add(Table rowTable, Bytes key, Bytes value, long rowTerm) {
    if (indexer instanceof InBulk.Indexer) {
      gather(rowTable, Bytes.copyOf(key.array()), Bytes.copyOf(value.array()), rowTerm);
    } else {
      beginRow(rowTable, key, value, rowTerm);
      indexer.index(rowTable, key, value, sink);
      endRow();
    }
  }

  private void gather(Table rowTable, Bytes key, Bytes value, long rowTerm) {
    if (rowTerm != gatheredTerm) {
      addGathered();
    }
    gathered.add(new InBulk.Indexer.Input(rowTable, key, value));
    gatheredTerm = rowTerm;
    gatheredBytes += key.length() + value.length();
  }

  private void beginRow(Table rowTable, Bytes key, Bytes value, long rowTerm) {
    long rowSeqno = RecordKey.seqno(key);
    if (rowSeqno > seqno && count - postingsAtMark >= POSTINGS_BETWEEN_MARKS) {
      mark();
    }
    if (rowSeqno > seqno) {
      bytesBeforeTransaction = bytes();
    }
    table = rowTable;
    rowKey = key;
    rowValue = value;
    term = rowTerm;
    seqno = rowSeqno;
    Bytes owner = lentNames.copy(key.array(), 0, key.length() - RecordKey.STAMP_BYTES);
    numberAndTag = RecordKey.number(key) << Character.SIZE | Place.tagOf(owner);
    logsOfRow = 0;
  }

  private void endRow() {
    Limits.require(
        "the size of a transaction's postings",
        bytes() - bytesBeforeTransaction,
        MOST_BYTES_OF_TRANSACTION);
  }

  private long bytes() {
    return keyBytes + (long) count * POSTING_BYTES;
  }

  /** Lets readers see all that was added. The last transaction must be whole. */
  synchronized void mark() {
    addGathered();
    if (seqno > through) {
      int hash = hashOf(MARKS);
      post(MARKS, hash, dateMillis, logs[logOf(hash)].end());
      postingsAtMark = count;
      Arrays.setAll(markStarts, log -> logs[log].end());
      through = seqno;
    }
  }

  @Override
  public synchronized @Nullable Posting last(byte[] key, long throughSeqno) {
    PostingLog postings = logs[logOf(hashOf(key))];
    int at = postings.newestOf(key);
    while (at != PostingLog.NONE && postings.seqno(at) > throughSeqno) {
      at = postings.before(at, key);
    }
    return at == PostingLog.NONE ? null : posting(postings, at, totalThrough(postings, at, key));
  }

  @Override
  public void offerAfter(byte[] key, long afterSeqno, Predicate<Posting> wanted) {
    List<Posting> found = new ArrayList<>();
    synchronized (this) {
      PostingLog postings = logs[logOf(hashOf(key))];
      int at = postings.newestOf(key);
      long total = totalThrough(postings, at, key);
      for (;
          at != PostingLog.NONE && postings.seqno(at) > afterSeqno;
          at = postings.before(at, key)) {
        found.add(posting(postings, at, total));
        total -= postings.amount(at);
      }
    }
    var _ = found.reversed().stream().allMatch(wanted);
  }

  /** Names the last row. There must be one. */
  Anchor anchor() {
    return Anchor.of(Space.of(Objects.requireNonNull(table)).key(rowKey), term, rowValue.array());
  }

  /**
   * Marks the run, which must have a row, and writes it out. Only the adding thread may call it.
   */
  RunFile writeInto(Path folder) throws IOException {
    mark();
    var trailer = new RunPages.Trailer(indexer.version(), after, through, 0, anchor());
    try (var out = new RunWriter(folder, trailer)) {
      writeTo(out);
      return out.finish();
    }
  }

  /** Writes all postings in a file's order. Only the adding thread may call it. */
  void writeTo(RunWriter out) throws IOException {
    for (PostingLog log : logs) {
      log.writeTo(out);
    }
  }

  private void post(byte[] key, int hash, long amount, int joinFrom) {
    firstSeqno = Math.min(firstSeqno, seqno);
    if (logs[logOf(hash)].post(key, hash, seqno, numberAndTag, amount, joinFrom)) {
      count++;
      keyBytes += key.length;
    }
  }

  private static int hashOf(byte[] key) {
    return RunPages.hash(key, 0, key.length);
  }

  private static int logOf(int hash) {
    return (int) (((hash - (long) Integer.MIN_VALUE) * LOGS) >>> Integer.SIZE);
  }

  private static Posting posting(PostingLog postings, int at, long total) {
    return new Posting(
        RunPages.place(postings.seqno(at), postings.numberAndTag(at)), postings.amount(at), total);
  }

  private static long totalThrough(PostingLog postings, int posting, byte[] key) {
    long total = 0;
    for (int at = posting; at != PostingLog.NONE; at = postings.before(at, key)) {
      total += postings.amount(at);
    }
    return total;
  }

  /** One row has one posting under a listed key. All rows between two marks share one for a sum. */
  private final class Sink implements RecordIndexer.Postings {
    @Override
    public void list(Bytes key, long amount) {
      int hash = hashOf(checked(key));
      int log = logOf(hash);
      if ((logsOfRow & (1L << log)) == 0) {
        logsOfRow |= 1L << log;
        rowStarts[log] = logs[log].end();
      }
      post(key.array(), hash, amount, rowStarts[log]);
    }

    @Override
    public void add(Bytes key, long amount) {
      int hash = hashOf(checked(key));
      post(key.array(), hash, amount, markStarts[logOf(hash)]);
    }

    @Override
    public void date(long millis) {
      dateMillis = millis;
    }

    @Override
    public byte[] arrayForKey(int length) {
      return lentNames.ofLength(length).array();
    }

    private static byte[] checked(Bytes key) {
      if (key.isEmpty() || key.length() > RecordIndexer.KEY_BYTES) {
        throw new IllegalArgumentException("a key in the index has " + key.length() + " bytes");
      }
      return key.array();
    }
  }
}
