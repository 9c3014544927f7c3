package io.tidemark.store.history;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import java.util.Set;

/** The sequence numbers whose appended rows a digest leaves out, as they are known to agree. */
public record Omissions(RangeSet<Long> seqnos) {
  public static final Omissions NONE = new Omissions(ImmutableRangeSet.of());

  /** What is left of the span after one sequence number, up to and with another. */
  Set<Range<Long>> keptOf(long after, long through) {
    return seqnos.complement().subRangeSet(Range.openClosed(after, through)).asRanges();
  }
}
