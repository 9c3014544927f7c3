package io.tidemark.server.config;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.URISyntaxException;

/** A host and a port. The host stays a name, so that each dial looks it up afresh. */
public record Address(String host, int port) {
  /** Port 0 asks the system for a free port, and only makes sense for listening. */
  public Address {
    if (host.isBlank() || port < 0 || port > 65_535) {
      throw new IllegalArgumentException("'" + host + ":" + port + "' is not a host and a port");
    }
  }

  /** Parses {@code host:port}, with an IPv6 host in brackets. */
  public static Address parse(String text) {
    try {
      var uri = new URI("tcp://" + text).parseServerAuthority();
      if (uri.getPort() >= 0 && uri.getUserInfo() == null && text.equals(uri.getRawAuthority())) {
        return of(uri);
      }
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException("'" + text + "' is not of the form host:port", e);
    }
    throw new IllegalArgumentException("'" + text + "' is not of the form host:port");
  }

  /** The host and port of a URL that states both. */
  public static Address of(URI url) {
    String host = url.getHost();
    return new Address(
        host.startsWith("[") ? host.substring(1, host.length() - 1) : host, url.getPort());
  }

  /** The given port on this machine's loopback interface. */
  public static Address loopback(int port) {
    return new Address("127.0.0.1", port);
  }

  /** Looks the host up, which may block. */
  public InetSocketAddress resolve() {
    return new InetSocketAddress(host, port);
  }

  /** Whether one process could not listen on both. */
  boolean overlaps(Address other) {
    return port != 0
        && port == other.port
        && (host.equals(other.host) || isEverywhere() || other.isEverywhere());
  }

  private boolean isEverywhere() {
    return host.equals("0.0.0.0") || host.equals("::");
  }

  void requireFree(String setting) throws IOException {
    try (var trial = new Socket()) {
      trial.setReuseAddress(true);
      trial.bind(resolve());
    } catch (IOException e) {
      throw new IOException(
          "cannot listen on %s, which is '%s': %s".formatted(this, setting, e.getMessage()), e);
    }
  }

  /** This address as the URL of a node's client interface. */
  public URI httpsUrl() {
    return URI.create("https://" + this);
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
