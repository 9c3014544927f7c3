package io.tidemark.cli.loopback;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.CombinedChannelDuplexHandler;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;

/**
 * Keeps a request that expects {@code 100 Continue} on HTTP/1.1. The server would change to HTTP/2
 * first and say it there, at which curl hangs and the JDK's client fails.
 */
final class UpgradeGuard extends ChannelInboundHandlerAdapter {
  /** The server chooses its codec by so many bytes, and offers no hook for when it has. */
  private static final int TELLING_BYTES = 4;

  private int passedBytes;

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    int first = Math.min(bytes.readableBytes(), TELLING_BYTES - passedBytes);
    passedBytes += first;
    context.fireChannelRead(bytes.readRetainedSlice(first));
    if (passedBytes == TELLING_BYTES) {
      ChannelHandlerContext http1 = context.pipeline().context(CombinedChannelDuplexHandler.class);
      if (http1 != null) {
        context.pipeline().addAfter(http1.name(), null, new Decliner());
      }
      context.pipeline().remove(this);
    }
    context.fireChannelRead(bytes);
  }

  private static final class Decliner extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (message instanceof HttpRequest request
          && request.headers().contains(HttpHeaderNames.EXPECT)) {
        request.headers().remove(HttpHeaderNames.UPGRADE);
      }
      context.fireChannelRead(message);
    }
  }
}
