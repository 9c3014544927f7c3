package io.tidemark.client;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.netty.GrpcSslContexts;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.tidemark.api.Names;
import java.net.URI;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Settings for a {@link TidemarkClient}. It needs an identity and at least one address. */
public final class ClientBuilder {
  private final Map<String, URI> nodes = new LinkedHashMap<>();
  private final List<URI> seeds = new ArrayList<>();
  private final List<URI> secondOpinions = new ArrayList<>();
  private @Nullable SslContext tls;
  private @Nullable AgreedHeads agreedHeads;
  private @Nullable Transport transport;
  private @Nullable Environment environment;
  private String region = "";
  private String clusterId = "";
  private long leastIncarnation = Settings.ANY_INCARNATION;
  private boolean followsMembers;
  private Duration timeout = Duration.ofSeconds(30);
  private int maxInFlight = 100_000;
  private boolean confirmOnceReadable;
  private boolean runsTheCluster;
  private boolean hasOneVoter;
  private KeptHeads heads = KeptHeads.NONE;
  private Consumer<HistoryBreak> onBreak = HeadKeeper::warn;

  ClientBuilder() {}

  /** The cluster's CA, and the caller's certificate and PKCS #8 key, as PEM files. */
  @CanIgnoreReturnValue
  public ClientBuilder identity(Path ca, Path certificate, Path key) {
    SslContextBuilder context =
        GrpcSslContexts.forClient()
            .trustManager(ca.toFile())
            .keyManager(certificate.toFile(), key.toFile());
    agreedHeads = AgreedHeads.under(ca);
    runsTheCluster = Certificates.in(certificate).stream().anyMatch(Certificates::runsTheCluster);
    return identity(context);
  }

  /** The cluster's CA, and the caller's certificate and key. */
  @CanIgnoreReturnValue
  public ClientBuilder identity(X509Certificate ca, X509Certificate certificate, PrivateKey key) {
    agreedHeads = new AgreedHeads(List.of(ca));
    runsTheCluster = Certificates.runsTheCluster(certificate);
    return identity(GrpcSslContexts.forClient().trustManager(ca).keyManager(key, certificate));
  }

  private ClientBuilder identity(SslContextBuilder context) {
    try {
      tls = context.build();
    } catch (SSLException e) {
      throw new IllegalArgumentException(
          "cannot use this certificate and key: " + e.getMessage(), e);
    }
    return this;
  }

  /** An address such as {@code https://host:7400}, from which the client learns the others. */
  @CanIgnoreReturnValue
  public ClientBuilder seed(String url) {
    seeds.add(parse(url));
    return this;
  }

  /**
   * A node, and the address at which this client reaches it. Without a {@link #seed} the client
   * talks to the nodes given here and no others; a single one forwards writes to the leader.
   */
  @CanIgnoreReturnValue
  public ClientBuilder node(String name, String url) {
    nodes.put(Names.require("node", name), parse(url));
    return this;
  }

  /** Has each {@link #node} serve as a {@link #seed} too, in case the members have changed. */
  @CanIgnoreReturnValue
  public ClientBuilder followMembers() {
    followsMembers = true;
    return this;
  }

  /**
   * A node that gets no request, and is dialled only to hear whether the others are revoked. It is
   * for a client that must keep to one {@link #node}.
   */
  @CanIgnoreReturnValue
  public ClientBuilder secondOpinion(String url) {
    secondOpinions.add(parse(url));
    return this;
  }

  /** The region whose nodes to use. The default is the nodes with the shortest round trip. */
  @CanIgnoreReturnValue
  public ClientBuilder region(String region) {
    this.region = region;
    return this;
  }

  /** Refuses nodes of any other cluster. The default is the cluster of the first node to answer. */
  @CanIgnoreReturnValue
  public ClientBuilder clusterId(String clusterId) {
    this.clusterId = clusterId;
    return this;
  }

  /**
   * Refuses nodes left over from before the restore that {@code cluster.json} numbers so, and any
   * rehearsal with another number.
   */
  @CanIgnoreReturnValue
  public ClientBuilder incarnation(long incarnation) {
    this.leastIncarnation = incarnation;
    return this;
  }

  /** How long a call may take, retries included. The default is 30 seconds. */
  @CanIgnoreReturnValue
  public ClientBuilder timeout(Duration timeout) {
    if (timeout.isNegative() || timeout.isZero()) {
      throw new IllegalArgumentException("the timeout must be positive, not " + timeout);
    }
    this.timeout = timeout;
    return this;
  }

  /** Unfinished calls past which new ones are refused as overloaded. The default is 100,000. */
  @CanIgnoreReturnValue
  public ClientBuilder maxInFlight(int maxInFlight) {
    if (maxInFlight < 1) {
      throw new IllegalArgumentException("maxInFlight must be positive, not " + maxInFlight);
    }
    this.maxInFlight = maxInFlight;
    return this;
  }

  /**
   * Reports a write Committed only once its node shows it to every reader. This client's own reads
   * do not need that. It is for a program that ends, and whose successor reads from the same node.
   */
  @CanIgnoreReturnValue
  public ClientBuilder confirmOnceReadable() {
    this.confirmOnceReadable = true;
    return this;
  }

  /**
   * The cluster is known to have one voter, for which no other node need vouch. That lasts until a
   * node in good standing names more.
   */
  @CanIgnoreReturnValue
  public ClientBuilder oneVoter() {
    hasOneVoter = true;
    return this;
  }

  /** What an earlier client knew to be Committed, from {@link TidemarkClient#heads}. */
  @CanIgnoreReturnValue
  public ClientBuilder heads(KeptHeads heads) {
    this.heads = requireNonNull(heads);
    return this;
  }

  /**
   * Told when the client follows the cluster across a recovery or a restore. It runs on a network
   * thread, and must not block. The default logs a warning.
   */
  @CanIgnoreReturnValue
  public ClientBuilder onBreak(Consumer<HistoryBreak> listener) {
    this.onBreak = requireNonNull(listener);
    return this;
  }

  /** Threads shared with other clients. The default is one thread of the client's own. */
  @CanIgnoreReturnValue
  public ClientBuilder transport(Transport transport) {
    this.transport = transport;
    return this;
  }

  /** For simulators: a thread, clock and network in place of the identity and the transport. */
  @CanIgnoreReturnValue
  public ClientBuilder environment(Environment environment) {
    this.environment = environment;
    return this;
  }

  /** Starts connecting and returns at once. Calls wait for a connection. */
  public TidemarkClient build() {
    if ((tls == null && environment == null) || (nodes.isEmpty() && seeds.isEmpty())) {
      throw new IllegalStateException("a client needs an identity, and a seed or a node");
    }
    Settings settings =
        new Settings(
            new LinkedHashMap<>(nodes),
            List.copyOf(seeds),
            List.copyOf(secondOpinions),
            followsMembers || !seeds.isEmpty(),
            region,
            clusterId,
            leastIncarnation,
            timeout,
            maxInFlight,
            confirmOnceReadable,
            runsTheCluster,
            hasOneVoter,
            heads,
            onBreak);
    if (environment != null) {
      return new TidemarkClient(Dispatcher.start(settings, environment), null);
    }
    Transport threads = transport == null ? new Transport(1) : transport;
    var network =
        new NetworkEnvironment(threads.loops, requireNonNull(tls), requireNonNull(agreedHeads));
    return new TidemarkClient(
        Dispatcher.start(settings, network), transport == null ? threads : null);
  }

  static URI parse(String url) {
    URI uri = URI.create(url.contains("://") ? url : "https://" + url);
    if (!"https".equals(uri.getScheme()) || uri.getHost() == null || uri.getPort() < 0) {
      throw new IllegalArgumentException("an address looks like https://host:7400, not " + url);
    }
    return uri;
  }
}
