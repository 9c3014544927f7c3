package io.tidemark.cli.loopback;

import com.google.common.base.Throwables;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServerBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.regex.Pattern;

/** Starts an HTTP server that no other machine can reach. */
public final class Loopback {
  private static final String HOST = "127.0.0.1";
  private static final Pattern NAMES =
      Pattern.compile("(?i)(127\\.0\\.0\\.1|localhost|\\[::1])(:[0-9]+)?");

  private Loopback() {}

  public static void requirePort(int port) {
    if (port < 0 || port > 65_535) {
      throw new IllegalArgumentException("--port must be from 0 to 65535, not " + port);
    }
  }

  public static ServerBuilder server(int port) {
    return Server.builder()
        .http(new InetSocketAddress(InetAddress.ofLiteral(HOST), port))
        .childChannelPipelineCustomizer(pipeline -> pipeline.addFirst(new UpgradeGuard()));
  }

  public static void start(Server server, int port) throws IOException {
    try {
      server.start().join();
    } catch (CompletionException e) {
      throw new IOException(
          "cannot listen on %s:%d: %s"
              .formatted(HOST, port, Throwables.getRootCause(e).getMessage()),
          e);
    }
  }

  public static String urlOf(Server server) {
    return "http://" + HOST + ":" + server.activeLocalPort();
  }

  /** A page can have its own name resolve to this machine, but cannot change the name it sends. */
  public static boolean isAddressed(RequestHeaders headers) {
    return NAMES.matcher(Objects.requireNonNullElse(headers.authority(), "")).matches();
  }
}
