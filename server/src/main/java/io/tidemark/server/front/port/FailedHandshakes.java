package io.tidemark.server.front.port;

import com.google.common.base.Ascii;
import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.tidemark.consensus.pace.Pacer;
import java.net.InetAddress;
import java.time.Duration;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;

/** Logs why handshakes fail: each cause once a minute, and all causes at a bounded rate. */
final class FailedHandshakes {
  static final int BURST = 20;

  private static final int MOST_CHARS = 400;
  private static final Duration REPEAT = Duration.ofMinutes(1);

  private final Consumer<String> log;
  private final Pacer lines = new Pacer(1, BURST, Duration.ofSeconds(1));

  /** The rate of lines bounds its size. */
  private final Cache<String, Boolean> told =
      CacheBuilder.newBuilder().expireAfterWrite(REPEAT).build();

  FailedHandshakes(Consumer<String> log) {
    this.log = log;
  }

  /** A client that only hangs up, as a load balancer's check does, is not worth a line. */
  synchronized void note(InetAddress from, Throwable failure, long nowNanos) {
    if (!(failure instanceof SSLException)) {
      return;
    }
    Throwable cause =
        Throwables.getCausalChain(failure).stream()
            .filter(ClientTrust.Refusal.class::isInstance)
            .findFirst()
            .orElse(failure);
    String line =
        "A handshake from %s failed: %s"
            .formatted(
                from.getHostAddress(),
                Ascii.truncate(String.valueOf(cause.getMessage()), MOST_CHARS, "..."));
    if (told.getIfPresent(line) != null) {
      return;
    }
    if (lines.delayNanos(nowNanos) > 0) {
      var _ = lines.delayNanos(-1, nowNanos);
      return;
    }
    told.put(line, true);
    log.accept(line);
  }
}
