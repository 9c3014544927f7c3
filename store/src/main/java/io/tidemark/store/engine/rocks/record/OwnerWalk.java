package io.tidemark.store.engine.rocks.record;

import io.tidemark.store.engine.rocks.owner.OwnerFilters;
import io.tidemark.store.engine.rocks.owner.OwnerRange;
import org.jspecify.annotations.Nullable;

/** Gives the segments that can hold some of one owner's rows, in the order of a scan of them. */
final class OwnerWalk {
  /** With no more segments than this to go, seeking in them is as quick as asking a filter. */
  private static final int FEW_SEGMENTS = 2;

  private final SegmentList segments;
  private final OwnerFilters filters;
  private final OwnerRange owner;
  private final boolean reverse;

  // The indexes that are still to come.
  private int from;
  private int to;

  /** A segment in whose group the owner may have rows. */
  private long passedNumber = -1;

  /** Leaves out segments whose rows all lie outside a span of sequence numbers, ends included. */
  OwnerWalk(
      SegmentList segments, OwnerFilters filters, OwnerRange owner, long least, long greatest) {
    this.segments = segments;
    this.filters = filters;
    this.owner = owner;
    this.reverse = owner.range().reverse();
    this.from = segments.firstReaching(Math.max(least, owner.leastSeqno()));
    this.to = segments.firstAfter(Math.min(greatest, owner.greatestSeqno()));
  }

  /** The edge up to which the segments that are still to come have nothing for the scan. */
  byte[] edge() {
    if (from >= to) {
      return owner.range().end();
    }
    byte[] edge =
        owner.edgeAt(reverse ? segments.greatestThrough(to - 1) + 1 : segments.leastFrom(from));
    return owner.range().compare(edge, owner.range().start()) > 0 ? edge : owner.range().start();
  }

  @Nullable RecordSegment next() {
    while (from < to) {
      long number = segments.all().get(reverse ? to - 1 : from).number();
      OwnerFilters.Numbers lacking =
          to - from <= FEW_SEGMENTS || OwnerFilters.shareGroup(number, passedNumber)
              ? null
              : filters.lacking(owner.marked(), number);
      if (lacking == null) {
        passedNumber = number;
        return segments.all().get(reverse ? --to : from++);
      }
      if (reverse) {
        to = segments.firstNumbered(lacking.first());
      } else {
        from = segments.firstNumbered(lacking.end());
      }
    }
    return null;
  }
}
