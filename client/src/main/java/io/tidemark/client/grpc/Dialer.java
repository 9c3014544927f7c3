package io.tidemark.client.grpc;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.proxy.HttpProxyHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Promise;
import java.net.Authenticator;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.PasswordAuthentication;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Opens a TCP connection to a node. It tries each of the host's addresses in turn, and goes through
 * the JVM's HTTPS proxy if there is one for that host.
 */
final class Dialer {
  /** A look-up blocks, so it must stay off the loop. */
  private static final Executor LOOK_UPS =
      Executors.newCachedThreadPool(new DefaultThreadFactory("tidemark-resolver", true));

  /** One way to try: the address to connect to, and the first handler of that socket. */
  private record Way(InetSocketAddress address, ChannelHandler handler) {}

  private final EventLoop loop;
  private final Promise<Channel> connected;

  private Dialer(EventLoop loop) {
    this.loop = loop;
    connected = loop.newPromise();
  }

  /** Cancelling the result gives up the attempt. */
  static Promise<Channel> dial(URI url, EventLoop loop) {
    var dialer = new Dialer(loop);
    LOOK_UPS.execute(() -> dialer.lookUp(url));
    return dialer.connected;
  }

  private void lookUp(URI url) {
    try {
      Queue<Way> ways = waysTo(url);
      loop.execute(() -> tryNext(ways));
    } catch (UnknownHostException | RuntimeException e) {
      if (!loop.isShuttingDown()) {
        connected.tryFailure(e);
      }
    }
  }

  private static Queue<Way> waysTo(URI url) throws UnknownHostException {
    var node = InetSocketAddress.createUnresolved(host(url), url.getPort());
    InetSocketAddress proxy = proxyFor(url);
    InetSocketAddress first = proxy == null ? node : proxy;
    Queue<Way> ways = new ArrayDeque<>();
    for (InetAddress each : InetAddress.getAllByName(first.getHostString())) {
      var address = new InetSocketAddress(each, first.getPort());
      ways.add(
          proxy == null
              ? new Way(address, new ChannelInboundHandlerAdapter())
              : new Way(node, tunnel(address)));
    }
    return ways;
  }

  /** The host without the brackets in which a URL has an IPv6 address. */
  static String host(URI url) {
    String host = url.getHost();
    return host.startsWith("[") ? host.substring(1, host.length() - 1) : host;
  }

  private static @Nullable InetSocketAddress proxyFor(URI url) {
    ProxySelector selector = ProxySelector.getDefault();
    Proxy proxy = selector == null ? Proxy.NO_PROXY : selector.select(url).get(0);
    return proxy.type() == Proxy.Type.HTTP ? (InetSocketAddress) proxy.address() : null;
  }

  private static ChannelHandler tunnel(InetSocketAddress proxy) {
    PasswordAuthentication login =
        Authenticator.requestPasswordAuthentication(
            proxy.getHostString(),
            proxy.getAddress(),
            proxy.getPort(),
            "https",
            "",
            null,
            null,
            Authenticator.RequestorType.PROXY);
    return login == null
        ? new HttpProxyHandler(proxy)
        : new HttpProxyHandler(proxy, login.getUserName(), new String(login.getPassword()));
  }

  private void tryNext(Queue<Way> ways) {
    if (connected.isDone()) {
      return;
    }
    Way way = ways.remove();
    ChannelFuture attempt =
        new Bootstrap()
            .group(loop)
            .channel(NioSocketChannel.class)
            .disableResolver()
            .handler(way.handler())
            .connect(way.address());
    connected.addListener(done -> attempt.cancel(false));
    attempt.addListener(
        done -> {
          if (attempt.isSuccess()) {
            if (!connected.trySuccess(attempt.channel())) {
              var unused = attempt.channel().close();
            }
          } else if (ways.isEmpty()) {
            connected.tryFailure(attempt.cause());
          } else {
            tryNext(ways);
          }
        });
  }
}
