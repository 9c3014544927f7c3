package io.tidemark.log;

import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.FileDisk;
import io.tidemark.log.disk.UnreadableException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The log's folder, in which a segment cannot be lost by deleting it. Each segment has a second
 * hard link in another folder until the state has flushed its entries. If somebody deletes the
 * first name, as people do when a disk is full, it is linked again. That needs no room for data.
 *
 * <p>A segment's second link is durable before it takes an entry, and is durably gone before the
 * log deletes the segment or reuses its file.
 */
final class GuardedLogDisk implements Disk {
  /** The start of a segment's header, which includes its number and its random salt. */
  private static final int IDENTIFYING_BYTES = 3 * Integer.BYTES + 2 * Long.BYTES;

  private final FileDisk log;
  private final FileDisk links;
  private final Set<String> guarded = ConcurrentHashMap.newKeySet();

  /** Puts back the segments that were deleted. Call it only while the log is closed. */
  GuardedLogDisk(Path logFolder, Path linkFolder) {
    log = new FileDisk(logFolder);
    links = new FileDisk(linkFolder);
    boolean current = linksAreCurrent();
    for (String link : links.list()) {
      String segment = link + Segment.SUFFIX;
      // After a crash in the middle of rename(), the file is still a spare, and has no entries.
      if (current && (!log.lacks(segment) || !log.hasSameFileAs(links, link))) {
        guarded.add(segment);
        putBack(segment);
      } else {
        links.delete(link);
      }
    }
    links.syncFolder();
  }

  /**
   * Release 0.2.0 keeps no links. If it has written here since they were made, they may name
   * segments that it has truncated, and its newest segment has no link.
   */
  private boolean linksAreCurrent() {
    List<String> names = log.list();
    long mark = new NewestMark(log, names).number();
    String marked = Segment.fileName(mark, Segment.SUFFIX);
    // The mark may have been deleted too. A flushed segment that is left says nothing of the links.
    String oldestLink = links.list().stream().findFirst().orElse("");
    return names.reversed().stream()
        .filter(name -> mark > 0 || name.compareTo(oldestLink) >= 0)
        .filter(name -> name.endsWith(Segment.SUFFIX) && name.compareTo(marked) >= 0)
        .limit(1)
        .allMatch(this::isLinked);
  }

  /** Compares headers, since a copy of the data folder may have made two files of one. */
  private boolean isLinked(String segment) {
    try {
      return !links.lacks(linkOf(segment))
          && startOf(log, segment).equals(startOf(links, linkOf(segment)));
    } catch (UnreadableException _) {
      return false;
    }
  }

  private static ByteBuffer startOf(Disk disk, String name) {
    try (File file = disk.openToRead(name)) {
      var start = ByteBuffer.allocate(IDENTIFYING_BYTES);
      file.read(0, start);
      return start.flip();
    }
  }

  /** Without the suffix, so that a search for {@code *.seg} does not find both names. */
  private static String linkOf(String segment) {
    return segment.substring(0, segment.length() - Segment.SUFFIX.length());
  }

  @Override
  public void guard(String name) {
    if (!guarded.contains(name)) {
      links.link(linkOf(name), log, name);
      guarded.add(name);
      links.syncFolder();
    }
  }

  @Override
  public synchronized void stopGuarding(String name) {
    if (guarded.remove(name) && !links.lacks(linkOf(name))) {
      links.delete(linkOf(name));
      links.syncFolder();
    }
  }

  private void putBack(String name) {
    if (guarded.contains(name) && log.lacks(name)) {
      relink(name);
    }
  }

  private synchronized void relink(String segment) {
    if (guarded.contains(segment) && log.lacks(segment) && !links.lacks(linkOf(segment))) {
      log.link(segment, links, linkOf(segment));
      log.syncFolder();
    }
  }

  @Override
  public void rename(String from, String to) {
    release(from);
    if (to.endsWith(Segment.SUFFIX)) {
      // The link comes first, so that all can be tried again if the disk is full.
      links.link(linkOf(to), log, from);
      log.rename(from, to);
      guarded.add(to);
      links.syncFolder();
    } else {
      log.rename(from, to);
    }
  }

  @Override
  public void delete(String name) {
    release(name);
    log.delete(name);
  }

  /** Takes no lock for other files, so that the writer never waits for the trimmer's sync. */
  private void release(String name) {
    if (guarded.contains(name)) {
      stopGuarding(name);
    }
  }

  @Override
  public boolean lacks(String name) {
    if (!log.lacks(name)) {
      return false;
    }
    putBack(name);
    return log.lacks(name);
  }

  @Override
  public File open(String name) {
    putBack(name);
    return log.open(name);
  }

  @Override
  public File openUncached(String name) {
    putBack(name);
    return log.openUncached(name);
  }

  @Override
  public List<String> list() {
    return log.list();
  }

  @Override
  public File create(String name) {
    return log.create(name);
  }

  @Override
  public void syncFolder() {
    log.syncFolder();
  }

  @Override
  public long freeBytes() {
    return log.freeBytes();
  }

  @Override
  public String toString() {
    return log.toString();
  }
}
