package io.tidemark.replica.flow;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/** How many writes each {@link Gate} of one node holds and has refused. Any thread may ask. */
public final class GateCounts {
  private static final List<Gate> GATES = List.of(Gate.values());

  private final AtomicLongArray heldMicros = new AtomicLongArray(GATES.size());
  private final AtomicLongArray refusals = new AtomicLongArray(GATES.size());
  private volatile int[] held = new int[GATES.size()];

  /**
   * Replaces the counts of held writes with those that the census reports. One thread at a time may
   * call this.
   *
   * @param sinceLastNanos for how long these writes are taken to have been held
   */
  public void sample(long sinceLastNanos, Consumer<ObjIntConsumer<Gate>> census) {
    int[] counts = new int[GATES.size()];
    census.accept(
        (gate, writes) -> {
          counts[index(gate)] += writes;
          addWait(gate, writes * sinceLastNanos);
        });
    held = counts;
  }

  /** Counts time for which the gate has held something. Any thread may call this. */
  public void addWait(Gate gate, long nanos) {
    heldMicros.addAndGet(index(gate), nanos / 1000);
  }

  /** Any thread may call this. */
  public void addRefusal(Gate gate) {
    refusals.incrementAndGet(index(gate));
  }

  /** The writes that the gate held at the last sample. */
  public int held(Gate gate) {
    return held[index(gate)];
  }

  /** The sum of the times for which the gate has held writes: two for 3 s each make 6 s. */
  public double heldSeconds(Gate gate) {
    return heldMicros.get(index(gate)) / 1e6;
  }

  public long refusals(Gate gate) {
    return refusals.get(index(gate));
  }

  /** The gate that held the most writes at the last sample. */
  public Gate busiest() {
    return GATES.stream().max(Comparator.comparingInt(this::held)).orElseThrow();
  }

  /** The writes that all gates together held at the last sample. */
  public int heldInAll() {
    return GATES.stream().mapToInt(this::held).sum();
  }

  @SuppressWarnings("EnumOrdinal") // The index never leaves this class.
  private static int index(Gate gate) {
    return gate.ordinal();
  }
}
