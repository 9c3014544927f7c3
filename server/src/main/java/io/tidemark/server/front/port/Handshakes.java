package io.tidemark.server.front.port;

import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.CombinedChannelDuplexHandler;
import io.netty.handler.logging.LoggingHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.tidemark.api.Principal;
import io.tidemark.replica.flow.Gate;
import io.tidemark.replica.flow.GateCounts;
import io.tidemark.server.identity.NodeTls;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sets a connection up once its handshake has shown whose it is, and which HTTP it speaks. */
@ChannelHandler.Sharable
final class Handshakes extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(Handshakes.class);

  private final FailedHandshakes failures = new FailedHandshakes(LOG::warn);
  private final NodeTls tls;
  private final HandshakeRates rates;
  private final ConnectionShares shares;
  private final GateCounts gates;

  Handshakes(NodeTls tls, HandshakeRates rates, ConnectionShares shares, GateCounts gates) {
    this.rates = rates;
    this.gates = gates;
    this.tls = tls;
    this.shares = shares;
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent handshake && !handshake.isSuccess()) {
      failures.note(HandshakeGate.sourceOf(context), handshake.cause(), System.nanoTime());
    }
    context.fireUserEventTriggered(event);
    if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
      rates.succeeded(HandshakeGate.sourceOf(context), System.nanoTime());
      ChannelPipeline pipeline = context.pipeline();
      // Armeria has its own class for the HTTP/1.1 codec, which is not public.
      ChannelHandlerContext http1 = pipeline.context(CombinedChannelDuplexHandler.class);
      if (!takeShare(context)) {
        var _ = context.close();
      } else if (http1 != null) {
        pipeline.addAfter(http1.name(), null, new PipelineLimit()).addFirst(new LingeringClose());
        pipeline.addAfter(http1.name(), null, new TransferCodings());
      } else {
        pipeline.addAfter(pipeline.context(SslHandler.class).name(), null, new EmptyFlushFilter());
        pipeline.remove(LoggingHandler.class); // Armeria's dump of all traffic, which is never on.
        DirectStreams.install(context.channel());
      }
      pipeline.remove(this);
    }
  }

  private boolean takeShare(ChannelHandlerContext context) {
    Principal identity;
    try {
      identity =
          tls.identify(context.pipeline().get(SslHandler.class).engine().getSession()).principal();
    } catch (SSLPeerUnverifiedException _) {
      return true; // Each of its requests is told why it is refused.
    }
    if (!shares.tryTake(identity)) {
      gates.addRefusal(Gate.CONNECTIONS);
      return false;
    }
    context.channel().closeFuture().addListener(_ -> shares.release(identity));
    return true;
  }
}
