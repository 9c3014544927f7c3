package io.tidemark.server.archive;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterables;
import io.tidemark.api.TxId;
import io.tidemark.log.LogEntry;
import io.tidemark.log.TermHistory;
import io.tidemark.replica.Batches;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.batch.BatchReader;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads one history out of the archive, across the restores and recoveries in it. A term history
 * names that history: each entry lies with the newest incarnation that began at or before its term,
 * in one of the parts that its {@link Epochs} name. Thread-safe.
 */
final class ArchivedLog {
  private static final long CACHED_BYTES = 64 << 20;
  private static final int PREFETCHED = 6;

  /** Counted unpacked, since a chunk of rows that compress well may unpack to gigabytes. */
  private static final int SLICE_BYTES = 4 << 20;

  /** A log finds only the chunks that it has itself put in the cache. */
  private record Place(ArchivedLog reader, Archive part, Archive.Span span) {
    boolean holds(long seqno) {
      return span.first() <= seqno && seqno <= span.last();
    }
  }

  /** The parts, and which of them a recovery began. */
  private record Layout(List<Long> parts, Epochs epochs) {}

  /** A chunk, and the part that has it. */
  record Found(Archive part, LogChunk chunk) {}

  private final Archive archive;
  private final Consumer<DamagedObjectException> onDamage;
  private final Cache<Place, LogChunk> chunks;
  private final ObjectRanges ranges;
  private volatile @Nullable Layout layout;

  ArchivedLog(Archive archive, Consumer<DamagedObjectException> onDamage) {
    this(
        archive,
        onDamage,
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(CACHED_BYTES)
            .<Place, LogChunk>weigher((_, chunk) -> chunk.bytes() + chunk.terms().encodedBytes())
            .expireAfterAccess(Duration.ofMinutes(1))
            .build());
  }

  private ArchivedLog(
      Archive archive, Consumer<DamagedObjectException> onDamage, Cache<Place, LogChunk> chunks) {
    this.archive = archive;
    this.onDamage = onDamage;
    this.chunks = chunks;
    ranges = new ObjectRanges(archive);
  }

  /** A log that knows nothing of what this one has read. Their chunks share one bound in memory. */
  ArchivedLog afresh(Archive source) {
    return new ArchivedLog(source, onDamage, chunks);
  }

  Archive archive() {
    return archive;
  }

  ObjectRanges ranges() {
    return ranges;
  }

  private Layout layout() throws IOException {
    Layout known = layout;
    return known == null ? readLayout() : known;
  }

  /** A recovery is recorded before its part has anything, so the records are read last. */
  private Layout readLayout() throws IOException {
    var parts = new TreeSet<>(archive.incarnations());
    parts.add(archive.incarnation());
    Epochs epochs = Epochs.of(ArchiveIdentity.read(archive));
    // An incarnation may have archived nothing before its first recovery.
    epochs.recoveries().forEach(recovery -> parts.add(recovery.incarnation()));
    var read = new Layout(List.copyOf(parts), epochs);
    layout = read;
    return read;
  }

  Epochs epochs() throws IOException {
    return layout().epochs;
  }

  /** Has them listed again, as a move may have copied one in. */
  void forgetIncarnations() {
    layout = null;
  }

  private interface Search {
    List<LogEntry> run() throws IOException;
  }

  /** An incarnation's objects may have been copied in since they were listed. */
  private List<LogEntry> inAnyIncarnation(Search search) throws IOException {
    Layout known = layout();
    List<LogEntry> entries = search.run();
    return entries.isEmpty() && !readLayout().equals(known) ? search.run() : entries;
  }

  /** Where appended rows may lie: with whichever incarnation has met the hole. */
  List<Archive> appends() throws IOException {
    return parts().stream().map(Archive::appends).toList();
  }

  /** The archive at each incarnation, newest first. */
  List<Archive> parts() throws IOException {
    return layout().parts.reversed().stream().map(archive::in).toList();
  }

  /** The part of the archive that was written to in a term. */
  Archive of(long term) throws IOException {
    return archive.in(
        layout().parts.stream()
            .filter(incarnation -> incarnation <= term)
            .max(Comparator.naturalOrder())
            .orElse(0L));
  }

  /** The parts that may hold a history's entry, or its state there, in the order to try them. */
  List<Archive> holdersOf(TermHistory terms, long seqno) throws IOException {
    long incarnation = epochs().incarnationOf(of(terms.termAt(seqno)).incarnation());
    return epochs().holdersOf(incarnation, terms, seqno, archive.incarnation()).stream()
        .map(archive::in)
        .toList();
  }

  /** Whether a recovery has parted a history from what a part holds at a sequence number. */
  boolean isApart(Archive part, TermHistory terms, long seqno) throws IOException {
    long incarnation = epochs().incarnationOf(part.incarnation());
    return !epochs()
        .holdersOf(incarnation, terms, seqno, archive.incarnation())
        .contains(part.incarnation());
  }

  /**
   * The entries that end after {@code seqno}, as many of one chunk as fit in {@code maxBytes} and
   * at least one. None if the archive lacks the next.
   */
  List<LogEntry> read(TermHistory terms, long seqno, int maxBytes) throws IOException {
    if (terms.isRestoreAt(seqno + 1)) {
      return markAfter(terms, seqno);
    }
    return inAnyIncarnation(() -> readFirst(holdersOf(terms, seqno + 1), terms, seqno, maxBytes));
  }

  /** The same, but where the log is lacking, entries may have only their appended rows. */
  List<LogEntry> readAppends(TermHistory terms, long seqno, int maxBytes) throws IOException {
    if (!markAfter(terms, seqno).isEmpty()) {
      return markAfter(terms, seqno);
    }
    return inAnyIncarnation(
        () ->
            readFirst(
                Iterables.concat(holdersOf(terms, seqno + 1), appends()), terms, seqno, maxBytes));
  }

  /** Like either, but none unless the chunk is in memory. It makes no request. */
  List<LogEntry> readFetched(TermHistory terms, long seqno, int maxBytes, boolean isAppendsOnly)
      throws IOException {
    if (terms.isRestoreAt(seqno + 1) || layout == null) {
      return List.of();
    }
    for (Archive part :
        Iterables.concat(holdersOf(terms, seqno + 1), isAppendsOnly ? appends() : List.of())) {
      LogChunk chunk = cachedPlace(part, seqno + 1).map(chunks::getIfPresent).orElse(null);
      if (chunk != null && agreeAt(seqno + 1, terms, chunk.terms())) {
        return unpack(chunk.entries(), terms, seqno, maxBytes);
      }
    }
    return List.of();
  }

  private List<LogEntry> readFirst(
      Iterable<Archive> parts, TermHistory terms, long seqno, int maxBytes) throws IOException {
    DamagedObjectException damage = null;
    for (Archive part : parts) {
      try {
        List<LogEntry> entries = read(part, terms, seqno, maxBytes);
        if (!entries.isEmpty()) {
          return entries;
        }
      } catch (DamagedObjectException e) {
        damage = e;
      }
    }
    if (damage != null) {
      throw damage;
    }
    return List.of();
  }

  private List<LogEntry> read(Archive part, TermHistory terms, long seqno, int maxBytes)
      throws IOException {
    LogChunk chunk = chunkWith(part, seqno + 1, found -> agreeAt(seqno + 1, terms, found));
    return chunk == null ? List.of() : unpack(chunk.entries(), terms, seqno, maxBytes);
  }

  /** Whether two histories have the same election's entry at a sequence number. */
  static boolean agreeAt(long seqno, TermHistory one, TermHistory other) {
    long term = one.termAt(seqno);
    return other.termAt(seqno) == term && !one.isOtherElection(term, other.hashOf(term));
  }

  /** For one query, whose slices mostly follow one another in a chunk. */
  Slices slices(TermHistory terms) {
    return new Slices(terms);
  }

  /** It remembers the last chunk's outline, which saves two of a slice's three requests. */
  final class Slices {
    private record Outlined(Archive part, Archive.Span span, ChunkOutline outline) {}

    private final TermHistory terms;
    private volatile @Nullable Outlined last;

    private Slices(TermHistory terms) {
      this.terms = terms;
    }

    /**
     * Like {@link ArchivedLog#read}, but it fetches little more than the entries through a sequence
     * number, and may end before that. None if that cannot be done, though the whole chunk may yet
     * be read.
     */
    List<LogEntry> between(long seqno, long through) throws IOException {
      Outlined known = last;
      List<LogEntry> entries = known == null ? List.of() : from(known, seqno, through);
      if (!entries.isEmpty()) {
        return entries;
      }
      for (Archive part : holdersOf(terms, seqno + 1)) {
        for (Archive.Span span : part.chunksFrom(seqno + 1)) {
          ChunkOutline outline =
              span.first() > seqno + 1 ? null : ChunkOutline.of(part, span).orElse(null);
          if (outline != null) {
            var chunk = new Outlined(part, span, outline);
            entries = from(chunk, seqno, through);
            if (!entries.isEmpty()) {
              last = chunk;
              return entries;
            }
          }
        }
      }
      return List.of();
    }

    private List<LogEntry> from(Outlined chunk, long seqno, long through) {
      if (seqno + 1 < chunk.span.first()
          || seqno >= chunk.span.last()
          || !agreeAt(seqno + 1, terms, chunk.outline.end().terms())) {
        return List.of();
      }
      try {
        List<LogChunk.Packed> near =
            chunk.outline.entries(ranges, chunk.part.nameOf(chunk.span), seqno, through);
        return unpack(
            near.stream().filter(entry -> entry.firstSeqno() <= through).toList(),
            terms,
            seqno,
            SLICE_BYTES);
      } catch (IOException _) {
        // Reading the whole chunk tries again, finds any spare, and reports the damage.
        return List.of();
      }
    }
  }

  private static List<LogEntry> unpack(
      List<LogChunk.Packed> all, TermHistory terms, long seqno, int maxBytes) {
    long term = terms.termAt(seqno + 1);
    long termEnd = terms.firstSeqnoAfter(term).orElse(Long.MAX_VALUE) - 1;
    List<LogEntry> entries = new ArrayList<>();
    long bytes = 0;
    for (LogChunk.Packed packed : all) {
      if (packed.firstSeqno() > termEnd
          || packed.term() > term
          || (bytes >= maxBytes && !entries.isEmpty())) {
        break;
      }
      if (packed.lastSeqno() > seqno) {
        // A restore may have kept only the start of an entry.
        entries.add(through(packed.unpack(), termEnd));
        bytes += entries.getLast().payload().length;
      }
    }
    return entries;
  }

  /**
   * The mark of a restore, if one comes next. It is in no log, and stands here without its
   * revocations. A mark at the very start holds the whole of a 0.1.0 backup, and cannot be left so.
   */
  static List<LogEntry> markAfter(TermHistory terms, long seqno) {
    return seqno > 0 && terms.isRestoreAt(seqno + 1)
        ? List.of(
            new LogEntry(terms.termAt(seqno + 1), seqno + 1, 1, LogEntry.Kind.LEADER, new byte[0]))
        : List.of();
  }

  /** A chunk in which this ID is a transaction's. If two epochs issued it, that is the later's. */
  Optional<Found> chunkWith(TxId id) throws IOException {
    for (long number : epochs().partsOf(epochs().incarnationOf(of(id.term()).incarnation()))) {
      Archive part = archive.in(number);
      LogChunk chunk = chunkWith(part, id.seqno(), terms -> terms.termAt(id.seqno()) == id.term());
      if (chunk != null) {
        return Optional.of(new Found(part, chunk));
      }
    }
    return Optional.empty();
  }

  private @Nullable LogChunk chunkWith(Archive part, long seqno, Predicate<TermHistory> isWanted)
      throws IOException {
    LogChunk chunk = cachedPlace(part, seqno).map(chunks::getIfPresent).orElse(null);
    return chunk != null && isWanted.test(chunk.terms()) ? chunk : fetch(part, seqno, isWanted);
  }

  /** Unless the chunk after a sequence number is at hand, fetches it and the next few at once. */
  void prefetch(TermHistory terms, long seqno, AtOnce atOnce) throws IOException {
    for (Archive part : holdersOf(terms, seqno + 1)) {
      if (cachedPlace(part, seqno + 1).isPresent()) {
        return;
      }
      List<Archive.Span> next = part.chunksFrom(seqno + 1).stream().limit(PREFETCHED).toList();
      if (next.stream().anyMatch(span -> span.first() <= seqno + 1)) {
        prefetch(part, next, atOnce);
        return;
      }
    }
  }

  private void prefetch(Archive part, List<Archive.Span> spans, AtOnce atOnce) throws IOException {
    atOnce.forEach(
        spans,
        span -> {
          try {
            return Optional.of(part.get(span));
          } catch (IOException _) {
            return Optional.<LogChunk>empty(); // It is tried again if it is needed.
          }
        },
        (span, chunk) -> chunk.ifPresent(one -> chunks.put(new Place(this, part, span), one)));
  }

  /** The entry without its transactions after a sequence number. */
  static LogEntry through(LogEntry entry, long lastSeqno) {
    if (entry.lastSeqno() <= lastSeqno) {
      return entry;
    }
    TxBatch kept = BatchReader.prefix(Batches.of(entry), lastSeqno);
    return new LogEntry(
        entry.term(), entry.firstSeqno(), kept.count(), entry.kind(), kept.payload());
  }

  /** Gives back the memory of chunks that nobody reads any more. */
  void releaseIdle() {
    chunks.cleanUp();
    ranges.releaseIdle();
  }

  /** Has the next reads go to the archive, which may have lost what was read from it before. */
  void forgetChunks() {
    chunks.invalidateAll();
  }

  private Optional<Place> cachedPlace(Archive part, long seqno) {
    return chunks.asMap().keySet().stream()
        .filter(
            place -> place.reader().equals(this) && place.part().equals(part) && place.holds(seqno))
        .findAny();
  }

  /** Under release 0.3.0, two histories could leave overlapping chunks in one part. */
  private @Nullable LogChunk fetch(Archive part, long seqno, Predicate<TermHistory> isWanted)
      throws IOException {
    DamagedObjectException damage = null;
    for (Archive.Span span : part.chunksFrom(seqno)) {
      if (span.first() <= seqno) {
        try {
          LogChunk chunk = part.get(span);
          if (isWanted.test(chunk.terms())) {
            chunks.put(new Place(this, part, span), chunk);
            return chunk;
          }
        } catch (DamagedObjectException e) {
          onDamage.accept(e);
          damage = e;
        }
      }
    }
    if (damage != null) {
      throw damage;
    }
    return null;
  }
}
