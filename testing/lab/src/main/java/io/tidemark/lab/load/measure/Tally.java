package io.tidemark.lab.load.measure;

import io.tidemark.lab.load.check.Balances;
import io.tidemark.lab.load.check.WrittenRows;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * All that one thread, one driver or all drivers together saw. Not thread-safe.
 *
 * @param implied the change in the books that the Committed replies imply
 * @param rows the payments and details that they imply
 */
@SuppressWarnings("ArrayRecordComponent") // A mutable accumulator, never compared or hashed.
public record Tally(
    List<PhaseTally> phases, Timeline timeline, Balances implied, WrittenRows rows, long[] counts) {
  /** Things that are counted over the whole load, warm-up included. */
  public enum Count {
    /** Writes that were Committed, as a payment or as a decline. */
    COMMITTED,
    DECLINED,
    /** Writes that were sent twice and got two answers. */
    DUPLICATES,
    /** Writes that were due while the driver's bound on unanswered ones was reached. */
    UNSENT,
    /** Writes that were sent, and had no final answer when the load gave up waiting. */
    UNSETTLED,
    /** Times that a client had no room for a write, or gave it up, and its bank sent it again. */
    TURNED_AWAY,
    READS,
    FAILED_READS
  }

  public Tally(int phases, int banks) {
    this(
        Stream.generate(() -> new PhaseTally(banks)).limit(phases).toList(),
        new Timeline(),
        new Balances(banks),
        new WrittenRows(banks),
        new long[Count.values().length]);
  }

  @SuppressWarnings("EnumOrdinal") // All drivers of a run are the same build.
  public void count(Count what, long more) {
    counts[what.ordinal()] += more;
  }

  @SuppressWarnings("EnumOrdinal")
  public long count(Count what) {
    return counts[what.ordinal()];
  }

  /** This tally, with each run of so many phases added up into one. The rest is shared. */
  public Tally joined(List<Integer> runs) {
    var joined = new Tally(runs.size(), phases.getFirst().bankExcess().size()).phases;
    int from = 0;
    for (int i = 0; i < runs.size(); from += runs.get(i++)) {
      phases.subList(from, from + runs.get(i)).forEach(joined.get(i)::add);
    }
    return new Tally(joined, timeline, implied, rows, counts);
  }

  public void add(Tally other) {
    for (int i = 0; i < phases.size(); i++) {
      phases.get(i).add(other.phases.get(i));
    }
    timeline.add(other.timeline);
    implied.add(other.implied);
    rows.add(other.rows);
    Arrays.setAll(counts, i -> counts[i] + other.counts[i]);
  }
}
