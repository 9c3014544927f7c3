package io.tidemark.log;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** What the log's tests share. */
final class Entries {
  static final LogOptions TINY = new LogOptions(1000, 500, Long.MAX_VALUE);

  private Entries() {}

  static LogEntry next(Log log, long term, RandomGenerator random) {
    return next(log, term, random, random.nextInt(200));
  }

  static LogEntry next(Log log, long term, RandomGenerator random, int payloadBytes) {
    byte[] payload = new byte[payloadBytes];
    random.nextBytes(payload);
    return new LogEntry(
        term, log.last().seqno() + 1, random.nextInt(1, 5), LogEntry.Kind.DATA, payload);
  }

  /** Appends entries and syncs each on its own. */
  static List<LogEntry> fill(SegmentedLog opened, long term, int count, RandomGenerator random) {
    List<LogEntry> entries = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      entries.add(next(opened.log(), term, random));
      opened.log().append(entries.getLast());
      opened.writer().step();
    }
    return entries;
  }

  static List<LogEntry> readAll(LogReader reader) {
    List<LogEntry> entries = new ArrayList<>();
    List<LogEntry> page = reader.read(reader.base().seqno(), 700);
    while (!page.isEmpty()) {
      entries.addAll(page);
      page = reader.read(page.getLast().lastSeqno(), 700);
    }
    return entries;
  }
}
