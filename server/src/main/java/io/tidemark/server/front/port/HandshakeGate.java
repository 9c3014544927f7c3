package io.tidemark.server.front.port;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.tidemark.replica.flow.Gate;
import io.tidemark.replica.flow.GateCounts;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Stands before one connection's TLS, and holds or closes it as the {@link HandshakeRates} say. It
 * waits for the first bytes, so a load balancer's bare connections cost nothing.
 */
final class HandshakeGate extends ByteToMessageDecoder {
  /** Far more than a client sends before it has heard from the server. */
  private static final int MOST_HELD_BYTES = 32 << 10;

  private final HandshakeRates rates;
  private final GateCounts gates;
  private boolean hasAsked;

  HandshakeGate(HandshakeRates rates, GateCounts gates) {
    this.rates = rates;
    this.gates = gates;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf held, List<Object> out) {
    if (!hasAsked) {
      hasAsked = true;
      OptionalLong wait = rates.begin(sourceOf(context), System.nanoTime());
      if (wait.isEmpty()) {
        refuse(context, held);
        return;
      }
      if (wait.getAsLong() == 0) {
        open(context);
        return;
      }
      var _ =
          context.executor().schedule(() -> open(context), wait.getAsLong(), TimeUnit.NANOSECONDS);
    }
    if (held.readableBytes() > MOST_HELD_BYTES) {
      refuse(context, held);
    }
  }

  /** A decoder that is removed passes on what it holds. */
  private void open(ChannelHandlerContext context) {
    if (context.channel().isActive()) {
      context.pipeline().remove(this);
    }
  }

  private void refuse(ChannelHandlerContext context, ByteBuf held) {
    held.skipBytes(held.readableBytes());
    gates.addRefusal(Gate.CONNECTIONS);
    var _ = context.close();
  }

  static InetAddress sourceOf(ChannelHandlerContext context) {
    return ((InetSocketAddress) context.channel().remoteAddress()).getAddress();
  }
}
