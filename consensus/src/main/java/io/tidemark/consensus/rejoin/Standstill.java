package io.tidemark.consensus.rejoin;

import io.tidemark.consensus.host.Host;
import io.tidemark.consensus.host.Timing;
import java.util.function.LongSupplier;

/**
 * Notices that this machine's clock has run on while the machine itself did not, as when a
 * hypervisor resumes a snapshot and moves its clock to the present. {@link LostTime} cannot see
 * that, since such a clock agrees with its peers'.
 *
 * <p>To the process alone it looks like a pause. But during a pause of the process the kernel goes
 * on counting its {@linkplain Host#pulses pulses}, and in a snapshot it does not.
 */
public final class Standstill {
  private final Timing timing;
  private final LongSupplier pulses;
  private final LongSupplier clock;
  private long pulsesBeforeLook;
  private long lookedAt;

  public Standstill(Timing timing, LongSupplier pulses, LongSupplier clock) {
    this.timing = timing;
    this.pulses = pulses;
    this.clock = clock;
    look();
  }

  /** Whether the machine has stood still since the last call. */
  public boolean hasHappened(long now) {
    if (now - lookedAt < timing.hello()) {
      return false;
    }
    long since = lookedAt;
    long pulsesThen = pulsesBeforeLook;
    look();
    long mostLived = (pulses.getAsLong() - pulsesThen + 1) * Host.LONGEST_PULSE.toNanos();
    return lookedAt - since > mostLived + timing.patience();
  }

  /** A pause may come between any two readings, so those of the pulse enclose the clock's. */
  private void look() {
    pulsesBeforeLook = pulses.getAsLong();
    lookedAt = clock.getAsLong();
  }
}
