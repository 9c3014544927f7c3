package io.tidemark.server.front.port;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.DuplexChannel;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.PromiseNotifier;
import java.util.concurrent.TimeUnit;

/**
 * Closes an HTTP/1.1 connection in stages, as RFC 9112 section 9.6 advises. Closing a socket that
 * still receives resets it, and the client then loses the error that it was sent.
 */
final class LingeringClose extends ChannelDuplexHandler {
  private static final long LINGER_NANOS = TimeUnit.SECONDS.toNanos(1);

  private long readAtNanos = System.nanoTime();
  private boolean closing;

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (closing) {
      ReferenceCountUtil.release(message);
    } else {
      readAtNanos = System.nanoTime();
      context.fireChannelRead(message);
    }
  }

  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    var socket = (DuplexChannel) context.channel();
    if (!closing && (!socket.isActive() || System.nanoTime() - readAtNanos > LINGER_NANOS)) {
      var _ = context.close(promise);
      return;
    }
    socket.closeFuture().addListener(new PromiseNotifier<>(false, promise.unvoid()));
    if (!closing) {
      closing = true;
      var _ = socket.shutdownOutput();
      socket.config().setAutoRead(true);
      Runnable close =
          () -> {
            var _ = context.close();
          };
      var _ = context.executor().schedule(close, LINGER_NANOS, TimeUnit.NANOSECONDS);
    }
  }
}
