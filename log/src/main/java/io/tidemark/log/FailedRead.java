package io.tidemark.log;

import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.DiskFullException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** A read that the disk refused, or answered wrongly. That may pass. */
@FunctionalInterface
interface FailedRead {
  void repeat(Disk disk);

  static FailedRead at(String name, long offset, int bytes) {
    return disk -> {
      try (Disk.File file = disk.openUncached(name)) {
        file.read(offset, ByteBuffer.allocate(bytes));
      }
    };
  }

  default boolean succeedsOn(Disk disk) {
    try {
      repeat(disk);
      return true;
    } catch (UncheckedIOException | DiskFullException | DamagedLogException _) {
      return false;
    }
  }
}
