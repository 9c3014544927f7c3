package io.tidemark.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.log.disk.SimulatedDisk;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.history.History;
import io.tidemark.store.history.Pin;
import io.tidemark.store.history.PinLimits;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class KeptPinsTest {
  private final SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1));
  private long nanos;
  private History history = newHistory();

  @Test
  void aDamagedListHoldsAllHistoryForTheLongestLeaseAlsoAcrossARestart() {
    KeptPins pins = restart();
    history.holdFor("west-1", new TxId(1, 5));
    pins.save();
    restart().save();
    assertThat(history.oldestPinnedSeqno()).isEqualTo(5);

    disk.flipBit();
    restart().save();
    assertThat(history.oldestPinnedSeqno()).isZero();
    pins = restart();
    assertThat(history.oldestPinnedSeqno()).isZero();

    nanos += PinLimits.DEFAULT.longestLease().toNanos();
    pins.save();
    restart().save();
    assertThat(history.oldestPinnedSeqno()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void aPinOutlastsAPowerCutRightAfterItWasGranted() {
    KeptPins pins = restart();
    Pin pin = history.pin("north", TxId.ZERO, Duration.ofMinutes(1));
    CompletableFuture<?> saved;
    synchronized (pins) { // As while an earlier save waits for the disk.
      saved = history.savePins();
      assertThat(saved).isNotDone();
    }
    saved.join();

    var _ = restart();

    assertThat(history.renew("north", pin.id(), Duration.ofMinutes(1)).version())
        .isEqualTo(pin.version());
  }

  private KeptPins restart() {
    disk.crash();
    history = newHistory();
    return new KeptPins(disk, history);
  }

  private History newHistory() {
    return new History(new MemoryEngine(), PinLimits.DEFAULT, () -> nanos);
  }
}
