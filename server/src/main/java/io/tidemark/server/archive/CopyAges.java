package io.tidemark.server.archive;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How old the copies of the state in one part of the archive are. A copy's date does not say: the
 * ledger's time lags after a restore, a long stop or a slow clock. So each node notes when it first
 * saw a copy, by its own clock, and the age counts from the latest such time.
 */
record CopyAges(Archive part, List<Sighting> sightings) {
  private static final Pattern NAME = Pattern.compile(".*/([0-9]{18})-([0-9]{1,18})-([^/]+)");

  /** It is only a name, and so cannot rot. */
  record Sighting(String name, long seqno, long millis, String node) {}

  static CopyAges read(Archive part) throws IOException {
    return new CopyAges(
        part,
        part.listAll(part.folder("seen")).stream()
            .map(NAME::matcher)
            .filter(Matcher::matches)
            .map(
                name ->
                    new Sighting(
                        name.group(),
                        Long.parseLong(name.group(1)),
                        Long.parseLong(name.group(2)),
                        name.group(3)))
            .toList());
  }

  /** Notes that a node sees the copy at a sequence number, unless it has before. */
  void note(long seqno, String node, long wallMillis) throws IOException {
    if (sightings.stream().noneMatch(seen -> seen.seqno == seqno && seen.node.equals(node))) {
      String name = String.format(Locale.ROOT, "%018d-%d-%s", seqno, wallMillis, node);
      part.put(part.folder("seen") + name, new byte[0]);
    }
  }

  /**
   * The time from which the age of a copy counts, and that of the log before it. A copy is no older
   * than an earlier one, nor than the restore whose millisecond its terms began at. A time that has
   * yet to come is a wrong clock's, and would stop the retention.
   */
  long bornMillis(StateCopy copy, long wallMillis) {
    long term = copy.position().term();
    return sightings.stream()
        .filter(seen -> seen.seqno <= copy.position().seqno() && seen.millis <= wallMillis)
        .mapToLong(Sighting::millis)
        .reduce(Math.max(copy.millis(), term <= wallMillis ? term : 0), Math::max);
  }

  boolean hasSightingThrough(long seqno) {
    return sightings.stream().anyMatch(seen -> seen.seqno <= seqno);
  }

  /** Whether a node has seen the copy at a sequence number, or a later one. */
  boolean hasSightingFrom(long seqno, String node) {
    return sightings.stream().anyMatch(seen -> seen.seqno >= seqno && seen.node.equals(node));
  }

  void deleteBefore(long seqno) throws IOException {
    for (Sighting seen : sightings) {
      if (seen.seqno < seqno) {
        part.store().delete(seen.name);
      }
    }
  }
}
