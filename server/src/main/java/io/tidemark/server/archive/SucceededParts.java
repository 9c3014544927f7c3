package io.tidemark.server.archive;

import java.io.IOException;
import java.util.List;

/**
 * Applies the retention to what parents and earlier epochs wrote. A successor's own age says
 * nothing of theirs: a parent may have run on after the restore, and a move may fetch its objects
 * at any time. So each part is timed from when this node first saw it end where it ends now.
 *
 * @param archive at the part that has succeeded them
 */
record SucceededParts(Archive archive, RetentionTimer timer) {
  /** Notes where each part ends, and returns them. */
  List<Archive> see() throws IOException {
    List<Long> numbers = Succession.of(archive).succeeded();
    timer.keepSucceeded(numbers);
    List<Archive> parts = numbers.stream().map(archive::in).toList();
    for (Archive part : parts) {
      timer.ofSucceeded(part.incarnation()).see(endOf(part));
    }
    return parts;
  }

  /** Deletes them only once all are old, since a restore into one may begin in an earlier one. */
  void deleteIfExpired() throws IOException {
    List<Archive> parts = see();
    for (Archive part : parts) {
      if (!isExpired(part)) {
        return;
      }
    }
    for (Archive part : parts) {
      // A copy's list goes before its pieces, so that no incomplete copy is ever listed.
      if (!deleteWhileExpired(part, part.folder("state"))
          || !deleteWhileExpired(part, part.root())) {
        return;
      }
    }
  }

  /** False if newer objects have arrived meanwhile, which ends the deleting. */
  private boolean deleteWhileExpired(Archive part, String folder) throws IOException {
    for (String after = ""; ; ) {
      List<String> names = archive.store().list(folder, after, Archive.PAGE);
      if (names.isEmpty()) {
        return true;
      }
      if (!isExpired(part)) {
        return false;
      }
      for (String name : names) {
        archive.store().delete(name);
      }
      after = names.getLast();
    }
  }

  private boolean isExpired(Archive part) throws IOException {
    return endOf(part) <= timer.ofSucceeded(part.incarnation()).expiredThrough();
  }

  /** The last sequence number that the names of its log and copies claim, and at least 1. */
  private static long endOf(Archive part) throws IOException {
    long logged = part.lastSpan().map(Archive.Span::last).orElse(1L);
    return StateCopy.list(part).stream()
        .mapToLong(copy -> copy.position().seqno())
        .reduce(logged, Math::max);
  }
}
