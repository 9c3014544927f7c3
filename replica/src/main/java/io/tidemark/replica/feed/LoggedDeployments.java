package io.tidemark.replica.feed;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;
import io.tidemark.replica.tail.DecodedSpan;
import io.tidemark.replica.tail.LoggedRow;
import io.tidemark.replica.tail.Selection;
import io.tidemark.store.Declaration;
import io.tidemark.store.TablePast.Unmarked.Change;
import io.tidemark.store.app.Deployment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * The changes of applications that one node has found in its committed log. Its streams share them,
 * so that each stretch is searched once. It holds one row for each change under a release before
 * 0.4.0, and those of the same span. Thread-safe.
 */
final class LoggedDeployments {
  static final Selection SELECTION =
      Selection.rowsOf(Set.of(Deployment.TABLE.name(), Declaration.TABLE.name()));

  /** Holds a number if the transaction after it has been searched. */
  private final RangeSet<Long> searched = TreeRangeSet.create();

  private final Map<Bytes, NavigableMap<Long, Change>> byApplication = new HashMap<>();

  /** The ends of the stretches that neither the log nor the archive has. */
  private final NavigableMap<Long, Change> holes = new TreeMap<>();

  /** The first sequence number in the stretch after which the search has yet to go on. */
  synchronized Optional<Long> firstGap(long afterSeqno, long throughSeqno) {
    return afterSeqno >= throughSeqno
        ? Optional.empty()
        : searched
            .complement()
            .subRangeSet(Range.closedOpen(afterSeqno, throughSeqno))
            .asRanges()
            .stream()
            .findFirst()
            .map(Range::lowerEndpoint);
  }

  /** Takes consecutive spans, of which the first has the transaction after that number. */
  synchronized void add(long afterSeqno, List<DecodedSpan> spans) {
    for (DecodedSpan span : spans) {
      Set<Long> declaring =
          span.rowsOf(Declaration.TABLE.name(), Range.all()).stream()
              .map(LoggedRow::seqno)
              .collect(toSet());
      for (LoggedRow row : span.rowsOf(Deployment.TABLE.name(), Range.all())) {
        if (row.isDeleted()) {
          continue;
        }
        var change =
            new Change(row.seqno(), row.asChange().value(), declaring.contains(row.seqno()));
        byApplication.computeIfAbsent(row.key(), _ -> new TreeMap<>()).put(row.seqno(), change);
      }
      searched.add(Range.closedOpen(afterSeqno, span.through().seqno()));
    }
  }

  synchronized void addHole(long afterSeqno, long throughSeqno) {
    holes.put(throughSeqno, new Change(throughSeqno, null, false));
    searched.add(Range.closedOpen(afterSeqno, throughSeqno));
  }

  /** The changes in a stretch that is not empty, and before it as far as the search has no gap. */
  synchronized List<Change> of(String application, long afterSeqno, long throughSeqno) {
    Range<Long> known = searched.rangeContaining(afterSeqno);
    if (known == null || known.upperEndpoint() < throughSeqno) {
      throw stillSearching(application);
    }
    NavigableMap<Long, Change> all = new TreeMap<>(holes);
    all.putAll(byApplication.getOrDefault(Bytes.utf8(application), new TreeMap<>()));
    return List.copyOf(all.subMap(known.lowerEndpoint(), false, throughSeqno, true).values());
  }

  static TidemarkException stillSearching(String application) {
    return TidemarkException.unavailable(
        "this node is searching its log for the earlier versions of %s; try again, and it goes on"
            .formatted(application));
  }
}
