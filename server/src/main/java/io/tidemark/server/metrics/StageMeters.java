package io.tidemark.server.metrics;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.tidemark.replica.status.WriteStage;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Publishes each {@link WriteStage}, with its median and its p99 over the last few seconds. */
final class StageMeters implements MeterBinder {
  static final String NAME = "tidemark.write.stage";

  @Override
  public void bindTo(MeterRegistry registry) {
    for (WriteStage stage : WriteStage.values()) {
      Timer timer =
          Timer.builder(NAME)
              .description("A sample of the time that writes spent in one stage")
              .tag("stage", stage.label())
              .publishPercentiles(0.5, 0.99)
              .percentilePrecision(2)
              .distributionStatisticExpiry(Duration.ofSeconds(6))
              .register(registry);
      stage.publishTo(nanos -> timer.record(nanos, TimeUnit.NANOSECONDS));
    }
  }
}
