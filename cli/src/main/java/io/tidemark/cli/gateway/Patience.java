package io.tidemark.cli.gateway;

import com.linecorp.armeria.server.ServiceRequestContext;
import io.netty.channel.Channel;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Ends the connection of a program that keeps a request waiting, for its body or to take its reply.
 * Only that frees a reply which the server has begun to send. Thread-safe.
 */
final class Patience {
  private final Channel channel;
  private final Duration usual;
  private @Nullable Future<?> timer;
  private boolean isOver;

  /** Begins to wait for the program. */
  Patience(ServiceRequestContext context, Duration usual) {
    this.channel = Objects.requireNonNull(context.log().partial().channel());
    this.usual = usual;
    restart();
    var _ = context.log().whenComplete().thenRun(this::end);
  }

  void restart() {
    restart(1);
  }

  synchronized void restart(int timesTheUsual) {
    pause();
    if (!isOver) {
      long nanos = timesTheUsual * usual.toNanos();
      timer = channel.eventLoop().schedule(this::hangUp, nanos, TimeUnit.NANOSECONDS);
    }
  }

  /** For the time in which it is the program that waits. */
  synchronized void pause() {
    if (timer != null) {
      timer.cancel(false);
    }
  }

  /** The pipeline's first handler closes the socket, where HTTP/2's would wait for its streams. */
  void hangUp() {
    var first = channel.pipeline().firstContext();
    if (first != null) {
      var _ = first.close();
    }
  }

  private synchronized void end() {
    isOver = true;
    pause();
  }
}
