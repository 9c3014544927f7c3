package io.tidemark.log;

import io.tidemark.log.disk.Disk;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Flushed segments whose headers a start could not read. They are in no chain, but stay until their
 * turn to be trimmed, since the archive may lack their entries.
 */
final class HeadlessFiles {
  private static final Logger LOG = LoggerFactory.getLogger(HeadlessFiles.class);

  /** A sector that is really bad is slow to read, so it is left alone in the end. */
  private static final int MOST_LOOKS = 300;

  private final Disk disk;
  private final NavigableMap<Long, FailedRead> byNumber = new ConcurrentSkipListMap<>();
  private int looks;

  HeadlessFiles(Disk disk) {
    this.disk = disk;
  }

  void add(long number, FailedRead read) {
    LOG.warn("Log segment {} cannot be read. The state has its entries, so it is left out", number);
    byNumber.put(number, read);
  }

  /** One thread at a time may ask. */
  boolean anyIsReadable() {
    if (looks == MOST_LOOKS) {
      return false;
    }
    looks++;
    return byNumber.values().stream().anyMatch(read -> read.succeedsOn(disk));
  }

  /** Call it before that segment is trimmed, or one of these could come back before a gap. */
  void deleteBefore(long segment) {
    for (long number : byNumber.headMap(segment).keySet()) {
      disk.delete(Segment.fileName(number, Segment.SUFFIX));
      disk.syncFolder();
      byNumber.remove(number);
    }
  }
}
