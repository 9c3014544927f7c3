package io.tidemark.lab.load.measure;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The writes and reads that were scheduled during one phase, whenever they ended.
 *
 * @param waits from each write's scheduled time until its client knew that it was Committed
 * @param excess each wait less its floor
 * @param hotExcess the same for writes on a hot account
 * @param bystanderWaits the waits of all the other writes
 * @param bystanderExcess their excess
 * @param wideWaits the waits of the nettings over all banks
 * @param bankExcess the excess of each bank
 * @param bankWaits the waits of each bank
 * @param lateness from each write's scheduled time until the driver gave it to the client
 * @param reads from each read's scheduled time until its answer
 */
public record PhaseTally(
    Waits waits,
    Waits excess,
    Waits hotExcess,
    Waits bystanderWaits,
    Waits bystanderExcess,
    Waits wideWaits,
    List<Waits> bankExcess,
    List<Waits> bankWaits,
    Waits lateness,
    Waits reads) {

  PhaseTally(int banks) {
    this(
        Waits.fine(),
        Waits.fine(),
        Waits.coarse(),
        Waits.fine(),
        Waits.fine(),
        Waits.coarse(),
        Stream.generate(Waits::coarse).limit(banks).toList(),
        Stream.generate(Waits::coarse).limit(banks).toList(),
        Waits.coarse(),
        Waits.coarse());
  }

  /** Counts one write's wait. */
  public void record(int bank, boolean hot, long waitNanos, long floorNanos) {
    long excessNanos = waitNanos - floorNanos;
    waits.record(waitNanos);
    excess.record(excessNanos);
    bankExcess.get(bank).record(excessNanos);
    bankWaits.get(bank).record(waitNanos);
    if (hot) {
      hotExcess.record(excessNanos);
    } else {
      bystanderWaits.record(waitNanos);
      bystanderExcess.record(excessNanos);
    }
  }

  void add(PhaseTally other) {
    waits.add(other.waits);
    excess.add(other.excess);
    hotExcess.add(other.hotExcess);
    bystanderWaits.add(other.bystanderWaits);
    bystanderExcess.add(other.bystanderExcess);
    wideWaits.add(other.wideWaits);
    lateness.add(other.lateness);
    reads.add(other.reads);
    for (int bank = 0; bank < bankExcess.size(); bank++) {
      bankExcess.get(bank).add(other.bankExcess.get(bank));
      bankWaits.get(bank).add(other.bankWaits.get(bank));
    }
  }

  /** The bank with the highest excess p99. */
  public int worstBank() {
    return IntStream.range(0, bankExcess.size())
        .reduce((a, b) -> bankExcess.get(a).millisAt(99) >= bankExcess.get(b).millisAt(99) ? a : b)
        .orElseThrow();
  }

  /** The excess of some banks together. */
  public Waits excessOf(IntPredicate banks) {
    return merge(bankExcess, banks);
  }

  public Waits waitsOf(IntPredicate banks) {
    return merge(bankWaits, banks);
  }

  private static Waits merge(List<Waits> byBank, IntPredicate banks) {
    var merged = Waits.coarse();
    IntStream.range(0, byBank.size()).filter(banks).forEach(b -> merged.add(byBank.get(b)));
    return merged;
  }
}
