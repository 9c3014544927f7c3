package io.tidemark.store.engine.rocks.values;

import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.rocks.db.DataFiles;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.db.EngineFailures;
import io.tidemark.store.engine.rocks.recordfile.PlainFile;
import io.tidemark.store.engine.rocks.table.NewFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Writes frames into new files. Closing it deletes them, unless they are to be {@link #keep kept}.
 */
final class ValueWriter implements AutoCloseable {
  /** A file wanes and moves as a whole, so smaller ones would follow the deaths more closely. */
  static final int FULL_BYTES = 64 << 20;

  /** The disk keeps room for the move of one file, so a small state has smaller ones. */
  private static final int LEAST_FULL_BYTES = 16 << 20;

  private final Database database;
  private final LongSupplier numbers;
  private final int fullBytes;
  private final List<Path> begun = new ArrayList<>();
  private final List<ValueFile> finished = new ArrayList<>();
  private final ByteWriter keys = new ByteWriter(4096);
  private final CRC32C checksum = new CRC32C();
  private @Nullable NewFile open;
  private long number;

  /** Writes beside other files that have so many bytes together. */
  ValueWriter(Database database, LongSupplier numbers, long otherBytes) {
    this.fullBytes = Math.clamp(otherBytes / 64, LEAST_FULL_BYTES, FULL_BYTES);
    this.database = database;
    this.numbers = numbers;
  }

  /** Appends the frame that an array begins with, and returns its place in all else as given. */
  ValuePlace append(byte[] key, byte[] frame, ValuePlace like) {
    try {
      NewFile file = open == null ? begin() : open;
      ValuePlace place = like.movedTo(number, (int) file.size());
      write(file, frame, place.frameBytes());
      keys.putSized(key, 0, key.length);
      if (file.size() + keys.size() >= fullBytes) {
        end(file);
      }
      return place;
    } catch (IOException e) {
      throw EngineFailures.of(e, database.folder());
    }
  }

  /** Returns the files, which are durable and have been read back. */
  List<ValueFile> finish() {
    try {
      if (open != null) {
        end(open);
      }
      if (!finished.isEmpty()) {
        try (PlainFile names = PlainFile.toRead(database.folder())) {
          names.sync();
        }
      }
    } catch (IOException e) {
      throw EngineFailures.of(e, database.folder());
    }
    return finished;
  }

  /** Says that RocksDB may come to list the files. If it does not, the next start deletes them. */
  void keep() {
    begun.clear();
  }

  @Override
  public void close() {
    if (open != null) {
      open.close();
    }
    begun.forEach(path -> path.toFile().delete());
  }

  private NewFile begin() throws IOException {
    number = numbers.getAsLong();
    begun.add(database.folder().resolve(ValueFile.nameOf(number)));
    keys.truncate(0);
    checksum.reset();
    open = new NewFile(begun.getLast(), database.directBlockBytes());
    return open;
  }

  private void write(NewFile file, byte[] bytes, int length) throws IOException {
    checksum.update(bytes, 0, length);
    file.append(bytes, length);
  }

  private void end(NewFile file) throws IOException {
    int keysAt = (int) file.size();
    ByteWriter ended = Frames.endKeys(number, keys);
    write(file, ended.array(), ended.size());
    file.finish();
    file.close();
    open = null;
    int sum = (int) checksum.getValue();
    DataFiles.checkJustWritten(begun.getLast(), sum);
    int bytes = keysAt + ended.size();
    finished.add(new ValueFile(number, keysAt, bytes, sum, 0, 0, 0, ValueFile.Origin.FLUSH));
  }
}
