package io.tidemark.log;

import io.tidemark.log.disk.Disk;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An empty file whose name has the number of the newest segment with entries. Without it, a log
 * that has lost that file would look like a whole, shorter one.
 */
final class NewestMark {
  private static final String PREFIX = "newest-";

  private final Disk disk;
  private long named;
  private long durable;

  /** Takes a listing of the folder that has been synced. */
  NewestMark(Disk disk, List<String> names) {
    this.disk = disk;
    named = numberAfter(PREFIX, names);
    durable = named;
  }

  /** The highest number that follows the prefix in any name, or zero. */
  static long numberAfter(String prefix, List<String> names) {
    return names.stream()
        .map(Pattern.compile(prefix + "([1-9][0-9]{0,17})")::matcher)
        .filter(Matcher::matches)
        .mapToLong(name -> Long.parseLong(name.group(1)))
        .max()
        .orElse(0);
  }

  /** Zero if there is no mark, as in a log of release 0.1.0. */
  long number() {
    return durable;
  }

  /** Call it once the segment's own name is durable, and before it takes an entry. */
  void moveTo(long segment) {
    if (named != segment
        && (named == 0 || !disk.renameIfPresent(PREFIX + named, PREFIX + segment))) {
      disk.create(PREFIX + segment).close();
    }
    named = segment;
    if (durable != segment) {
      disk.syncFolder();
      durable = segment;
    }
  }
}
