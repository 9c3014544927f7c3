package io.tidemark.store.engine.rocks.recordfile;

import io.tidemark.api.Check;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.FormatException;
import io.tidemark.store.engine.RecordFileId;
import io.tidemark.store.engine.rocks.db.EngineFailures;
import io.tidemark.store.engine.rocks.recordformat.GrowingIndex;
import io.tidemark.store.engine.rocks.recordformat.IndexEncoder;
import io.tidemark.store.engine.rocks.recordformat.Phrases;
import io.tidemark.store.engine.rocks.recordformat.RecordFrames;
import io.tidemark.store.engine.rocks.recordformat.RecordRow;
import io.tidemark.store.engine.rocks.recordformat.RowTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * A file that takes rows until it is {@linkplain #cut cut}, and is then {@linkplain #finish
 * finished}. One thread adds, writes and cuts. Another may sync and finish. A step that the disk
 * fails may be taken again.
 */
final class GrowingFile implements RecordFile, AutoCloseable {
  /** So few that they are still in the processor's cache when they are read back and hashed. */
  private static final int WRITE_BYTES = 128 << 10;

  private final Path path;
  private final long number;
  private final long after;
  private final Phrases phrases = new Phrases();
  private final RowTable table = new RowTable();
  private final GrowingIndex index = new GrowingIndex(table, phrases.text());
  private final Sums sums = new Sums();
  private final RecordRow copied = new RecordRow();

  /** The sums after each write that a flush may yet ask for, by the file's length. */
  private final NavigableMap<Integer, Sums.Prefix> prefixes = new ConcurrentSkipListMap<>();

  private ByteWriter unwritten = new ByteWriter(1024);
  private volatile int written;
  private volatile @Nullable CheckedOutput output;
  private volatile @Nullable RecordFileId id;
  private @Nullable ByteWriter storedIndex;

  GrowingFile(Path path, long number, long after) {
    this.path = path;
    this.number = number;
    this.after = after;
    prefixes.put(0, sums.soFar());
  }

  /**
   * Takes up the part of the open file that a flush has made durable. It changes nothing until it
   * is written to.
   *
   * @throws FormatException if that part is damaged
   */
  static GrowingFile resume(Path folder, OpenPart part) throws IOException {
    var resumed = new GrowingFile(folder.resolve(part.name()), part.number(), part.after());
    if (part.prefix().bytes() > 0) {
      try (PlainFile file = PlainFile.toRead(resumed.path)) {
        for (var frames = new RecordFrames(file, part.after(), 0, part.prefix().bytes());
            frames.next(); ) {
          resumed.addCopy(frames);
          if (resumed.isWriteDue()) {
            resumed.noteWritten();
          }
        }
      }
      resumed.noteWritten();
    }
    if (!resumed.sums.soFar().equals(part.prefix())) {
      throw new FormatException("it does not match its hash");
    }
    return resumed;
  }

  static String nameAfter(long seqno) {
    return RecordFileId.PREFIX + seqno + "-open";
  }

  @Override
  public long number() {
    return number;
  }

  @Override
  public long after() {
    return after;
  }

  @Override
  public @Nullable RecordFileId id() {
    return id;
  }

  @Override
  public String name() {
    return path.getFileName().toString();
  }

  @Override
  public long bytes() {
    return written;
  }

  GrowingIndex index() {
    return index;
  }

  /** See {@link RowTable#weight}. */
  int indexWeight() {
    return table.weight();
  }

  /** What its rows take, written or not. */
  int rowBytes() {
    return written + unwritten.size();
  }

  void add(RecordRow row) {
    int start = RecordFrames.begin(unwritten);
    row.encode(after, phrases, unwritten);
    RecordFrames.end(unwritten, start, after, (long) written + start);
    row.addTo(phrases, table, rowBytes());
  }

  /** Adds the frame that another copy of this file has where this one ends. */
  void addCopy(RecordFrames frames) {
    copied.decode(frames.body(), after, phrases.text());
    frames.copyTo(unwritten);
    copied.addTo(phrases, table, rowBytes());
  }

  boolean isWriteDue() {
    return unwritten.size() >= WRITE_BYTES;
  }

  /** Writes all rows that were added, so that they can be read. */
  void write() {
    if (unwritten.size() > 0) {
      write(unwritten);
      noteWritten();
    }
  }

  /** Ends the file at a transaction. All its rows must have been written. */
  RecordFileId cut(long through) {
    Check.that(unwritten.size() == 0, "a file is cut after its last write", after, through);
    var named = new RecordFileId(after, through, written, sums.soFar().hash());
    id = named;
    return named;
  }

  void sync() {
    CheckedOutput opened = output;
    if (opened != null) {
      opened.sync();
    }
  }

  /** The rows up to a sequence number, which must not be less than at the last call. */
  OpenPart partThrough(long seqno) {
    int bytes = index.offsetAfter(seqno);
    prefixes.headMap(bytes).clear();
    return new OpenPart(number, after, prefixes.computeIfAbsent(bytes, this::readPrefix));
  }

  /** Reads all that has been written, and throws {@code DAMAGED} unless it is sound. */
  void verify() {
    if (written > 0) {
      var _ = readPrefix(written);
    }
  }

  /** Appends the index to a file that has been cut, and syncs it. It keeps its name. */
  FinishedFile finish() {
    RecordFileId named = Objects.requireNonNull(id);
    ByteWriter tail = storedIndex;
    if (tail == null) {
      tail = IndexEncoder.encode(named, index, phrases);
      sums.close(tail);
      storedIndex = tail;
    }
    write(tail);
    sync();
    return new FinishedFile(number, named, (long) written + tail.size());
  }

  @Override
  public void close() {
    CheckedOutput opened = output;
    if (opened != null) {
      opened.close();
    }
  }

  private void write(ByteWriter bytes) {
    try {
      CheckedOutput opened = output;
      if (opened == null) {
        opened = new CheckedOutput(path, written);
        output = opened;
      }
      opened.write(written, bytes);
    } catch (IOException e) {
      throw EngineFailures.of(e, path);
    }
  }

  private void noteWritten() {
    table.publish();
    sums.add(unwritten);
    Sums.Prefix prefix = sums.soFar();
    prefixes.put(prefix.bytes(), prefix);
    written = prefix.bytes();
    if (unwritten.size() > 4 * WRITE_BYTES) {
      unwritten = new ByteWriter(WRITE_BYTES);
    }
    unwritten.truncate(0);
  }

  /** A flush ends in the middle of a write only after a drain has failed, and was split anew. */
  private Sums.Prefix readPrefix(int bytes) {
    var read = new Sums();
    var frame = new ByteWriter(1024);
    try (PlainFile file = PlainFile.toRead(path)) {
      for (var frames = new RecordFrames(file, after, 0, bytes); frames.next(); frame.truncate(0)) {
        frames.copyTo(frame);
        read.add(frame);
      }
    } catch (IOException | FormatException e) {
      throw RecordFolder.unreadable(path, e);
    }
    return read.soFar();
  }
}
