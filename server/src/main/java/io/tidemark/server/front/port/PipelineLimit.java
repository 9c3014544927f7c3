package io.tidemark.server.front.port;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.LastHttpContent;

/**
 * Stops reading an HTTP/1.1 connection while too many of its requests have not had their replies
 * sent. HTTP/2 has a limit on streams for this.
 */
final class PipelineLimit extends ChannelDuplexHandler {
  private static final int MOST_REQUESTS = 64;

  private int unanswered;
  private boolean paused;

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof HttpRequest && ++unanswered > MOST_REQUESTS) {
      paused = true;
      context.channel().config().setAutoRead(false);
    }
    context.fireChannelRead(message);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    boolean interim =
        message instanceof HttpResponse response
            && response.status().codeClass() == HttpStatusClass.INFORMATIONAL;
    ChannelPromise sent = promise;
    if (message instanceof LastHttpContent && !interim) {
      sent = promise.unvoid().addListener(_ -> answered(context));
    }
    var _ = context.write(message, sent);
  }

  private void answered(ChannelHandlerContext context) {
    if (--unanswered <= MOST_REQUESTS / 2 && paused) {
      paused = false;
      context.channel().config().setAutoRead(true);
    }
  }
}
