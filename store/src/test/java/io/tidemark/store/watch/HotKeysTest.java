package io.tidemark.store.watch;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Bytes;
import io.tidemark.store.window.StoredKey;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class HotKeysTest {
  private long nanos;
  private final HotKeys hotKeys = new HotKeys(() -> nanos);

  private static StoredKey key(long number) {
    return new StoredKey(Bytes.ofLong(number).array());
  }

  @Test
  void aHotKeyStandsOutAmongCountlessOthersAndIsForgottenAfterAMinute() {
    for (int i = 0; i < 100_000; i++) {
      hotKeys.lost(key(i % 20 == 0 ? -1 : i), i % 40 == 0 ? "take" : "give");
      nanos += 300_000;
    }
    assertThat(hotKeys.lastMinute()).hasSizeLessThan(4_000);
    HotKeys.Fight worst = hotKeys.lastMinute().getFirst();
    assertThat(worst.key()).isEqualTo(key(-1));
    assertThat(worst.losses()).isBetween(4_800L, 5_000L);
    assertThat(worst.losers()).containsExactly("give", "take");

    nanos += Duration.ofSeconds(70).toNanos();
    assertThat(hotKeys.lastMinute()).isEmpty();
  }

  @Test
  void aKeyThatWasHotterEarlierInTheMinuteIsNotAmongThoseOfTheLastSeconds() {
    for (int i = 0; i < 100; i++) {
      hotKeys.lost(key(1), "earlier");
    }
    nanos += Duration.ofSeconds(3).toNanos();
    hotKeys.lost(key(2), "later");
    nanos += Duration.ofSeconds(4).toNanos();

    assertThat(hotKeys.lastMinute()).map(HotKeys.Fight::key).containsExactly(key(1), key(2));
    assertThat(hotKeys.lastSeconds()).map(HotKeys.Fight::key).containsExactly(key(2));
  }
}
