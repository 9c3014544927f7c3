package io.tidemark.client.grpc;

import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;
import static io.netty.handler.codec.http2.Http2CodecUtil.MAX_FRAME_SIZE_LOWER_BOUND;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http2.DefaultHttp2FrameWriter;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;

/**
 * Writes data that fits in one frame as one buffer. Netty would pass the frame's header and its
 * data down the pipeline apart, each with a promise of its own, only for TLS to join them again.
 */
final class WholeFrameWriter extends DefaultHttp2FrameWriter {
  @Override
  public ChannelFuture writeData(
      ChannelHandlerContext context,
      int stream,
      ByteBuf data,
      int padding,
      boolean last,
      ChannelPromise promise) {
    int size = data.readableBytes();
    if (padding > 0 || size > MAX_FRAME_SIZE_LOWER_BOUND) {
      return super.writeData(context, stream, data, padding, last, promise);
    }
    ByteBuf frame = context.alloc().directBuffer(FRAME_HEADER_LENGTH + size);
    Http2CodecUtil.writeFrameHeader(
        frame, size, Http2FrameTypes.DATA, new Http2Flags().endOfStream(last), stream);
    frame.writeBytes(data);
    data.release();
    return context.write(frame, promise);
  }
}
