package io.tidemark.server.archive;

import io.tidemark.api.TxId;
import io.tidemark.log.LogPosition;
import io.tidemark.log.TermHistory;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * The history in which one part of a move's new place has gone on. Release 0.3.0 went on in the
 * same part after a recovery, and its move left out what that had given up. Nothing would tell such
 * objects from the kept ones, so a later move must not bring them in.
 */
record KeptHistory(Archive source, TermHistory terms) {
  /** Takes the same part of both places. */
  static KeptHistory of(Archive source, Archive target) throws IOException {
    Optional<TermHistory> terms =
        ChunkHead.newest(target, _ -> true).map(head -> head.end().terms());
    return new KeptHistory(source, terms.orElse(LogPosition.ORIGIN.terms()));
  }

  /** Whether an object of the old place ends with a commit that such a recovery gave up. */
  boolean excludes(String name) throws IOException {
    return terms.recoveryTerm() > Math.max(source.incarnation(), terms.incarnation().term())
        && name.startsWith(source.root())
        && endOf(name)
            .filter(id -> id.term() < terms.recoveryTerm() && terms.termAt(id.seqno()) != id.term())
            .isPresent();
  }

  private Optional<TxId> endOf(String name) throws IOException {
    for (Archive chunks : List.of(source, source.appends())) {
      Optional<Archive.Span> span = chunks.spanOf(name);
      if (span.isPresent()) {
        return Optional.of(chunks.get(span.get()).end());
      }
    }
    Optional<Archive.Span> announced = source.announcements().spanOf(name);
    if (announced.isPresent()) {
      return ChunkOutline.of(source, announced.get()).map(outline -> outline.end().id());
    }
    return name.startsWith(source.folder("state"))
        ? StateCopy.parse(name).map(StateCopy.Listed::position)
        : ChunkHead.parse(name).map(ChunkHead.Listed::end);
  }
}
