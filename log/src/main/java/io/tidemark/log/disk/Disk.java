package io.tidemark.log.disk;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;

/**
 * One folder of files.
 *
 * <p>A crash may undo any write since the file's last {@link File#sync()}, sector by sector and in
 * any order, and any creation, renaming or deletion since the last {@link #syncFolder()}. It never
 * changes bytes that were not being written.
 *
 * <p>An operation that needs space and finds none throws {@link DiskFullException} and may be tried
 * again. Every other failure is an {@link UncheckedIOException}.
 */
public interface Disk {
  /** The names of all files, sorted. */
  List<String> list();

  /** Whether there is known to be no such file. One that is open can still be written then. */
  boolean lacks(String name);

  /** Opens a file that exists. */
  File open(String name);

  /** The same, for a file that may be read-only. */
  default File openToRead(String name) {
    return open(name);
  }

  /**
   * Opens a file that exists, to read it or append to it past the page cache. A write may zero the
   * rest of its last 4 KiB block, and grow the file by that much.
   */
  default File openUncached(String name) {
    return open(name);
  }

  /** Creates an empty file, or empties the one that has this name. */
  File create(String name);

  /** Renames atomically, replacing any file called {@code to}. */
  void rename(String from, String to);

  /** The same, unless {@code from} is gone. It says whether it did. */
  default boolean renameIfPresent(String from, String to) {
    try {
      rename(from, to);
      return true;
    } catch (UncheckedIOException e) {
      if (!isMissingFile(e)) {
        throw e;
      }
      return false;
    }
  }

  static boolean isMissingFile(RuntimeException failure) {
    return failure.getCause() instanceof NoSuchFileException;
  }

  void delete(String name);

  void syncFolder();

  /**
   * Has a file put back if anything but this disk deletes it, where the disk is able to. A file
   * that has been put back does not count as {@linkplain #lacks lacking}.
   */
  default void guard(String name) {}

  default void stopGuarding(String name) {}

  /** How much more the file system would take. */
  long freeBytes();

  /** Gives {@code name} this content durably; a crash leaves the old content or the new. */
  default void replace(String name, ByteBuffer content) {
    String temporary = name + ".new";
    try (File file = create(temporary)) {
      file.write(0, content);
      file.sync();
    }
    rename(temporary, name);
    syncFolder();
  }

  /** An open file. */
  interface File extends AutoCloseable {
    long size();

    /**
     * Fills {@code into}, or stops short at the end of the file.
     *
     * @throws UnreadableException if the disk has lost some of those bytes
     */
    void read(long offset, ByteBuffer into);

    /** Writes all of {@code from}. */
    void write(long offset, ByteBuffer from);

    /** Makes the content durable. After a failure it must not be tried again. */
    void sync();

    @Override
    void close();
  }
}
