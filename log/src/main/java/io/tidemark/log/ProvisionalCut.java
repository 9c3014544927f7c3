package io.tidemark.log;

import io.tidemark.log.disk.Disk;
import java.util.ArrayList;
import java.util.List;

/**
 * A cut at a sector that could not be read, which a later start takes back. It stands only once the
 * node takes an entry or is confirmed, since it then has a peer's log or an operator's word. Until
 * then no file is deleted or reused, and newer segments, which hold no entry, only hide the rest.
 *
 * <p>An empty file marks it, named after the highest number of a segment before the cut.
 */
final class ProvisionalCut {
  private static final String PREFIX = "cut-";

  private final Disk disk;
  private final List<String> headless = new ArrayList<>();
  private final List<FailedRead> causes = new ArrayList<>();
  private volatile long after;

  /** Takes a listing of the folder that has been synced. */
  ProvisionalCut(Disk disk, List<String> names) {
    this.disk = disk;
    after = NewestMark.numberAfter(PREFIX, names);
  }

  boolean isPending() {
    return after > 0;
  }

  boolean isOlderThan(long segment) {
    return isPending() && segment > after;
  }

  /** Call it before the log is changed, and once the vote says that the disk is not intact. */
  void begin(long highestNumber, FailedRead cause) {
    causes.add(cause);
    if (!isPending()) {
      disk.create(PREFIX + highestNumber).close();
      disk.syncFolder();
      after = highestNumber;
    }
  }

  /** Keeps a segment that is in no chain, as its header could not be read, as long as the rest. */
  void keep(String name) {
    headless.add(name);
  }

  /** Whether a new start would get further. Any thread may ask. */
  boolean mayBeNeedless() {
    return isPending() && causes.stream().anyMatch(read -> read.succeedsOn(disk));
  }

  /** No later start will take anything back. */
  void end() {
    if (isPending()) {
      disk.delete(PREFIX + after);
      disk.syncFolder();
      headless.forEach(disk::delete);
      disk.syncFolder();
      after = 0;
    }
  }
}
