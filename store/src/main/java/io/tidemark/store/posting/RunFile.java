package io.tidemark.store.posting;

import io.tidemark.api.TidemarkException;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.FormatException;
import io.tidemark.store.engine.Halving;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A run in a file of {@link RunPages}. Finding a key takes a fence page and about one data page,
 * however large the file is. Thread-safe. A failed read is {@code UNAVAILABLE}, and marks the file
 * as {@linkplain #damage damaged}.
 */
final class RunFile implements PostingRun, AutoCloseable {
  static final String SUFFIX = ".run";

  private final Path path;

  private final RunSource file;
  private final int dataPages;
  private final RunPages.Trailer trailer;

  /** The first hash in each fence page that has been read. */
  private final Map<Integer, Integer> firstFences = new ConcurrentHashMap<>();

  private volatile @Nullable Exception damage;

  RunFile(Path path, RunSource file) throws IOException {
    this.path = path;
    this.file = file;
    int last = (int) (file.length() / RunPages.PAGE_BYTES) - 1;
    byte[] page = new byte[RunPages.PAGE_BYTES];
    file.read((long) last * RunPages.PAGE_BYTES, page, page.length);
    ByteReader in = RunPages.unframe(page, 0, last, new ByteReader());
    dataPages = in.getInt(last);
    if (dataPages + fencePages() != last) {
      throw new FormatException("an index file is cut short");
    }
    trailer = RunPages.Trailer.decode(in);
  }

  static RunFile open(Path path) throws IOException {
    var file = RunSource.of(path);
    try {
      return new RunFile(path, file);
    } catch (IOException | FormatException e) {
      file.close();
      throw new IOException(path + " is damaged", e);
    }
  }

  @Override
  public long after() {
    return trailer.after();
  }

  @Override
  public long through() {
    return trailer.through();
  }

  Path path() {
    return path;
  }

  RunPages.Trailer trailer() {
    return trailer;
  }

  int dataPages() {
    return dataPages;
  }

  long bytes() {
    return (long) dataPages * RunPages.PAGE_BYTES;
  }

  /** Why a read has failed, if one has. */
  @Nullable Exception damage() {
    return damage;
  }

  @Override
  public @Nullable Posting last(byte[] key, long throughSeqno) {
    int hash = RunPages.hash(key, 0, key.length);
    var cursor = new RunCursor(this, pageOf(hash, key, throughSeqno), 1);
    Posting last = null;
    while (nextGroupOf(cursor, hash, key)) {
      while (cursor.nextPosting()) {
        if (cursor.seqno() > throughSeqno) {
          return last;
        }
        last = cursor.posting();
      }
    }
    return last;
  }

  @Override
  public void offerAfter(byte[] key, long seqno, Predicate<Posting> wanted) {
    int hash = RunPages.hash(key, 0, key.length);
    var cursor = new RunCursor(this, pageOf(hash, key, seqno), 1);
    while (nextGroupOf(cursor, hash, key)) {
      while (cursor.nextPosting()) {
        if (cursor.seqno() > seqno && !wanted.test(cursor.posting())) {
          return;
        }
      }
    }
  }

  @Override
  public synchronized void close() throws IOException {
    file.close();
  }

  synchronized void read(int firstPage, int count, byte[] into) {
    try {
      file.read((long) firstPage * RunPages.PAGE_BYTES, into, count * RunPages.PAGE_BYTES);
    } catch (IOException e) {
      throw damaged(e);
    }
  }

  /** Checks every page. */
  void readAllPages() {
    byte[] page = new byte[RunPages.PAGE_BYTES];
    var content = new ByteReader();
    for (int number = 0; number < dataPages + fencePages(); number++) {
      read(number, 1, page);
      unframe(page, 0, number, content);
    }
  }

  void unframe(byte[] pages, int offset, int number, ByteReader into) {
    try {
      var _ = RunPages.unframe(pages, offset, number, into);
    } catch (FormatException e) {
      throw damaged(e);
    }
  }

  private TidemarkException damaged(Exception cause) {
    damage = cause;
    return TidemarkException.unavailable(
            "this node could not read its index of the record; try again")
        .withCause(cause);
  }

  private static boolean nextGroupOf(RunCursor cursor, int hash, byte[] key) {
    while (cursor.nextGroup()) {
      int order = cursor.compareKey(hash, key, 0, key.length);
      if (order >= 0) {
        return order == 0;
      }
    }
    return false;
  }

  /** The last page that starts no later than a posting of this key and sequence number would. */
  private int pageOf(int hash, byte[] key, long seqno) {
    var fences = new Fences();
    int later =
        firstWhere(
            fences.firstWhere(fence -> fence >= hash),
            fences.firstWhere(fence -> fence > hash),
            page -> {
              var cursor = new RunCursor(this, page, 1);
              var _ = cursor.nextGroup() && cursor.nextPosting();
              int order = cursor.compareKey(hash, key, 0, key.length);
              return order != 0 ? order > 0 : cursor.seqno() > seqno;
            });
    return Math.max(0, later - 1);
  }

  private int fencePages() {
    return Math.ceilDiv(dataPages, RunPages.FENCES_IN_PAGE);
  }

  /** The first number in a range for which a rising test holds, or else the range's end. */
  private static int firstWhere(int from, int to, IntPredicate test) {
    return from + Halving.firstMatch(to - from, offset -> test.test(from + offset));
  }

  /** Searches the fences, and keeps the page of them that it read last. */
  private final class Fences {
    private int loaded = -1;
    private IntBuffer hashes = IntBuffer.allocate(0);

    /** The first data page whose starting hash passes a rising test. */
    int firstWhere(IntPredicate test) {
      int next =
          RunFile.firstWhere(
              1,
              fencePages(),
              page -> test.test(firstFences.computeIfAbsent(page, _ -> load(page).get(0))));
      IntBuffer within = load(next - 1);
      return (next - 1) * RunPages.FENCES_IN_PAGE
          + RunFile.firstWhere(0, within.limit(), i -> test.test(within.get(i)));
    }

    private IntBuffer load(int fencePage) {
      if (fencePage != loaded) {
        byte[] page = new byte[RunPages.PAGE_BYTES];
        var in = new ByteReader();
        read(dataPages + fencePage, 1, page);
        unframe(page, 0, dataPages + fencePage, in);
        hashes = ByteBuffer.wrap(page, in.position(), in.remaining()).slice().asIntBuffer();
        loaded = fencePage;
      }
      return hashes;
    }
  }
}
