package io.tidemark.server.front.port;

import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.ReferenceCountUtil;
import io.tidemark.replica.flow.Gate;
import io.tidemark.replica.flow.GateCounts;
import java.net.InetAddress;
import java.net.InetSocketAddress;

/**
 * Stands before TLS, and closes a connection whose handshake is beyond the {@link HandshakeRates}.
 * It waits for the first bytes, so a load balancer's bare connections cost nothing.
 */
@ChannelHandler.Sharable
final class HandshakeGate extends ChannelInboundHandlerAdapter {
  private final HandshakeRates rates = new HandshakeRates();
  private final GateCounts gates;

  HandshakeGate(GateCounts gates) {
    this.gates = gates;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object first) {
    if (rates.tryBegin(sourceOf(context), System.nanoTime())) {
      context.pipeline().remove(this);
      context.fireChannelRead(first);
    } else {
      ReferenceCountUtil.release(first);
      gates.addRefusal(Gate.CONNECTIONS);
      var _ = context.close();
    }
  }

  void succeeded(ChannelHandlerContext context) {
    rates.succeeded(sourceOf(context), System.nanoTime());
  }

  private static InetAddress sourceOf(ChannelHandlerContext context) {
    return ((InetSocketAddress) context.channel().remoteAddress()).getAddress();
  }
}
