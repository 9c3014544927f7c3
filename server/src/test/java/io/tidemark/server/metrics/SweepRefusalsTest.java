package io.tidemark.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TidemarkException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class SweepRefusalsTest {
  private static final TidemarkException PASSING = TidemarkException.unavailable("no leader");

  private final AtomicLong nanos = new AtomicLong();
  private final SweepRefusals refusals = new SweepRefusals(nanos::get);

  @Test
  void aFinalRefusalIsShownOnOneLineForAMinuteThoughOtherCallsCommit() {
    assertThat(refusals.refused("p", TidemarkException.forbidden("no\ngrant"))).isTrue();
    refusals.refused("p", PASSING);
    refusals.committed("p");
    assertThat(refusals.warnings()).singleElement().asString().endsWith("FORBIDDEN: no grant");

    nanos.addAndGet(SweepRefusals.SHOWN.toNanos() + 1);

    assertThat(refusals.warnings()).isEmpty();
  }

  @Test
  void aRefusalThatMayPassIsShownOnlyWhileItHasLasted() {
    assertThat(refusals.refused("p", PASSING)).isFalse();
    nanos.addAndGet(SweepRefusals.PATIENCE.toNanos());
    assertThat(refusals.warnings()).isEmpty();

    assertThat(refusals.refused("p", PASSING)).isTrue();
    assertThat(refusals.warnings()).hasSize(1);

    refusals.committed("p");
    assertThat(refusals.warnings()).isEmpty();
  }
}
