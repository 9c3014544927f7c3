package io.tidemark.store.embedded;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class TickerTest {
  /** Those in a row with a body that never returns are refused by this clock. */
  @Test
  @Timeout(60)
  void itsTimeGoesOnOnceItIsClosed() throws InterruptedException {
    var ticker = new Ticker();
    ticker.close();

    long closedNanos = ticker.getAsLong();
    while (ticker.getAsLong() - closedNanos < Duration.ofSeconds(1).toNanos()) {
      Thread.sleep(10);
    }
  }
}
