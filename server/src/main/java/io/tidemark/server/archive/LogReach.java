package io.tidemark.server.archive;

import com.google.common.collect.Comparators;
import io.tidemark.api.Bytes;
import io.tidemark.api.Json;
import io.tidemark.api.TxId;
import io.tidemark.log.LogPosition;
import io.tidemark.log.TermHistory;
import io.tidemark.server.archive.Archive.Span;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * How far the archive reaches, in the three senses that must not be confused.
 *
 * <ul>
 *   <li>The log is <em>whole</em> as far as the chunks' names follow one another. Chunks are stored
 *       several at once, so the last chunk may lie beyond a hole. Only this frees a node's log.
 *   <li>Commits are <em>proved</em> by any object that names one, even if their log never arrived.
 *       Nothing that is proved may be dropped until an operator has named it.
 *   <li>What is <em>given up</em> may be lacking without that being a fault.
 * </ul>
 *
 * @param terms the history that is asked about
 * @param takesRows whether appended rows that were stored without their log count too
 */
record LogReach(ArchivedLog log, TermHistory terms, boolean takesRows) {
  private static final Comparator<TxId> BY_SEQNO = Comparator.comparingLong(TxId::seqno);

  /** Release 0.2.0 kept one head, which each reader overwrote. */
  record SingleHead(int format, long after, TxId end, long hash, long millis) {}

  /**
   * What one part proves beside its chunks.
   *
   * @param vouched the last ID that a whole head, or the name of a copy of the state, has. The log
   *     was once whole through there
   * @param perhapsSeqno how far a damaged head may have gone
   * @param announced the end of the last chunk that was announced, if that is later. It may still
   *     be on its way
   * @param announcedAfter the sequence number before that chunk, going by the last name
   */
  record Proof(
      TxId vouched, long perhapsSeqno, Optional<LogPosition> announced, long announcedAfter) {
    /** The same, where a cluster may be running, and so have a whole round on its way. */
    Proof besideAWriter() {
      return new Proof(vouched, perhapsSeqno, announced, 0);
    }

    TxId lastCommit() {
      return announced.map(LogPosition::id).orElse(vouched);
    }

    /** Throws unless the log, which now ends at this ID, never went further. */
    void requireEndAt(TxId end, String advice) throws IOException {
      if (end.seqno() < vouched.seqno()) {
        throw lostEnd(advice);
      }
      if (end.seqno() < announcedAfter) {
        throw new IOException(
            "the archive was told of commits beyond sequence number %d, so its last chunks are missing. %s"
                .formatted(announcedAfter, advice));
      }
      if (end.seqno() < perhapsSeqno) {
        throw new IOException(
            "the archive's note of how far its log reached is damaged, so its last chunks may be missing. "
                + advice);
      }
    }

    IOException lostEnd(String advice) {
      return new IOException(
          "the archive's log once reached %s, and its last chunks are missing. %s"
              .formatted(vouched, advice));
    }
  }

  static LogReach ofLog(ArchivedLog log, TermHistory terms) {
    return new LogReach(log, terms, false);
  }

  static LogReach ofRows(ArchivedLog log, TermHistory terms) {
    return new LogReach(log, terms, true);
  }

  /** How far it is whole after a sequence number, up to a limit. */
  long wholeAfter(long seqno, long limit) throws IOException {
    long reached = seqno;
    for (long before = -1; before < reached && reached < limit; ) {
      before = reached;
      reached = wholeWithinAPart(reached, limit);
    }
    return reached;
  }

  /** The parts that hold a history change where a term begins, and where a recovery's part does. */
  private long wholeWithinAPart(long seqno, long limit) throws IOException {
    if (takesRows ? !ArchivedLog.markAfter(terms, seqno).isEmpty() : terms.isRestoreAt(seqno + 1)) {
      return seqno + 1;
    }
    long termEnd = terms.firstSeqnoAfter(terms.termAt(seqno + 1)).orElse(Long.MAX_VALUE) - 1;
    long end =
        log.epochs().recoveries().stream()
            .mapToLong(Epochs.Recovery::sharedSeqno)
            .filter(shared -> shared > seqno)
            .reduce(Math.min(termEnd, limit), Math::min);
    for (Archive holder : holdersOf(seqno + 1)) {
      long reached = holder.reachAfter(seqno, end);
      if (reached > seqno) {
        return Math.min(reached, end);
      }
    }
    return seqno;
  }

  /** The end of the hole after a sequence number, or that number if none follows it. */
  OptionalLong resumesAfter(long seqno) throws IOException {
    if (wholeAfter(seqno, seqno + 1) > seqno) {
      return OptionalLong.of(seqno);
    }
    List<Long> starts = new ArrayList<>();
    for (Archive part : withRows(log.parts())) {
      for (Span span : part.chunksFrom(seqno + 1)) {
        if (span.first() > seqno + 1 && holdersOf(span.first()).contains(part)) {
          starts.add(span.first() - 1);
        }
      }
    }
    return starts.stream().mapToLong(Long::longValue).min();
  }

  /** The first place after a sequence number where a chunk begins or ends, or that number. */
  long nextEdgeAfter(long seqno) throws IOException {
    List<Long> edges = new ArrayList<>();
    for (Archive part : holdersOf(seqno + 1)) {
      for (Span span : part.chunksFrom(seqno + 1)) {
        edges.add(span.first() > seqno + 1 ? span.first() - 1 : span.last());
      }
    }
    return edges.stream().min(Long::compare).orElse(seqno);
  }

  /**
   * Whether damage after a sequence number counts as a hole that was given up. A chunk that merely
   * cannot be read may yet be whole, and never does.
   */
  boolean isGivenUp(DamagedObjectException damage, long seqno) throws IOException {
    return !damage.isUnreadable() && seqno < givenUpThrough();
  }

  private List<Archive> holdersOf(long seqno) throws IOException {
    return withRows(log.holdersOf(terms, seqno));
  }

  private List<Archive> withRows(List<Archive> parts) throws IOException {
    return takesRows ? Stream.concat(parts.stream(), log.appends().stream()).toList() : parts;
  }

  /**
   * Whatever is lacking through here was given up by a retention or an administrator. The archive
   * may well have some of it. A cluster that is no successor was restored with {@code
   * --without-retired}, or had no retired rows.
   */
  long givenUpThrough() throws IOException {
    ArchiveIdentity identity = ArchiveIdentity.read(log.archive());
    long incarnation = Epochs.of(identity).incarnationOf(log.archive().incarnation());
    return Math.max(
        identity.givenUpThrough(incarnation, terms),
        incarnation == 0 ? terms.incarnation().seqno() : 0);
  }

  static Proof provedIn(Archive part) throws IOException {
    TxId vouched = TxId.ZERO;
    long perhaps = 0;
    for (ChunkHead.Listed head : ChunkHead.recent(part)) {
      perhaps = Math.max(perhaps, head.end().seqno());
      if (head.readIfWhole(part).isPresent()) {
        vouched = head.end();
        break;
      }
    }
    try {
      byte[] single = part.get(part.folder("checked") + "last");
      vouched =
          Comparators.max(vouched, Json.read(Bytes.wrap(single), SingleHead.class).end(), BY_SEQNO);
    } catch (DamagedObjectException _) {
      perhaps = perhaps > 0 ? perhaps : Long.MAX_VALUE;
    } catch (NoSuchFileException _) {
      // No node of 0.2.0 has read this incarnation's log.
    }
    for (StateCopy.Listed copy : StateCopy.list(part)) {
      vouched = Comparators.max(vouched, copy.position(), BY_SEQNO);
    }
    Optional<Span> last = lastAnnouncedAfter(part, vouched.seqno());
    return new Proof(
        vouched,
        perhaps,
        announcedIn(part, vouched.seqno(), last),
        last.map(span -> span.first() - 1).orElse(0L));
  }

  /** The end of a part's last whole announcement, if that is after a sequence number. */
  private static Optional<LogPosition> announcedIn(Archive part, long seqno) throws IOException {
    return announcedIn(part, seqno, lastAnnouncedAfter(part, seqno));
  }

  private static Optional<Span> lastAnnouncedAfter(Archive part, long seqno) throws IOException {
    Archive announcements = part.announcements();
    return announcements.chunksFrom(seqno + 1).isEmpty()
        ? Optional.empty()
        : announcements.lastSpan();
  }

  private static Optional<LogPosition> announcedIn(Archive part, long seqno, Optional<Span> last)
      throws IOException {
    for (Optional<Span> span = last; span.isPresent() && span.get().last() > seqno; ) {
      Optional<ChunkOutline> outline = ChunkOutline.of(part, span.get());
      if (outline.isPresent()) {
        return outline.map(ChunkOutline::end);
      }
      span = part.announcements().lastSpanBefore(span.get().last());
    }
    return Optional.empty();
  }

  /**
   * The position of the last commit that a part proves by a head, an announcement or a chunk.
   *
   * @param checked the caller has compared the chunks through here with its log, so it knows what
   *     one that ends here holds, even if that cannot be read now
   */
  static Optional<LogPosition> endOf(Archive part, TxId checked) throws IOException {
    Optional<LogPosition> head = ChunkHead.newest(part, _ -> true).map(ChunkHead::end);
    Optional<LogPosition> noted = announcedIn(part, seqnoOf(head)).or(() -> head);
    try {
      return part.lastChunk()
          .map(LogChunk::position)
          .filter(chunk -> chunk.seqno() > seqnoOf(noted))
          .or(() -> noted);
    } catch (DamagedObjectException e) {
      long last = part.lastSpan().orElseThrow(() -> e).last();
      if (last != checked.seqno() && last > seqnoOf(noted)) {
        throw e;
      }
      return noted;
    }
  }

  /** The same after an earlier look, with one listing of the heads, or of announcements too. */
  static Optional<LogPosition> endSince(
      Archive part, Optional<LogPosition> known, boolean takesAnnounced) throws IOException {
    Optional<LogPosition> head =
        ChunkHead.newest(part, listed -> listed.end().seqno() > seqnoOf(known))
            .map(ChunkHead::end)
            .or(() -> known);
    return takesAnnounced ? announcedIn(part, seqnoOf(head)).or(() -> head) : head;
  }

  private static long seqnoOf(Optional<LogPosition> position) {
    return position.map(LogPosition::seqno).orElse(0L);
  }
}
