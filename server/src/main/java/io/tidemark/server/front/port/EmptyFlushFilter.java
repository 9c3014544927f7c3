package io.tidemark.server.front.port;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;

/**
 * Drops a flush if nothing has been written since the last. Armeria and Netty's HTTP/2 codec each
 * flush after every read, and the TLS handler would allocate a buffer and call its engine for each.
 */
final class EmptyFlushFilter extends ChannelOutboundHandlerAdapter {
  /** Something may have been written before this handler was added. */
  private boolean written = true;

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    written = true;
    var _ = context.write(message, promise);
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    if (written) {
      written = false;
      context.flush();
    }
  }
}
