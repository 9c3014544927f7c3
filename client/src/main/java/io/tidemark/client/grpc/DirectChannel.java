package io.tidemark.client.grpc;

import static java.util.Objects.requireNonNull;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.Future;
import io.tidemark.client.loop.PooledLoop;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import javax.net.ssl.SSLEngine;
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

  private final PooledLoop loop;
  private final URI url;
  private final SslContext tls;
  private final Runnable onBytes;
  private final Future<SocketChannel> dial;

  /** Calls that were started before the connection was ready. */
  private final List<DirectCall<?, ?>> early = new ArrayList<>();

  private @Nullable TlsSocket socket;
  private @Nullable Http2Streams streams;
  private @Nullable Status failure;

  private DirectChannel(URI url, SslContext tls, PooledLoop loop, Runnable onBytes) {
    this.url = url;
    this.tls = tls;
    this.loop = loop;
    this.onBytes = onBytes;
    dial = Dialer.dial(url, loop);
  }

  /**
   * Begins to connect.
   *
   * @param onBytes runs on the loop whenever any call receives bytes
   */
  public static DirectChannel open(URI url, SslContext tls, PooledLoop loop, Runnable onBytes) {
    var channel = new DirectChannel(url, tls, loop, onBytes);
    channel.dial.addListener(done -> channel.dialled());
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

  /** Whether the other side has said that it will close. Only the loop's answer is current. */
  public boolean takesNoMoreCalls() {
    return streams != null && streams.isUsedUp();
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
    if (!dial.isSuccess()) {
      fail(dial.cause());
      return;
    }
    try {
      if (failure == null) {
        SSLEngine engine = tls.newEngine(ByteBufAllocator.DEFAULT, Dialer.host(url), url.getPort());
        SSLParameters parameters = engine.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        engine.setSSLParameters(parameters);
        socket = new TlsSocket(dial.getNow(), engine, loop, new SocketEvents(engine));
        socket.beginHandshake();
      }
    } catch (IOException | RuntimeException e) {
      fail(e);
    }
    if (socket == null) {
      Dialer.closeQuietly(dial.getNow());
    }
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
    dial.cancel(false);
    if (socket != null) {
      socket.close();
    }
  }

  private void startEarly() {
    List<DirectCall<?, ?>> calls = List.copyOf(early);
    early.clear();
    calls.forEach(this::start);
  }

  /** Waits for TLS, and then passes the socket's events to HTTP/2. */
  private final class SocketEvents implements TlsSocket.Listener {
    private final SSLEngine engine;

    SocketEvents(SSLEngine engine) {
      this.engine = engine;
    }

    @Override
    public void secured() throws ProtocolException {
      if (!ApplicationProtocolNames.HTTP_2.equals(engine.getApplicationProtocol())) {
        throw new ProtocolException("the server at " + authority() + " does not speak HTTP/2");
      }
      streams = new Http2Streams(requireNonNull(socket), engine.getSession(), onBytes);
      startEarly();
    }

    @Override
    public void received(ByteBuffer bytes) throws IOException {
      requireNonNull(streams).received(bytes);
    }

    @Override
    public void writable() {
      if (streams != null) {
        streams.sendWaiting();
      }
    }

    @Override
    public void failed(Throwable cause) {
      fail(cause);
    }
  }
}
