package io.tidemark.store.engine.rocks.undated;

import com.google.common.hash.Hashing;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.rocks.recordfile.PlainFile;
import io.tidemark.store.engine.rocks.undated.FilterContents.Part;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Reads the Bloom filter of all but the latest undated IDs. The file never changes. Thread-safe.
 *
 * <pre>
 * file = {@link FilterLines}, {@link FilterContents}, the length of that (4), its CRC-32C (4), format (8)
 * </pre>
 *
 * <p>It is not mapped into memory. A thread that waits for the disk in a page fault holds up every
 * pause of the JVM, and with it the whole node.
 */
final class FilterFile implements AutoCloseable {
  static final String NAME = "undated-filter";

  private static final long FORMAT = 1;
  private static final int END_BYTES = 2 * Long.BYTES;
  private static final int MOST_CONTENTS_BYTES = 128 << 20;

  private final PlainFile file;
  private final FilterContents contents;
  private volatile boolean damaged;

  private FilterFile(PlainFile file, FilterContents contents) {
    this.file = file;
    this.contents = contents;
  }

  /** Throws unless the file's contents are sound. Its lines are checked as they are read. */
  static FilterFile open(Path path) throws IOException {
    PlainFile file = PlainFile.toRead(path);
    try {
      return new FilterFile(file, readContents(file));
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  /** All that follows the lines. */
  static ByteWriter endOf(FilterContents contents) {
    ByteWriter end = contents.encode();
    long checksum = Integer.toUnsignedLong(checksum(end.toArray()));
    return end.putLong((long) end.size() << Integer.SIZE | checksum).putLong(FORMAT);
  }

  FilterContents contents() {
    return contents;
  }

  /** Whether a read has failed, or has met a wrong checksum. */
  boolean isDamaged() {
    return damaged;
  }

  /** False only if the key has not been added. */
  boolean mayHold(byte[] key) {
    long hash = FilterLines.hash(key, key.length, contents.seed());
    Part part = contents.partOf(key);
    byte[] line = read(part.firstLine() + FilterLines.lineOf(hash, part.lines()), 1);
    return line == null || FilterLines.mayHold(line, hash);
  }

  /** Consecutive lines, or null if they are damaged. */
  byte @Nullable [] read(long firstLine, int count) {
    try {
      byte[] lines = file.read(firstLine * FilterLines.BYTES, count * FilterLines.BYTES);
      if (lines.length == count * FilterLines.BYTES
          && FilterLines.areSound(lines, contents.salt() + (int) firstLine)) {
        return lines;
      }
    } catch (IOException _) {
      // The rows themselves answer, as they do for a wrong checksum.
    }
    damaged = true;
    return null;
  }

  @Override
  public void close() {
    file.close();
  }

  private static FilterContents readContents(PlainFile file) throws IOException {
    long endAt = file.size() - END_BYTES;
    if (endAt > 0) {
      ByteBuffer end = ByteBuffer.wrap(file.read(endAt, END_BYTES));
      int length = end.getInt();
      int checksum = end.getInt();
      if (end.getLong() == FORMAT && length > 0 && length <= Math.min(endAt, MOST_CONTENTS_BYTES)) {
        byte[] encoded = file.read(endAt - length, length);
        if (checksum(encoded) == checksum) {
          return FilterContents.decode(new ByteReader(encoded));
        }
      }
    }
    throw new IOException("its list of contents is damaged, or has an unknown format");
  }

  private static int checksum(byte[] bytes) {
    return Hashing.crc32c().hashBytes(bytes).asInt();
  }
}
