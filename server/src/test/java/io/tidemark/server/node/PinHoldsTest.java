package io.tidemark.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.store.engine.MemoryEngine;
import io.tidemark.store.history.History;
import io.tidemark.store.history.OwnedPin;
import io.tidemark.store.history.PinLimits;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PinHoldsTest {
  private static final TxId PINNED = new TxId(1, 5);

  private long nanos;
  private final History granting = newHistory();
  private final History keeping = newHistory();
  private final PinHolds granter = new PinHolds(granting);
  private final PinHolds keeper = new PinHolds(keeping);

  PinHoldsTest() {
    granting.resume(new OwnedPin(1, "auditor", PINNED));
    keeper.hear("east-1", granter.nextMessage());
  }

  @Test
  void aPinThatIsReleasedIsHeldUntilItsNextNodeHasHadTimeToTellOfIt() {
    granting.release("auditor", 1);

    for (int i = 0; i < 5; i++) {
      keeper.hear("east-1", granter.nextMessage());
      assertThat(keeping.oldestPinnedSeqno()).isEqualTo(PINNED.seqno());
      assertThat(granting.oldestPinnedSeqno()).isEqualTo(PINNED.seqno());
    }

    keeper.hear("east-1", granter.nextMessage());
    assertThat(keeping.lastingPins()).isEmpty();
    assertThat(granting.lastingPins()).isEmpty();
  }

  @Test
  void aNodeThatReturnsWithoutItsPinsEndsNoHoldBeforeTheLongestLease() {
    var emptied = new PinHolds(newHistory());

    keeper.hear("east-1", emptied.nextMessage());
    assertThat(keeping.oldestPinnedSeqno()).isEqualTo(PINNED.seqno());

    nanos += Duration.ofMinutes(10).toNanos();
    assertThat(keeping.lastingPins()).isEmpty();
  }

  private History newHistory() {
    return new History(new MemoryEngine(), PinLimits.DEFAULT, () -> nanos);
  }
}
