package io.tidemark.store.engine.rocks.undated;

import io.tidemark.api.Bytes;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.recordfile.PlainFile;
import io.tidemark.store.engine.rocks.undated.FilterContents.Part;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Writes the next {@link FilterFile}: a copy of the last, with the IDs that have come since. It
 * takes one part at a time. A part that is full or damaged is made again from its rows, as one or
 * more roomier ones, so the filter grows with the IDs and nothing needs much memory.
 */
final class FilterFold {
  /** A part is full at this, and then passes one new ID in 250 on to RocksDB. */
  private static final int LEAST_BITS_PER_KEY = 12;

  // New parts differ in their room, so that they do not all fill up at the same time.
  private static final int LEAST_NEW_BITS_PER_KEY = 18;
  static final int MOST_BITS_PER_KEY = 24;

  private static final int WRITTEN_BYTES = 1 << 20;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Database database;
  private final PlainFile out;
  private final long seed;
  private final int salt = RANDOM.nextInt();
  private final List<Part> parts = new ArrayList<>();
  private final long[] hashes;
  private long lineCount;

  /** How many keys the part in hand has. */
  private long keys;

  /** The first key that did not fit into the part in hand. */
  private byte @Nullable [] nextFrom;

  private FilterFold(Database database, PlainFile out, long seed, int keysInNewPart) {
    this.database = database;
    this.out = out;
    this.seed = seed;
    this.hashes = new long[keysInNewPart];
  }

  /**
   * Puts the new file in the place of the last, if there is one, and opens it.
   *
   * @param flushedSeqno every ID up to here is in RocksDB's files
   */
  static FilterFile run(
      Database database, @Nullable FilterFile last, long flushedSeqno, int keysInNewPart)
      throws IOException, InterruptedException {
    FilterContents before =
        last == null
            ? new FilterContents(RANDOM.nextLong(), 0, 0, Set.of(), List.of())
            : last.contents();
    Path next = database.folder().resolve(FilterFile.NAME + "-next");
    Files.deleteIfExists(next);
    try (var tables = new NewTables(database, before);
        PlainFile out = PlainFile.toWrite(next)) {
      Set<String> identities = tables.hold();
      var fold = new FilterFold(database, out, before.seed(), keysInNewPart);
      if (last == null) {
        tables.close();
        fold.remake(FilterContents.ALL_KEYS);
      } else {
        fold.extend(last, tables);
      }
      fold.finish(flushedSeqno, identities);
      return FilterFile.open(
          Files.move(next, next.resolveSibling(FilterFile.NAME), StandardCopyOption.ATOMIC_MOVE));
    } finally {
      Files.deleteIfExists(next);
    }
  }

  private void extend(FilterFile last, NewTables tables) throws IOException, InterruptedException {
    for (int i = 0; i < last.contents().parts().size(); i++) {
      Part part = last.contents().parts().get(i);
      ScanRange range = last.contents().rangeOf(i);
      long mostKeys = (long) part.lines() * FilterLines.BITS / LEAST_BITS_PER_KEY;
      byte[] lines = last.read(part.firstLine(), part.lines());
      keys = part.keys();
      if (lines != null
          && tables.scan(range, (key, length) -> add(lines, key, length) <= mostKeys)) {
        write(range.from(), lines);
      } else {
        remake(range);
      }
    }
  }

  private long add(byte[] lines, byte[] key, int length) {
    FilterLines.add(lines, FilterLines.hash(key, length, seed));
    return ++keys;
  }

  /** Makes a range's parts from all of its rows. */
  private void remake(ScanRange range) throws IOException, InterruptedException {
    for (byte[] from = range.from(); from != null; from = nextFrom) {
      keys = 0;
      nextFrom = null;
      database.live().scan(Column.UNDATED, from, range.to(), false, (key, _) -> gather(key));
      long bits = keys * RANDOM.nextInt(LEAST_NEW_BITS_PER_KEY, MOST_BITS_PER_KEY + 1);
      byte[] lines = new byte[Math.toIntExact((bits / FilterLines.BITS + 1) * FilterLines.BYTES)];
      for (int key = 0; key < (int) keys; key++) {
        FilterLines.add(lines, hashes[key]);
      }
      write(from, lines);
    }
  }

  private boolean gather(byte[] key) {
    if (keys == hashes.length) {
      nextFrom = key;
      return false;
    }
    hashes[(int) keys++] = FilterLines.hash(key, key.length, seed);
    return true;
  }

  /** Leaves the disk idle for half of the time, so that the log's syncs slip in between. */
  private void write(byte[] from, byte[] lines) throws IOException, InterruptedException {
    FilterLines.seal(lines, salt + (int) lineCount);
    for (int at = 0; at < lines.length; at += WRITTEN_BYTES) {
      long startNanos = System.nanoTime();
      byte[] piece = Arrays.copyOfRange(lines, at, Math.min(at + WRITTEN_BYTES, lines.length));
      out.write(lineCount * FilterLines.BYTES + at, piece, piece.length);
      out.sync();
      Thread.sleep(Duration.ofNanos(System.nanoTime() - startNanos));
    }
    parts.add(new Part(Bytes.wrap(from), lineCount, lines.length / FilterLines.BYTES, keys));
    lineCount += parts.getLast().lines();
  }

  private void finish(long throughSeqno, Set<String> tables) throws IOException {
    ByteWriter end = FilterFile.endOf(new FilterContents(seed, salt, throughSeqno, tables, parts));
    out.write(lineCount * FilterLines.BYTES, end.array(), end.size());
    out.sync();
  }
}
