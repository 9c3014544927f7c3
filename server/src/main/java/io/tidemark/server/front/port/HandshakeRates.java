package io.tidemark.server.front.port;

import com.google.common.cache.CacheBuilder;
import io.tidemark.consensus.pace.Pacer;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Limits the rate of handshakes that show no certificate of the cluster. Each is charged as it
 * begins, and refunded if it succeeds. An address from which one has succeeded is free of the limit
 * that all others share, so strangers elsewhere cannot keep it out.
 *
 * <p>Such a known address may be a load balancer's, behind which one faulty client uses up the rate
 * of many. Nothing tells them apart before the handshake. So beyond its own rate it draws on a
 * reserve, and beyond that its handshakes wait their turn, which slows whoever redials at once.
 */
final class HandshakeRates {
  static final int BURST_PER_ADDRESS = 2048;
  static final int PER_SECOND_PER_ADDRESS = 50;

  /** All unknown addresses together get as much as this many single ones. */
  static final int UNKNOWN_SHARES = 4;

  /** What all known addresses together get beyond their own rates. */
  static final int RESERVE_PER_SECOND = 400;

  static final Duration LONGEST_WAIT = Duration.ofSeconds(2);

  private static final int MOST_ADDRESSES = 8192;

  private final Map<InetAddress, Pacer> known = lastUsed();
  private final Map<InetAddress, Pacer> unknown = lastUsed();
  private final Pacer allUnknown = pacer(UNKNOWN_SHARES);
  private final Pacer reserve = new Pacer(RESERVE_PER_SECOND, 0, LONGEST_WAIT.multipliedBy(2));

  /** For how many nanoseconds a handshake must wait. Empty if it is refused. */
  synchronized OptionalLong begin(InetAddress from, long nowNanos) {
    Pacer own = known.get(from);
    if (own == null) {
      boolean isWithin =
          tryCharge(unknown.computeIfAbsent(from, _ -> pacer(1)), nowNanos)
              && tryCharge(allUnknown, nowNanos);
      return isWithin ? OptionalLong.of(0) : OptionalLong.empty();
    }
    if (tryCharge(own, nowNanos)) {
      return OptionalLong.of(0);
    }
    long waitNanos = reserve.delayNanos(nowNanos);
    if (waitNanos > LONGEST_WAIT.toNanos()) {
      refund(reserve, nowNanos);
      return OptionalLong.empty();
    }
    return OptionalLong.of(waitNanos);
  }

  synchronized void succeeded(InetAddress from, long nowNanos) {
    refund(known.computeIfAbsent(from, _ -> pacer(1)), nowNanos);
    refund(allUnknown, nowNanos); // It may have begun before its address was known.
  }

  private static boolean tryCharge(Pacer pacer, long nowNanos) {
    boolean isWithin = pacer.delayNanos(nowNanos) == 0;
    if (!isWithin) {
      refund(pacer, nowNanos);
    }
    return isWithin;
  }

  private static void refund(Pacer pacer, long nowNanos) {
    var _ = pacer.delayNanos(-1, nowNanos);
  }

  private static Pacer pacer(long shares) {
    return new Pacer(
        (double) shares * PER_SECOND_PER_ADDRESS,
        shares * BURST_PER_ADDRESS,
        Duration.ofSeconds(1));
  }

  private static Map<InetAddress, Pacer> lastUsed() {
    return CacheBuilder.newBuilder()
        .maximumSize(MOST_ADDRESSES)
        .<InetAddress, Pacer>build()
        .asMap();
  }
}
