package io.tidemark.server.metrics;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.tidemark.api.Principal;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * When the certificates of a node's callers run out. It keeps one time for each identity, that of
 * its longest-lived certificate, so a rotation shows with the first call. Any thread may use it.
 */
public final class ClientExpiries {
  private final Map<Principal, Long> millis = new ConcurrentHashMap<>();

  public ClientExpiries(MeterRegistry registry) {
    Gauge.builder("tidemark.client.certificate.expiry.timestamp.seconds", this::firstSeconds)
        .description("When the first identity that has called this node loses its certificate")
        .register(registry);
  }

  public void saw(Principal caller, long expiryMillis) {
    Long known = millis.get(caller);
    if (known == null || known < expiryMillis) {
      millis.merge(caller, expiryMillis, Math::max);
    }
  }

  /** An identity that has left is forgotten once its certificate has run out. */
  private double firstSeconds() {
    long now = System.currentTimeMillis();
    millis.values().removeIf(expiry -> expiry < now);
    return millis.values().stream()
        .mapToDouble(expiry -> expiry / 1000.0)
        .min()
        .orElse(Double.POSITIVE_INFINITY);
  }
}
