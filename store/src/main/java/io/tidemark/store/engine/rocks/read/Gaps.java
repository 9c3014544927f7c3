package io.tidemark.store.engine.rocks.read;

import com.google.common.collect.ImmutableRangeMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import io.tidemark.api.Bytes;
import io.tidemark.store.engine.ScanRange;
import java.util.Collection;
import java.util.Collections;
import java.util.List;

/**
 * Ranges that scans have found to hold deleted keys and nothing else, such as the part of a queue
 * that has been served. Later scans jump over them. Never changed.
 *
 * <p>A gap is a fact about one state, which {@code Layers.serial} names, so no write can make it
 * untrue. A reader of a later state need only look in the layers written since. The gap is of no
 * more use once some of those have been flushed, and a scan that uses it records it afresh.
 */
final class Gaps {
  /** A range that had no rows at a serial. */
  record Gap(ScanRange range, long serial) {}

  static final Gaps NONE = new Gaps(ImmutableRangeMap.of());

  private static final int MOST_GAPS = 1024;

  private final ImmutableRangeMap<Bytes, Long> serials;

  private Gaps(ImmutableRangeMap<Bytes, Long> serials) {
    this.serials = serials;
  }

  /** The parts of gaps that lie in a range, in the order of its scan. */
  Iterable<Gap> in(ScanRange range) {
    var met = serials.subRangeMap(keysOf(range));
    return Iterables.transform(
        (range.reverse() ? met.asDescendingMapOfRanges() : met.asMapOfRanges()).entrySet(),
        gap ->
            new Gap(
                new ScanRange(
                    gap.getKey().lowerEndpoint().array(),
                    gap.getKey().upperEndpoint().array(),
                    range.reverse()),
                gap.getValue()));
  }

  /**
   * With more gaps, of which later ones replace earlier ones. If that is too many, the oldest go.
   */
  Gaps with(List<Gap> found) {
    RangeMap<Bytes, Long> all = TreeRangeMap.create();
    all.putAll(serials);
    found.forEach(gap -> all.put(keysOf(gap.range), gap.serial));
    Collection<Long> kept = all.asMapOfRanges().values();
    while (kept.size() > MOST_GAPS) {
      kept.remove(Collections.min(kept));
    }
    return new Gaps(ImmutableRangeMap.copyOf(all));
  }

  /** Without the gaps that are older than a serial. */
  Gaps since(long serial) {
    ImmutableRangeMap.Builder<Bytes, Long> kept = ImmutableRangeMap.builder();
    serials
        .asMapOfRanges()
        .forEach(
            (keys, found) -> {
              if (found >= serial) {
                kept.put(keys, found);
              }
            });
    return new Gaps(kept.build());
  }

  private static Range<Bytes> keysOf(ScanRange range) {
    return Range.closedOpen(Bytes.wrap(range.from()), Bytes.wrap(range.to()));
  }
}
