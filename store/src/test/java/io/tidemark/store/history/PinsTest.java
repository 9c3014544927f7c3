package io.tidemark.store.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.ErrorCode;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxId;
import io.tidemark.store.engine.MemoryEngine;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PinsTest {
  private static final TxId VERSION = new TxId(1, 1);

  private long nowNanos;
  private final History history =
      new History(
          new MemoryEngine(),
          new PinLimits(2, 3, Duration.ofSeconds(1), Duration.ofSeconds(5)),
          () -> nowNanos);

  @Test
  void quotasRefuseUntilAPinExpires() {
    history.pin("a", VERSION, Duration.ZERO);
    history.pin("a", VERSION, Duration.ZERO);
    assertFails(ErrorCode.OVERLOADED, () -> history.pin("a", VERSION, Duration.ZERO));
    history.pin("b", VERSION, Duration.ZERO);
    assertFails(ErrorCode.OVERLOADED, () -> history.pin("c", VERSION, Duration.ZERO));

    nowNanos += Duration.ofSeconds(1).toNanos();
    assertFails(ErrorCode.TOO_LARGE, () -> history.pin("a", VERSION, Duration.ofMillis(5001)));
    assertThat(history.pin("a", VERSION, Duration.ofSeconds(5)).lease()).hasSeconds(5);
    assertThat(history.pinned()).containsExactly(VERSION);
  }

  @Test
  void onlyItsOwnerRenewsOrReleasesAPin() {
    Pin pin = history.pin("a", VERSION, Duration.ZERO);
    assertFails(ErrorCode.NOT_FOUND, () -> history.renew("b", pin.id(), Duration.ZERO));
    history.release("b", pin.id());
    assertThat(history.renew("a", pin.id(), Duration.ZERO)).isEqualTo(pin);

    history.release("a", pin.id());
    assertFails(ErrorCode.NOT_FOUND, () -> history.renew("a", pin.id(), Duration.ZERO));
  }

  private static void assertFails(ErrorCode code, Runnable action) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(TidemarkException.class, e -> assertThat(e.code()).isEqualTo(code));
  }
}
