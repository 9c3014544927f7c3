package io.tidemark.client.grpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Promise;
import io.tidemark.client.loop.PooledLoop;
import io.tidemark.client.loop.SocketRegistration;
import java.io.IOException;
import java.net.Authenticator;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.PasswordAuthentication;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.Socket;
import java.net.StandardSocketOptions;
import java.net.URI;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Base64;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Opens a TCP connection to a node. It tries each of the host's addresses in turn, and goes through
 * the JVM's HTTPS proxy if there is one for that host.
 */
final class Dialer implements SocketRegistration.Handler {
  /** A look-up and a request to a proxy block, so they must stay off the loop. */
  private static final Executor LOOK_UPS =
      Executors.newCachedThreadPool(new DefaultThreadFactory("tidemark-resolver", true));

  private static final int DIAL_MILLIS = 10_000;
  private static final int PROXY_ANSWER_BYTES = 16 << 10;

  interface Resolver {
    InetAddress[] addressesOf(String host) throws IOException;
  }

  private final PooledLoop loop;
  private final Promise<SocketChannel> connected;
  private final Queue<InetSocketAddress> addresses = new ArrayDeque<>();
  private int addressCount;
  private @Nullable SocketChannel socket;
  private @Nullable SocketRegistration registration;

  private Dialer(PooledLoop loop) {
    this.loop = loop;
    connected = loop.newPromise();
  }

  /** Gives a socket that does not block. Cancelling the result gives up the attempt. */
  static Promise<SocketChannel> dial(URI url, PooledLoop loop) {
    return dial(url, loop, InetAddress::getAllByName);
  }

  static Promise<SocketChannel> dial(URI url, PooledLoop loop, Resolver resolver) {
    var dialer = new Dialer(loop);
    dialer.connected.addListener(
        done -> {
          if (done.isCancelled()) {
            dialer.closeAttempt();
          }
        });
    LOOK_UPS.execute(() -> dialer.lookUp(url, resolver));
    return dialer.connected;
  }

  static void closeQuietly(SocketChannel socket) {
    try {
      socket.close();
    } catch (IOException e) {
      // The descriptor is released all the same.
    }
  }

  private void lookUp(URI url, Resolver resolver) {
    try {
      InetSocketAddress proxy = proxyFor(url);
      String host = proxy == null ? host(url) : proxy.getHostString();
      for (InetAddress each : resolver.addressesOf(host)) {
        addresses.add(new InetSocketAddress(each, proxy == null ? url.getPort() : proxy.getPort()));
      }
      addressCount = addresses.size();
      if (proxy == null) {
        loop.execute(this::tryNext);
      } else {
        tryProxies(url);
      }
    } catch (IOException | RuntimeException e) {
      if (!loop.isShuttingDown()) {
        connected.tryFailure(e);
      }
    }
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

  private void tryProxies(URI url) throws IOException {
    SocketChannel tunnel = SocketChannel.open();
    try {
      int millis = connectMillis();
      InetSocketAddress proxy = addresses.remove();
      tunnel.socket().connect(proxy, millis);
      tunnel(tunnel.socket(), proxy, url.getHost() + ":" + url.getPort());
      if (connected.trySuccess(prepared(tunnel))) {
        return;
      }
    } catch (IOException e) {
      if (addresses.isEmpty()) {
        connected.tryFailure(e);
      }
    }
    tunnel.close();
    if (!connected.isDone()) {
      tryProxies(url);
    }
  }

  private static void tunnel(Socket socket, InetSocketAddress proxy, String node)
      throws IOException {
    socket.setSoTimeout(DIAL_MILLIS);
    String request =
        "CONNECT %s HTTP/1.1\r\nHost: %s\r\n%s\r\n".formatted(node, node, login(proxy));
    socket.getOutputStream().write(request.getBytes(UTF_8));
    var answer = new StringBuilder();
    while (answer.indexOf("\r\n\r\n", answer.length() - 4) < 0) {
      int next = socket.getInputStream().read();
      if (next < 0 || answer.length() == PROXY_ANSWER_BYTES) {
        throw new ConnectException("the proxy at " + proxy + " gave no whole answer");
      }
      answer.append((char) next);
    }
    String status = answer.substring(0, answer.indexOf("\r\n"));
    if (!status.matches("HTTP/1\\.[01] 2\\d\\d.*")) {
      throw new ConnectException("the proxy at " + proxy + " answered " + status);
    }
  }

  private static String login(InetSocketAddress proxy) {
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
    if (login == null) {
      return "";
    }
    byte[] secret = (login.getUserName() + ":" + new String(login.getPassword())).getBytes(UTF_8);
    return "Proxy-Authorization: Basic " + Base64.getEncoder().encodeToString(secret) + "\r\n";
  }

  private static SocketChannel prepared(SocketChannel socket) throws IOException {
    socket.configureBlocking(false);
    return socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
  }

  private void tryNext() {
    if (connected.isDone()) {
      return;
    }
    try {
      socket = SocketChannel.open();
      registration = loop.register(prepared(socket), this);
      socket.connect(addresses.element());
      registration.want(SelectionKey.OP_CONNECT);
      ready(SelectionKey.OP_CONNECT);
      SocketChannel attempt = socket;
      if (addresses.size() > 1) {
        var unused = loop.schedule(() -> giveUp(attempt), connectMillis(), TimeUnit.MILLISECONDS);
      }
    } catch (IOException | RuntimeException e) {
      failed(e);
    }
  }

  /** A link gives its dial 10 s, and a silent address must leave the others a part of them. */
  private int connectMillis() {
    return addresses.size() > 1 ? DIAL_MILLIS / (addressCount + 1) : DIAL_MILLIS;
  }

  private void giveUp(SocketChannel attempt) {
    if (!connected.isDone() && attempt.equals(socket)) {
      failed(new ConnectException(addresses.element() + " does not answer"));
    }
  }

  @Override
  public void ready(int operations) throws IOException {
    if (!connected.isDone() && socket != null && socket.finishConnect()) {
      connected.setSuccess(socket);
    }
  }

  @Override
  public void failed(Throwable cause) {
    closeAttempt();
    addresses.poll();
    if (addresses.isEmpty()) {
      connected.tryFailure(cause);
    } else {
      tryNext();
    }
  }

  private void closeAttempt() {
    if (registration != null) {
      registration.close();
    }
    if (socket != null) {
      closeQuietly(socket);
    }
  }
}
