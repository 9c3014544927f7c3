package io.tidemark.lab.demo;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tidemark.api.Json;
import io.tidemark.lab.cluster.LocalCluster;
import io.tidemark.server.config.Address;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Carries faults from {@code tidemark fault} to the process that runs the cluster, over HTTP on
 * loopback. The URL has a secret in it, and lies in a file that only the cluster's owner can read.
 */
public final class FaultLine implements AutoCloseable {
  private static final String FILE = "fault.url";

  private final HttpServer server;
  private final Path file;

  /** Starts taking faults for a cluster, and tells {@code observer} of each that took effect. */
  FaultLine(LocalCluster cluster, Consumer<Fault> observer) throws IOException {
    String secretPath = "/" + UUID.randomUUID();
    server = HttpServer.create(Address.loopback(0).resolve(), 0);
    server.setExecutor(Thread::startVirtualThread);
    server.createContext(secretPath, exchange -> answer(exchange, cluster, observer));
    server.start();
    file = cluster.folder().root().resolve(FILE);
    Files.deleteIfExists(file);
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(
        file, "http://" + Address.loopback(server.getAddress().getPort()) + secretPath);
  }

  /** Has the demo that runs in {@code folder} apply a fault, and returns its account. */
  public static String send(Path folder, Fault fault) throws IOException {
    try {
      URI url = URI.create(Files.readString(folder.resolve(FILE)));
      var connection = (HttpURLConnection) url.toURL().openConnection(Proxy.NO_PROXY);
      connection.setDoOutput(true);
      connection.getOutputStream().write(Json.MAPPER.writeValueAsBytes(fault));
      boolean done = connection.getResponseCode() == HttpURLConnection.HTTP_OK;
      try (InputStream body = done ? connection.getInputStream() : connection.getErrorStream()) {
        String account = body == null ? "no answer" : new String(body.readAllBytes(), UTF_8);
        if (connection.getResponseCode() == HttpURLConnection.HTTP_BAD_REQUEST) {
          throw new IllegalArgumentException(account);
        } else if (!done) {
          throw new IOException(account);
        }
        return account;
      }
    } catch (NoSuchFileException | ConnectException e) {
      throw new IOException(
          "no demo is running in " + folder + "; start one with 'tidemark demo'", e);
    }
  }

  @Override
  public void close() throws IOException {
    server.stop(0);
    Files.deleteIfExists(file);
  }

  private static void answer(HttpExchange exchange, LocalCluster cluster, Consumer<Fault> observer)
      throws IOException {
    try (exchange) {
      try {
        Fault fault = Json.MAPPER.readValue(exchange.getRequestBody(), Fault.class);
        String account = fault.applyTo(cluster);
        observer.accept(fault);
        reply(exchange, HttpURLConnection.HTTP_OK, account);
      } catch (IllegalArgumentException e) {
        reply(exchange, HttpURLConnection.HTTP_BAD_REQUEST, String.valueOf(e.getMessage()));
      } catch (IOException | RuntimeException e) {
        reply(exchange, HttpURLConnection.HTTP_CONFLICT, String.valueOf(e.getMessage()));
      }
    }
  }

  private static void reply(HttpExchange exchange, int status, String text) throws IOException {
    byte[] body = text.getBytes(UTF_8);
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
  }
}
