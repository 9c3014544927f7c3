package io.tidemark.server.archive;

import io.tidemark.log.LogEntry;
import io.tidemark.log.TermHistory;
import io.tidemark.store.data.Horizon;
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
 * an {@link AppendsChunk} and reads that. It also reports rows that have retired, and that the
 * archive no longer lists. One thread calls {@link #survey}, and any other the rest.
 */
final class UnbrokenLog {
  private record Stretch(long after, long through) {}

  /** What has been read, since when, and after how many reports of damage. */
  private record Found(Stretch stretch, long sinceNanos, long doubts) {}

  /** Twice the longest period, within which all that is found and due is retired. */
  private static final long TRUSTED_NANOS = Duration.ofHours(2).toNanos();

  private static final int CHUNKS_IN_A_SURVEY = 64;

  /** After a search for retired rows that the archive lacks, the rest for each listing. */
  private static final long SEARCH_REST_NANOS = Duration.ofMinutes(1).toNanos();

  private final Archive archive;
  private final Consumer<IOException> onDamage;
  private final ArchivedLog log;
  private final ArchiveRetention retention;
  private final Engine engine;
  private final SharedPlace shared;
  private final LongSupplier clock;
  private final AtomicLong doubts = new AtomicLong();
  private volatile Stretch wanted = new Stretch(0, 0);
  private volatile Found found = new Found(new Stretch(0, 0), 0, -1);

  /** The search has found the retired rows through here listed. */
  private long searchedSeqno;

  private long searchDueNanos;
  private long listings;

  UnbrokenLog(
      Archive archive,
      ArchiveRetention retention,
      Engine engine,
      SharedPlace shared,
      LongSupplier nanoClock,
      Consumer<IOException> onDamage) {
    this.onDamage = onDamage;
    this.archive = archive;
    this.log = new ArchivedLog(archive, onDamage::accept);
    this.retention = retention;
    this.engine = engine;
    this.shared = shared;
    this.clock = nanoClock;
    searchDueNanos = nanoClock.getAsLong();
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
      if (through > 0) {
        searchRetired(terms);
      }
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

  /** Looks at one more listing of the chunks whose rows have left the nodes. */
  private void searchRetired(TermHistory terms) throws IOException {
    long now = clock.getAsLong();
    if (now - searchDueNanos < 0) {
      return;
    }
    long retired;
    try (View state = engine.view()) {
      retired = Horizon.read(state::get).retiredThrough().seqno();
    }
    log.forgetIncarnations();
    long after = searchedSeqno > 0 || retired == 0 ? searchedSeqno : givenUpOnRecord(terms);
    searchedSeqno = after < retired ? listedAfter(terms, after, after + 1) : retired;
    if (searchedSeqno >= retired) {
      searchedSeqno = 0;
      searchDueNanos = now + SEARCH_REST_NANOS * (1 + listings);
      listings = 0;
    } else if (searchedSeqno > after) {
      listings++;
    } else {
      long edge =
          retention.edgeFor(Reading.APPENDS, terms).map(gone -> gone.last().seqno()).orElse(0L);
      searchedSeqno = Math.max(after, Math.max(edge, givenUpOnRecord(terms)));
      if (searchedSeqno == after) {
        searchDueNanos = now + SEARCH_REST_NANOS;
        onDamage.accept(
            new IOException(
                ("it lacks rows that have retired, after sequence number %d. Copy them from the"
                        + " archive that has them with 'tidemark archive move --from', or give them"
                        + " up with 'tidemark archive move --lost'")
                    .formatted(after)));
      }
    }
  }

  /** A cluster that is no successor was restored with {@code --without-retired}, or had none. */
  private long givenUpOnRecord(TermHistory terms) throws IOException {
    ArchiveIdentity identity = ArchiveIdentity.read(archive);
    long incarnation = Epochs.of(identity).incarnationOf(archive.incarnation());
    return Math.max(
        identity.givenUpThrough(incarnation, terms),
        incarnation == 0 ? terms.incarnation().seqno() : 0);
  }

  /** What was read may have vanished since. */
  private long listedThrough(TermHistory terms, long after, long through) throws IOException {
    long reached = after;
    while (reached < through) {
      long next = listedAfter(terms, reached, through);
      if (next <= reached) {
        break;
      }
      reached = next;
    }
    return Math.min(reached, through);
  }

  /** How far the names go on within one term, as the log is stored term by term. */
  private long listedAfter(TermHistory terms, long seqno, long enough) throws IOException {
    long term = terms.termAt(seqno + 1);
    long next = ArchivedLog.markAfter(terms, seqno).isEmpty() ? seqno : seqno + 1;
    for (Archive part : next > seqno ? List.<Archive>of() : log.holdersOf(terms, seqno + 1)) {
      next = Math.max(next, part.reachAfter(seqno, enough));
    }
    for (Archive part : next > seqno ? List.<Archive>of() : log.appends()) {
      next = Math.max(next, part.reachAfter(seqno, enough));
    }
    next = Math.min(next, terms.firstSeqnoAfter(term).orElse(Long.MAX_VALUE) - 1);
    return next > seqno ? next : retention.unwantedRowsThrough(terms);
  }

  /** A mount can change at any time, so the place is proved both before the reading and after. */
  private long readInSharedPlace(TermHistory terms, long after, long limit) throws IOException {
    shared.require();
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
