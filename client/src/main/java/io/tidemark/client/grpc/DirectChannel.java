package io.tidemark.client.grpc;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.concurrent.Future;
import java.net.ProtocolException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/**
 * A gRPC channel that is one TLS connection on one event loop. It never dials again: when the
 * connection ends, so does every call. Any thread may use it and its calls.
 */
public final class DirectChannel extends io.grpc.Channel {
  /** A task to run on the loop whenever the call receives bytes, even if no message is whole. */
  public static final CallOptions.Key<Runnable> ON_BYTES =
      CallOptions.Key.createWithDefault("on-bytes", () -> {});

  /** Signing and checking certificates takes milliseconds, for which no reply should wait. */
  private static final Executor HANDSHAKES = Executors.newWorkStealingPool();

  final EventLoop loop;
  private final URI url;
  private final SslContext tls;
  private final Runnable onBytes;
  private final Future<Channel> socket;

  /** Calls that were started before the connection was ready. */
  private final List<DirectCall<?, ?>> early = new ArrayList<>();

  private @Nullable Http2Streams streams;
  private @Nullable Status failure;

  private DirectChannel(URI url, SslContext tls, EventLoop loop, Runnable onBytes) {
    this.url = url;
    this.tls = tls;
    this.loop = loop;
    this.onBytes = onBytes;
    socket = Dialer.dial(url, loop);
  }

  /**
   * Begins to connect.
   *
   * @param onBytes runs on the loop whenever any call receives bytes
   */
  public static DirectChannel open(URI url, SslContext tls, EventLoop loop, Runnable onBytes) {
    var channel = new DirectChannel(url, tls, loop, onBytes);
    channel.socket.addListener(done -> channel.dialled());
    return channel;
  }

  @Override
  public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
    return new DirectCall<>(this, method, options);
  }

  @Override
  public String authority() {
    return url.getHost() + ":" + url.getPort();
  }

  /** Ends the connection. It does so in a task of its own, so a call's listener may ask for it. */
  public void close() {
    later(() -> fail(Status.UNAVAILABLE.withDescription("the client closed the connection")));
  }

  /** Runs a task on the loop, at once if this is the loop. */
  void onLoop(Runnable task) {
    if (loop.inEventLoop()) {
      task.run();
    } else {
      later(task);
    }
  }

  void later(Runnable task) {
    try {
      loop.execute(task);
    } catch (RejectedExecutionException e) {
      // The loop closed its sockets as it stopped, which ended every call.
    }
  }

  /** Gives the call its stream as soon as there can be one. */
  void start(DirectCall<?, ?> call) {
    if (failure != null) {
      call.end(failure);
    } else if (streams != null) {
      call.open(streams);
    } else {
      early.add(call);
    }
  }

  private void dialled() {
    if (!socket.isSuccess()) {
      fail(socket.cause());
      return;
    }
    Channel connected = socket.getNow();
    SslHandler handler =
        tls.newHandler(connected.alloc(), Dialer.host(url), url.getPort(), HANDSHAKES);
    SSLParameters parameters = handler.engine().getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    handler.engine().setSSLParameters(parameters);
    connected.pipeline().addLast(new Handshake(handler));
    connected.pipeline().addBefore(connected.pipeline().lastContext().name(), null, handler);
  }

  private void fail(Throwable cause) {
    fail(Status.UNAVAILABLE.withDescription("the connection failed").withCause(cause));
  }

  /** The first failure explains those that follow from it. */
  private void fail(Status why) {
    if (failure != null) {
      return;
    }
    failure = why;
    startEarly();
    if (streams != null) {
      streams.endAll(why);
    }
    if (!socket.cancel(false) && socket.isSuccess()) {
      var unused = socket.getNow().close();
    }
  }

  private void startEarly() {
    List<DirectCall<?, ?>> calls = List.copyOf(early);
    early.clear();
    calls.forEach(this::start);
  }

  /** Waits for TLS, and then gives its place in the pipeline to HTTP/2. */
  private final class Handshake extends ChannelInboundHandlerAdapter {
    private final SslHandler handler;

    Handshake(SslHandler handler) {
      this.handler = handler;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (!(event instanceof SslHandshakeCompletionEvent done) || failure != null) {
        return;
      }
      if (!done.isSuccess()) {
        fail(done.cause());
      } else if (!ApplicationProtocolNames.HTTP_2.equals(handler.applicationProtocol())) {
        fail(new ProtocolException("the server at " + authority() + " does not speak HTTP/2"));
      } else {
        streams =
            Http2Streams.create(handler.engine().getSession(), onBytes, DirectChannel.this::fail);
        context.pipeline().replace(this, null, streams);
        startEarly();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      fail(cause);
    }
  }
}
