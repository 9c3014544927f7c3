package io.tidemark.server.archive;

import com.google.common.primitives.Longs;
import io.tidemark.api.TxId;
import io.tidemark.log.TermHistory;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What a retention has deleted, going by the archive's own records. Today's setting may be longer
 * than the one that did so.
 */
record GivenUp(Archive archive) {
  private static final String KEPT = "kept";

  /**
   * The end of what is gone on purpose.
   *
   * @param millis nothing through there is dated later
   */
  record Edge(TxId last, long millis) {
    static Edge at(StateCopy copy) {
      return new Edge(copy.position(), copy.millis());
    }
  }

  /** How far one history's log has been deleted. */
  Optional<Edge> log(TermHistory terms) throws IOException {
    ArchiveIdentity identity = ArchiveIdentity.read(archive);
    for (long incarnation : archive.incarnations().reversed()) {
      Archive part = archive.in(incarnation);
      for (StateCopy.Listed copy : StateCopy.list(part).reversed()) {
        TxId at = copy.position();
        if (terms.termAt(at.seqno()) == at.term() && hasDeletedBefore(identity, part, at)) {
          return copy.readIfWhole(part).map(Edge::at);
        }
      }
    }
    return Optional.empty();
  }

  /** How far its appended rows are gone. Those still on the nodes may have been stored since. */
  Optional<Edge> rows(TermHistory terms) throws IOException {
    Edge log = log(terms).orElse(null);
    if (log == null) {
      return Optional.empty();
    }
    long seqno = log.last.seqno();
    for (long incarnation : archive.incarnations()) {
      Archive part = archive.in(incarnation);
      seqno = keptIn(part).stream().reduce(seqno, Math::min);
      // Release 0.3.0 made no note.
      for (Archive.Span stored : part.appends().chunksFrom(0, 1)) {
        seqno = Math.min(seqno, stored.first() - 1);
      }
    }
    return Optional.of(new Edge(new TxId(terms.termAt(seqno), seqno), log.millis));
  }

  /**
   * Where the retention of release 0.2.0, which left no record, may have ended: at the history's
   * oldest copy, unless a release that notes the copies' ages has seen that one as the newest.
   */
  Optional<Edge> unrecorded(TermHistory terms) throws IOException {
    for (long incarnation : archive.incarnations()) {
      Archive part = archive.in(incarnation);
      for (StateCopy.Listed copy : StateCopy.list(part)) {
        TxId at = copy.position();
        if (terms.termAt(at.seqno()) == at.term()) {
          return CopyAges.read(part).hasSightingThrough(at.seqno())
              ? Optional.empty()
              : copy.readIfWhole(part).map(Edge::at);
        }
      }
    }
    return Optional.empty();
  }

  /** Call it before rows are stored without their log, so that a loss of them is never excused. */
  void noteRowsKeptAfter(long seqno) throws IOException {
    if (keptIn(archive).stream().allMatch(noted -> noted > seqno)) {
      archive.put(archive.folder(KEPT) + seqno, new byte[0]);
    }
  }

  /** Call it when the retention deletes those rows too. */
  void forgetRowsKeptBefore(long seqno) throws IOException {
    for (long noted : keptIn(archive)) {
      if (noted < seqno) {
        archive.store().delete(archive.folder(KEPT) + noted);
      }
    }
  }

  /** Whether a retention has had no more use for an object. That of 0.3.0 leaves its twin. */
  boolean covers(String name) throws IOException {
    ArchiveIdentity identity = ArchiveIdentity.read(archive);
    for (long incarnation : archive.incarnations()) {
      Archive part = archive.in(incarnation);
      if (name.startsWith(part.root())) {
        for (StateCopy.Listed copy : StateCopy.list(part).reversed()) {
          if (hasDeletedBefore(identity, part, copy.position())) {
            return isUselessFrom(copy.position().seqno(), part, name);
          }
        }
      }
    }
    return false;
  }

  private static boolean hasDeletedBefore(ArchiveIdentity identity, Archive part, TxId copy) {
    return identity
        .records()
        .contains(
            new ArchiveIdentity.Entry(
                part.incarnation(), ArchiveIdentity.Kind.LOST, Long.toString(copy.seqno())));
  }

  private static boolean isUselessFrom(long seqno, Archive part, String name) throws IOException {
    if (name.startsWith(part.folder("pieces")) || name.startsWith(part.folder("record"))) {
      return !mayBeNamedByACopyFrom(seqno, part, name);
    }
    long keptAfter = keptIn(part).stream().reduce(seqno - 1, Math::min);
    return part.spanOf(name).filter(span -> span.last() < seqno).isPresent()
        || part.appends().spanOf(name).filter(span -> span.last() <= keptAfter).isPresent()
        || (name.startsWith(part.folder("state"))
            && StateCopy.parse(name).filter(copy -> copy.position().seqno() < seqno).isPresent());
  }

  private static boolean mayBeNamedByACopyFrom(long seqno, Archive part, String name)
      throws IOException {
    for (StateCopy.Listed listed : StateCopy.list(part)) {
      if (listed.position().seqno() >= seqno) {
        Optional<StateCopy> copy = listed.readIfWhole(part);
        if (copy.isEmpty() || copy.get().objectNames(part).contains(name)) {
          return true;
        }
      }
    }
    return false;
  }

  private static List<Long> keptIn(Archive part) throws IOException {
    String folder = part.folder(KEPT);
    return part.listAll(folder).stream()
        .flatMap(name -> Stream.ofNullable(Longs.tryParse(name.substring(folder.length()))))
        .toList();
  }
}
