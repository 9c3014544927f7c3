package io.tidemark.store.posting;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;

/** The bytes of a run's file, on this node's disk or in the archive. One thread at a time. */
public interface RunSource extends Closeable {
  long length() throws IOException;

  /** Fills the start of an array. */
  void read(long offset, byte[] into, int length) throws IOException;

  /** Says that the bytes could not be read, or were not sound. */
  default void noteFailure() {}

  /** Uses no channel, which an interrupt of one query's thread would close for all. */
  static RunSource of(Path path) throws IOException {
    var file = new RandomAccessFile(path.toFile(), "r");
    return new RunSource() {
      @Override
      public long length() throws IOException {
        return file.length();
      }

      @Override
      public void read(long offset, byte[] into, int length) throws IOException {
        file.seek(offset);
        file.readFully(into, 0, length);
      }

      @Override
      public void close() throws IOException {
        file.close();
      }
    };
  }
}
