package io.tidemark.server.front.port;

import com.linecorp.armeria.common.TlsKeyPair;
import com.linecorp.armeria.common.TlsProvider;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.ServerTlsConfig;
import com.sun.management.UnixOperatingSystemMXBean;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.ClientAuth;
import io.tidemark.replica.flow.GateCounts;
import io.tidemark.server.config.Address;
import io.tidemark.server.identity.Credential;
import io.tidemark.server.identity.NodeTls;
import java.lang.management.ManagementFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The listening socket for clients: its TLS and its limits. */
public final class ClientPort {
  private static final Logger LOG = LoggerFactory.getLogger(ClientPort.class);

  private static final int MAX_CONNECTIONS = 32_768;
  private static final int STREAMS_PER_CONNECTION = 1024;

  /** Files that a node has open whatever it stores: its jars, and its links to its peers. */
  private static final int OWN_FILES = 512;

  /** Room for a key at its limit in percent-encoding, three times over, as a scan may need. */
  private static final int REQUEST_LINE_BYTES = 16 << 10;

  private ClientPort() {}

  /** The port keeps {@code open} at the number of its connections. */
  public static ServerBuilder builder(
      Address address, NodeTls tls, EventLoopGroup loops, GateCounts gates, LongAdder open) {
    int connections = connections(fileLimit());
    var rates = new HandshakeRates();
    var handshakes = new Handshakes(tls, rates, new ConnectionShares(connections), gates);
    return Server.builder()
        .https(address.resolve())
        .tlsProvider(
            new Rotating(tls),
            ServerTlsConfig.builder()
                .clientAuth(ClientAuth.REQUIRE)
                .tlsCustomizer(context -> context.trustManager(new ClientTrust(tls.trusted())))
                .build())
        .workerGroup(loops, false)
        .maxNumConnections(connections)
        .childChannelPipelineCustomizer(
            pipeline -> {
              open.increment();
              pipeline.channel().closeFuture().addListener(_ -> open.decrement());
              pipeline.addFirst(new HandshakeGate(rates, gates)).addLast(handshakes);
            })
        // Cancelling calls is no offence: what they started stays charged to their identity.
        .http2MaxResetFramesPerWindow(0, 0)
        .http2MaxStreamsPerConnection(STREAMS_PER_CONNECTION)
        .http1MaxInitialLineLength(REQUEST_LINE_BYTES)
        .http2MaxHeaderListSize(2L * REQUEST_LINE_BYTES)
        // Each operation has its own deadline, and knows what to say at it.
        .requestTimeoutMillis(0)
        // A stream has no length; each service bounds its own messages.
        .maxRequestLength(0)
        // Sessions never finish by themselves, so waiting for them would only delay a stop.
        .connectionDrainDuration(Duration.ofMillis(100))
        .idleTimeout(Duration.ofMinutes(5))
        // Finds clients that have vanished, whose sessions would otherwise stay open.
        .pingInterval(Duration.ofSeconds(30))
        // Services log what they did not expect. The rest is clients that hang up.
        .unloggedExceptionsReportInterval(Duration.ZERO)
        .meterRegistry(new CompositeMeterRegistry())
        .disableServerHeader();
  }

  /** Clients get half of the files that are left, so that they never starve the engine or log. */
  static int connections(long files) {
    int connections = Math.clamp((files - OWN_FILES) / 2, 16, MAX_CONNECTIONS);
    if (connections < MAX_CONNECTIONS) {
      LOG.info("Taking at most {} connections, as only {} files may be open", connections, files);
    }
    return connections;
  }

  private static long fileLimit() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
        ? unix.getMaxFileDescriptorCount()
        : Long.MAX_VALUE;
  }

  /** Asked at each handshake, so a rotated certificate needs no restart. */
  private record Rotating(NodeTls tls) implements TlsProvider {
    @Override
    public TlsKeyPair keyPair(String hostname) {
      Credential own = tls.credential();
      return TlsKeyPair.of(own.key(), own.certificate());
    }

    @Override
    public List<X509Certificate> trustedCertificates(String hostname) {
      return tls.trusted();
    }
  }
}
