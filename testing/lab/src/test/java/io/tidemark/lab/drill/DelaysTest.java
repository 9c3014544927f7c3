package io.tidemark.lab.drill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.api.Json;
import io.tidemark.api.TxId;
import io.tidemark.lab.load.drive.Settled;
import io.tidemark.lab.load.drive.Target;
import io.tidemark.lab.load.traffic.Account;
import io.tidemark.lab.load.traffic.Order;
import org.junit.jupiter.api.Test;

class DelaysTest {
  private static final long MILLI = 1_000_000;

  private final Delays delays = new Delays(null);

  @Test
  void aWriteCountsWhereItWasDueHoweverLateItWasSentOrAnswered() {
    delays.beginSpanAt(1_000 * MILLI);
    delays.beginSpanAt(2_000 * MILLI);
    settle(delays, 900, 9_000);
    settle(delays, 1_900, 2_620);

    assertThat(between(1_000, 2_000).path("excess_p99_ms").asDouble()).isCloseTo(700, within(1.0));
    assertThat(between(2_000, 3_000).path("excess_p99_ms").isNull()).isTrue();
    assertThat(between(1_000, 2_000).path("event_delay_p99_ms").isNull()).isTrue();
  }

  @Test
  void anotherDriversDelayIsNeverChargedToTheSpanBeforeItsOwn() {
    var other = new Delays(null);
    other.sliceFrom(70_000 * MILLI);
    settle(other, 71_900, 72_620);
    delays.beginSpanAt(1_000 * MILLI);
    delays.beginSpanAt(1_800 * MILLI);

    delays.add(other.slicesSince(70_000 * MILLI), 0);

    assertThat(between(1_000, 1_800).path("excess_p99_ms").isNull()).isTrue();
    assertThat(between(1_800, 3_000).path("excess_p99_ms").asDouble()).isCloseTo(700, within(7.0));
  }

  /** The write is sent half a second late, and has a floor of 20 ms. */
  private static void settle(Delays delays, long dueMillis, long answeredMillis) {
    var order = new Order.Transfer(new Account(0, 1), new Account(1, 1), 5, "");
    var answer = new Target.Committed(new TxId(1, 1), null);
    long due = dueMillis * MILLI;
    delays.accept(
        new Settled(0, order, due, due + 500 * MILLI, answeredMillis * MILLI, 20 * MILLI, answer));
  }

  private ObjectNode between(long fromMillis, long toMillis) {
    ObjectNode figures = Json.MAPPER.createObjectNode();
    delays.describe(fromMillis * MILLI, toMillis * MILLI, figures);
    return figures;
  }
}
