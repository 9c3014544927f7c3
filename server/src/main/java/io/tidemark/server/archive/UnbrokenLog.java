package io.tidemark.server.archive;

import io.tidemark.log.LogEntry;
import io.tidemark.log.TermHistory;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.View;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Sees to it that the archive has the rows that are due to retire, just before they leave the
 * nodes. It reads their log, as a later reader would. Where that is missing or damaged, it stores
 * an {@link AppendsChunk} and reads that. One thread calls {@link #survey}, and any other the rest.
 */
final class UnbrokenLog {
  private record Stretch(long after, long through) {}

  /** What has been read, since when, and after how many reports of damage. */
  private record Found(Stretch stretch, long sinceNanos, long doubts) {}

  /** Twice the longest period, within which all that is found and due is retired. */
  private static final long TRUSTED_NANOS = Duration.ofHours(2).toNanos();

  private static final int CHUNKS_IN_A_SURVEY = 64;

  private final Archive archive;
  private final ArchivedLog log;
  private final ArchiveRetention retention;
  private final Engine engine;
  private final SharedPlace shared;
  private final LongSupplier clock;
  private final AtomicLong doubts = new AtomicLong();
  private volatile Stretch wanted = new Stretch(0, 0);
  private volatile Found found = new Found(new Stretch(0, 0), 0, -1);

  UnbrokenLog(
      Archive archive,
      ArchiveRetention retention,
      Engine engine,
      SharedPlace shared,
      LongSupplier nanoClock,
      Consumer<IOException> onDamage) {
    this.archive = archive;
    this.log = new ArchivedLog(archive, onDamage::accept);
    this.retention = retention;
    this.engine = engine;
    this.shared = shared;
    this.clock = nanoClock;
  }

  /** How far the rows after a position are known to be safe. Surveys go on towards {@code due}. */
  long reachAfter(long seqno, long due) {
    wanted = new Stretch(seqno, due);
    return reachOf(found, seqno);
  }

  /** Somebody has met damage, so all is read again. */
  void doubt() {
    doubts.incrementAndGet();
  }

  /**
   * Goes on a little, no further than a sequence number, and says whether it has. A failure leaves
   * nothing found.
   */
  boolean survey(TermHistory terms, long through) throws IOException {
    Stretch asked = wanted;
    long limit = Math.min(asked.through, through);
    Found before = found;
    long known = Math.min(reachOf(before, asked.after), Math.max(asked.after, limit));
    long sinceNanos = known > asked.after ? before.sinceNanos : clock.getAsLong();
    long doubted = known > asked.after ? before.doubts : doubts.get();
    long reached = asked.after;
    try {
      long listed = listedThrough(terms, asked.after, known);
      found = new Found(new Stretch(asked.after, listed), sinceNanos, doubted);
      reached = listed < limit ? readInSharedPlace(terms, listed, limit) : listed;
      return reached > listed;
    } finally {
      found = new Found(new Stretch(asked.after, reached), sinceNanos, doubted);
    }
  }

  private long reachOf(Found known, long seqno) {
    boolean holds =
        known.doubts == doubts.get()
            && clock.getAsLong() - known.sinceNanos < TRUSTED_NANOS
            && known.stretch.after <= seqno;
    return holds ? Math.max(seqno, known.stretch.through) : seqno;
  }

  /** What was read may have vanished since. */
  private long listedThrough(TermHistory terms, long after, long through) throws IOException {
    LogReach reach = LogReach.ofRows(log, terms);
    long whole = reach.wholeAfter(after, through);
    return whole < through
        ? Math.min(
            through,
            reach.wholeAfter(Math.max(whole, retention.unwantedRowsThrough(terms)), through))
        : through;
  }

  /** A mount can change at any time, so the place is proved both before the reading and after. */
  private long readInSharedPlace(TermHistory terms, long after, long limit) throws IOException {
    shared.require();
    log.forgetIncarnations();
    long reached = readOn(terms, after, limit);
    shared.require();
    return reached;
  }

  private long readOn(TermHistory terms, long after, long limit) throws IOException {
    long reached = after;
    for (int i = 0; i < CHUNKS_IN_A_SURVEY && reached < limit; i++) {
      long next = readAfter(terms, reached);
      next = next > reached ? next : retention.unwantedRowsThrough(terms);
      if (next <= reached) {
        if (!fill(terms, reached, limit)) {
          break;
        }
        next = readAfter(terms, reached);
      }
      if (next <= reached) {
        throw new IOException("it does not give back the rows that were just stored in it");
      }
      reached = Math.min(next, limit);
    }
    return reached;
  }

  /** The end of a whole chunk that goes on after a sequence number, or else that number. */
  private long readAfter(TermHistory terms, long seqno) throws IOException {
    try {
      List<LogEntry> entries = log.readAppends(terms, seqno, Archiver.CHUNK_BYTES);
      return entries.isEmpty() ? seqno : entries.getLast().lastSeqno();
    } catch (DamagedObjectException _) {
      return seqno;
    } finally {
      log.forgetChunks();
    }
  }

  /** Stores the start of a hole, unless this node's state has yet to get there. */
  private boolean fill(TermHistory terms, long after, long limit) throws IOException {
    long end =
        log.of(terms.termAt(after + 1)).chunksFrom(after + 1).stream()
            .mapToLong(span -> span.first() - 1)
            .filter(last -> last > after)
            .reduce(limit, Math::min);
    Optional<LogChunk> chunk;
    try (View state = engine.view()) {
      chunk = AppendsChunk.cut(state, terms, after, end);
    }
    if (chunk.isPresent()) {
      new GivenUp(archive).noteRowsKeptAfter(after);
      archive.appends().put(chunk.get());
    }
    return chunk.isPresent();
  }
}
