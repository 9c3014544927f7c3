package io.tidemark.server.front.port;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;

/**
 * The server undoes only chunking, and then drops the header. So any other transfer coding is
 * passed on as the content's, which a write refuses.
 */
final class TransferCodings extends ChannelInboundHandlerAdapter {
  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof HttpRequest request) {
      for (String coding : request.headers().getAll(HttpHeaderNames.TRANSFER_ENCODING)) {
        if (!coding.equalsIgnoreCase("chunked")) {
          request.headers().add(HttpHeaderNames.CONTENT_ENCODING, coding);
        }
      }
    }
    context.fireChannelRead(message);
  }
}
