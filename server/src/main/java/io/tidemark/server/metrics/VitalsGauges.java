package io.tidemark.server.metrics;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.Vitals;
import java.util.List;
import java.util.function.ToLongFunction;

/** A node's vitals and its release as meters. */
final class VitalsGauges {
  private final MultiGauge roundTrips;
  private final MultiGauge usualRoundTrips;
  private final MultiGauge release;
  private volatile Vitals vitals = Vitals.getDefaultInstance();

  VitalsGauges(MeterRegistry registry) {
    roundTrips =
        several(registry, "peer.round.trip.seconds", "The median of the last five seconds");
    usualRoundTrips = several(registry, "peer.usual.round.trip.seconds", "The least of an hour");
    release = several(registry, "release", "One, with the release as a label");
    Gauge.builder("tidemark.paused.ratio", () -> vitals.getPausedPercent() / 100.0)
        .description("For how much of the last seconds the process stood still")
        .register(registry);
    Gauge.builder("tidemark.crowded.ratio", () -> vitals.getCrowdedPercent() / 100.0)
        .description("For how much of the last seconds a thread of the write path lacked a core")
        .register(registry);
  }

  void update(NodeStatus status) {
    vitals = status.getVitals();
    byPeer(roundTrips, Vitals.Link::getRoundTripMicros);
    byPeer(usualRoundTrips, Vitals.Link::getUsualMicros);
    release.register(List.of(MultiGauge.Row.of(Tags.of("release", status.getRelease()), 1)));
  }

  private void byPeer(MultiGauge gauge, ToLongFunction<Vitals.Link> micros) {
    gauge.register(
        vitals.getLinksList().stream()
            .map(
                link ->
                    MultiGauge.Row.of(
                        Tags.of("peer", link.getPeer()), micros.applyAsLong(link) / 1e6))
            .toList(),
        true);
  }

  private static MultiGauge several(MeterRegistry registry, String name, String help) {
    return MultiGauge.builder("tidemark." + name).description(help).register(registry);
  }
}
