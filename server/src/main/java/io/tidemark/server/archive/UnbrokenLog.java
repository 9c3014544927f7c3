package io.tidemark.server.archive;

import io.tidemark.log.Entry;
import io.tidemark.log.TermHistory;
import io.tidemark.store.engine.Engine;
import io.tidemark.store.engine.View;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Sees to it that the archive has the rows that are due to retire, just before they leave the
 * nodes. It reads their log, as a later reader would. Where that is missing or damaged, a node that
 * is alone stores an {@link AppendsChunk} and reads that. One thread calls {@link #survey}, and any
 * other the rest.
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
  private final Retention retention;
  private final Engine engine;
  private final BooleanSupplier alone;
  private final LongSupplier clock;
  private final AtomicLong doubts = new AtomicLong();
  private volatile Stretch wanted = new Stretch(0, 0);
  private volatile Found found = new Found(new Stretch(0, 0), 0, -1);

  UnbrokenLog(
      Archive archive,
      Retention retention,
      Engine engine,
      BooleanSupplier alone,
      LongSupplier nanoClock,
      Consumer<DamagedObjectException> onDamage) {
    this.archive = archive;
    this.log = new ArchivedLog(archive, onDamage);
    this.retention = retention;
    this.engine = engine;
    this.alone = alone;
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
      reached = readOn(terms, listed, limit);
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

  /** What was read may have vanished since. It goes term by term, as the log is stored. */
  private long listedThrough(TermHistory terms, long after, long through) throws IOException {
    long reached = after;
    while (reached < through) {
      long term = terms.termAt(reached + 1);
      long next =
          ArchivedLog.markAfter(terms, reached).isEmpty()
              ? log.of(term).reachAfter(reached, through)
              : reached + 1;
      for (Archive part : next > reached ? List.<Archive>of() : log.appends()) {
        next = Math.max(next, part.reachAfter(reached, through));
      }
      next = Math.min(next, terms.firstSeqnoAfter(term).orElse(Long.MAX_VALUE) - 1);
      next = next > reached ? next : retention.givenUpThrough(terms);
      if (next <= reached) {
        break;
      }
      reached = next;
    }
    return Math.min(reached, through);
  }

  private long readOn(TermHistory terms, long after, long limit) throws IOException {
    long reached = after;
    for (int i = 0; i < CHUNKS_IN_A_SURVEY && reached < limit; i++) {
      long next = readAfter(terms, reached);
      next = next > reached ? next : retention.givenUpThrough(terms);
      if (next <= reached) {
        // No peer would read what is stored, so a leader's wrong folder or key would go unseen.
        if (!alone.getAsBoolean() || !fill(terms, reached, limit)) {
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
      List<Entry> entries = log.readAppends(terms, seqno, Archiver.CHUNK_BYTES);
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
      archive.appends().put(chunk.get());
    }
    return chunk.isPresent();
  }
}
