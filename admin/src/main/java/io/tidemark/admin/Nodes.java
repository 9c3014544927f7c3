package io.tidemark.admin;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.CallOptions;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.ClientCalls;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslContext;
import io.tidemark.api.ErrorCode;
import io.tidemark.api.Json;
import io.tidemark.api.Row;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.TxStatus;
import io.tidemark.api.procedure.Table;
import io.tidemark.log.Membership;
import io.tidemark.server.config.Address;
import io.tidemark.server.identity.Credential;
import io.tidemark.server.identity.Identity;
import io.tidemark.server.identity.Pem;
import io.tidemark.server.placement.AddressBook;
import io.tidemark.server.placement.NodeRegister;
import io.tidemark.wire.Pages;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.AdminReply;
import io.tidemark.wire.v1.ApplicationStatus;
import io.tidemark.wire.v1.Call;
import io.tidemark.wire.v1.ChangeMemberRequest;
import io.tidemark.wire.v1.Failure;
import io.tidemark.wire.v1.NodeStatus;
import io.tidemark.wire.v1.Page;
import io.tidemark.wire.v1.Replica;
import io.tidemark.wire.v1.RevokeRequest;
import io.tidemark.wire.v1.ScanRequest;
import io.tidemark.wire.v1.StatusRequest;
import io.tidemark.wire.v1.TidemarkGrpc;
import io.tidemark.wire.v1.TidemarkGrpc.TidemarkBlockingStub;
import io.tidemark.wire.v1.TransferLeaderRequest;
import io.tidemark.wire.v1.View;
import io.tidemark.wire.v1.WriteReply;
import io.tidemark.wire.v1.WriteRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Gatherers;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/**
 * The administrator's direct line to each node of a cluster, local or remote. Unlike the client, it
 * repeats only orders to the leader, so its caller otherwise sees exactly what one node answered.
 */
public final class Nodes implements AutoCloseable {
  private static final Duration STATUS_DEADLINE = Duration.ofSeconds(1);
  private static final Duration HANDSHAKE_DEADLINE = Duration.ofSeconds(5);
  private static final Duration ADMIN_DEADLINE = Duration.ofSeconds(15);
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** A command's first handshake loads much code, which takes a busy machine many seconds. */
  private static final Duration FIRST_ANSWER = Duration.ofSeconds(15);

  /** A machine that is off or out of reach is given up this soon, even before the first answer. */
  private static final int CONNECT_TIMEOUT_MILLIS = 3000;

  /** By then a leader has missed a node that stopped. */
  private static final Duration SILENCE_NOTICED = Duration.ofSeconds(10);

  private static final int READ_TRIES = 3;

  private final Supplier<? extends Inventory> cluster;
  private final Whereabouts whereabouts;
  private final SslContext tls;
  private final Map<URI, ManagedChannel> channels = new ConcurrentHashMap<>();
  private final Stopwatch age = Stopwatch.createStarted();
  private volatile boolean hasAnyAnswered;

  /** Connects lazily, and asks {@code cluster} each time, as a node may move. */
  public Nodes(Supplier<? extends Inventory> cluster) throws IOException {
    this(cluster, cluster.get().adminCredential());
  }

  /** Connects as someone other than the administrator. */
  public Nodes(Supplier<? extends Inventory> cluster, Credential caller) throws IOException {
    this.cluster = cluster;
    whereabouts = new Whereabouts(cluster);
    tls =
        GrpcSslContexts.forClient()
            .keyManager(caller.key(), caller.certificate())
            .trustManager(Pem.readCertificates(Path.of(cluster.get().ca())))
            .build();
  }

  /** The name of every node in the folder. */
  public List<String> names() {
    return cluster.get().names();
  }

  /** Those, and any other member that a node has listed in its status so far. */
  public List<String> members() {
    return whereabouts.members();
  }

  /** A stub for one call to one node. */
  public TidemarkBlockingStub stub(String node, Duration deadline) {
    return stub(whereabouts.addressOf(node), deadline);
  }

  private TidemarkBlockingStub stub(URI address, Duration deadline) {
    ManagedChannel channel = channels.computeIfAbsent(address, this::connect);
    // A node that has just come back is the interesting one, so never back off.
    channel.resetConnectBackoff();
    return TidemarkGrpc.newBlockingStub(channel).withDeadlineAfter(deadline);
  }

  /** What a node says about itself, unless it is silent or of another incarnation. */
  public Optional<NodeStatus> status(String node) {
    return statusWithin(STATUS_DEADLINE, node);
  }

  Optional<NodeStatus> statusWithin(Duration deadline, String node) {
    URI usual = whereabouts.addressOf(node);
    return statusAt(usual, deadline).or(() -> statusElsewhere(usual, node, deadline));
  }

  private Optional<NodeStatus> statusElsewhere(URI tried, String node, Duration deadline) {
    Optional<URI> other = whereabouts.otherThan(tried, node);
    Optional<NodeStatus> answer =
        other.flatMap(url -> statusAt(url, deadline)).filter(own -> own.getNode().equals(node));
    answer.ifPresent(_ -> whereabouts.answeredAt(other.orElseThrow(), node));
    return answer;
  }

  private Optional<NodeStatus> statusAt(URI address, Duration deadline) {
    // RFC 6761 reserves these names for hosts that do not exist, so they need no look-up.
    if (Address.of(address).host().matches(".*\\.invalid\\.?")) {
      return Optional.empty();
    }
    try {
      Optional<NodeStatus> answer =
          Optional.of(
                  onceWarm(
                      () -> stub(address, deadline).getStatus(StatusRequest.getDefaultInstance())))
              .map(Wire::withAllReplicas)
              .filter(status -> status.getIncarnation() == cluster.get().incarnation());
      answer.ifPresent(whereabouts::learn);
      return answer;
    } catch (StatusRuntimeException e) {
      return Optional.empty();
    }
  }

  /** Asks again if the question ran out of time, and began before any node had answered. */
  private <T> T onceWarm(Supplier<T> question) {
    while (true) {
      boolean isCold = !hasAnyAnswered && age.elapsed().compareTo(FIRST_ANSWER) < 0;
      try {
        T answer = question.get();
        hasAnyAnswered = true;
        return answer;
      } catch (StatusRuntimeException e) {
        if (!isCold || e.getStatus().getCode() != Status.Code.DEADLINE_EXCEEDED) {
          throw e;
        }
      }
    }
  }

  /** What a node says about itself, once it answers. */
  public NodeStatus awaitStatus(String node) {
    return Await.value(node + " to answer", PATIENCE, () -> status(node));
  }

  /** What the certificate says that a node shows, unless the node is silent. */
  public Optional<Identity> presented(String node) {
    Optional<X509Certificate> shown = certificateOf(node);
    try {
      return shown.isEmpty() ? Optional.empty() : Optional.of(Identity.of(shown.get()));
    } catch (CertificateException _) {
      return Optional.empty();
    }
  }

  /** The certificate that a node shows on a new connection, unless it is silent. */
  public Optional<X509Certificate> certificateOf(String node) {
    ManagedChannel channel = connect(whereabouts.addressOf(node));
    try {
      SSLSession session = onceWarm(() -> sessionOf(channel));
      return Optional.of((X509Certificate) session.getPeerCertificates()[0]);
    } catch (StatusRuntimeException | SSLPeerUnverifiedException e) {
      return Optional.empty();
    } finally {
      channel.shutdownNow();
    }
  }

  private static SSLSession sessionOf(ManagedChannel channel) {
    var call =
        channel.newCall(
            TidemarkGrpc.getGetStatusMethod(),
            CallOptions.DEFAULT.withDeadlineAfter(HANDSHAKE_DEADLINE));
    var _ = ClientCalls.blockingUnaryCall(call, StatusRequest.getDefaultInstance());
    return requireNonNull(call.getAttributes().get(Grpc.TRANSPORT_ATTR_SSL_SESSION));
  }

  /** Asks these nodes at once, and returns the answers of those that gave one. */
  public Map<String, NodeStatus> statuses(Collection<String> nodes) {
    var answers = new LinkedHashMap<String, NodeStatus>();
    nodes.stream()
        .gather(Gatherers.mapConcurrent(Math.max(1, nodes.size()), this::status))
        .flatMap(Optional::stream)
        .forEach(status -> answers.put(status.getNode(), status));
    return answers;
  }

  /** Asks the folder's nodes, and then those of which only their answers have told. */
  private Collection<NodeStatus> allStatuses() {
    List<String> asked = whereabouts.members();
    Map<String, NodeStatus> answers = statuses(asked);
    answers.putAll(
        statuses(
            whereabouts.members().stream()
                .filter(node -> !answers.containsKey(node))
                .filter(node -> !asked.contains(node) || hasTwoAddresses(node))
                .toList()));
    return answers.values();
  }

  private boolean hasTwoAddresses(String node) {
    return whereabouts.otherThan(whereabouts.addressOf(node), node).isPresent();
  }

  /**
   * Whether the member runs: it answers at an address that the folder or the cluster has for it, or
   * the leader goes on hearing from it.
   */
  public boolean isRunning(String node) {
    if (presented(node).isPresent()) {
      return true;
    }
    String leader = awaitLeader();
    if (status(node).isPresent()) {
      return true;
    }
    return lasts(() -> status(leader).filter(status -> hears(status, List.of(node))).isPresent());
  }

  /** Whether any of these listeners goes on hearing from a leader, or from one of those members. */
  public boolean isHeardFrom(Collection<String> members, Collection<String> listeners) {
    return lasts(
        () ->
            statuses(listeners).values().stream()
                .anyMatch(status -> knowsALeader(status) || hears(status, members)));
  }

  /**
   * Whether any of these nodes goes on hearing a leader, though none that passes the test leads.
   */
  public boolean followAnother(Collection<String> names, Predicate<NodeStatus> isExpected) {
    return lasts(
        () -> {
          Collection<NodeStatus> answers = statuses(names).values();
          return answers.stream().anyMatch(Nodes::knowsALeader)
              && answers.stream()
                  .filter(isExpected)
                  .noneMatch(own -> own.getLeader().equals(own.getNode()));
        });
  }

  /** A node whose answers go to another address follows its leader without getting a lease. */
  private static boolean knowsALeader(NodeStatus node) {
    return node.getHasLease() || !node.getLeader().isEmpty();
  }

  private static boolean hears(NodeStatus listener, Collection<String> members) {
    return listener.getReplicasList().stream()
        .anyMatch(member -> members.contains(member.getName()) && member.getReachable());
  }

  /** Whether a sign of life is still there when a node that had stopped would have been missed. */
  private static boolean lasts(BooleanSupplier sign) {
    try {
      Await.until("silence", SILENCE_NOTICED, () -> !sign.getAsBoolean());
      return false;
    } catch (Await.Timeout _) {
      return true;
    }
  }

  /** The leader of the highest term among these nodes, if one of them leads and takes writes. */
  public Optional<String> leader(Collection<String> among) {
    return leaderOf(statuses(among).values());
  }

  private static Optional<String> leaderOf(Collection<NodeStatus> answers) {
    return answers.stream()
        .filter(Nodes::leads)
        .max(Comparator.comparingLong(NodeStatus::getTerm))
        .map(NodeStatus::getNode);
  }

  /** Waits until some node leads and takes writes. */
  public String awaitLeader() {
    return awaitLeader(PATIENCE);
  }

  /** The same, for at most this long. */
  public String awaitLeader(Duration patience) {
    return Await.value("a leader among " + names(), patience, () -> leaderOf(allStatuses()));
  }

  /** Waits until one of these nodes leads and takes writes. */
  public String awaitLeader(Collection<String> among) {
    return Await.value("a leader among " + among, PATIENCE, () -> leader(among));
  }

  /** Whether all these nodes are confirmed, hold a lease and take writes for one leader. */
  public boolean isHealthy(Collection<String> nodes) {
    Collection<NodeStatus> all = statuses(nodes).values();
    return all.size() == nodes.size()
        && all.stream().allMatch(s -> s.getConfirmed() && s.getHasLease() && s.getWritable())
        && all.stream()
            .flatMap(s -> s.getApplicationsList().stream())
            .noneMatch(ApplicationStatus::getStarting)
        && all.stream().map(NodeStatus::getLeader).distinct().count() == 1;
  }

  /** Waits until {@link #isHealthy}. */
  public void awaitHealthy(Collection<String> nodes) {
    Await.until(nodes + " to be confirmed and take writes", PATIENCE, () -> isHealthy(nodes));
  }

  /**
   * Has the leader commit a revocation and see it in force, and returns its account of that.
   *
   * @throws NotArchivedException if it is in force, but the archive lacks it
   */
  @CanIgnoreReturnValue
  public String revoke(RevokeRequest request) {
    return commit("the revocation", _ -> true, leader -> revokeAt(leader, request)).getMessage();
  }

  /** Every revocation that is Committed by now. It asks the leader again if that has changed. */
  public List<Row> revocations() {
    for (int tries = 1; ; tries++) {
      try {
        return revocationsAt(stub(leaderToAsk(), ADMIN_DEADLINE));
      } catch (StatusRuntimeException e) {
        requirePassing(e);
        if (tries == READ_TRIES) {
          throw e;
        }
      }
    }
  }

  /** No row is ever deleted there, so the pages need not be of one version. */
  private static List<Row> revocationsAt(TidemarkBlockingStub node) {
    var scan = ScanRequest.newBuilder();
    scan.getOptionsBuilder().setView(View.VIEW_LINEARIZABLE);
    scan.getRangeBuilder().setTable(Table.REVOKED.name());
    List<Row> rows = new ArrayList<>();
    Page page;
    do {
      page = node.scan(scan.build());
      Pages.rows(page).forEachRemaining(rows::add);
      scan.getRangeBuilder().setFrom(page.getNext());
    } while (page.hasNext());
    return rows;
  }

  private static AdminReply revokeAt(TidemarkBlockingStub leader, RevokeRequest request) {
    try {
      return leader.revoke(request);
    } catch (StatusRuntimeException e) {
      Metadata trailers = e.getTrailers();
      Failure failure = trailers == null ? null : trailers.get(Wire.FAILURE_TRAILER);
      TidemarkException told = failure == null ? null : Wire.exception(failure);
      if (told != null && told.code() == ErrorCode.UNKNOWN && told.version().isPresent()) {
        throw new NotArchivedException(told.getMessage(), e);
      }
      throw e;
    }
  }

  /** Has the leader commit that no revocation is missing after a recovery. */
  @CanIgnoreReturnValue
  public String confirmRevocations() {
    var request = RevokeRequest.newBuilder().setConfirm(true).build();
    return commit("the confirmation", _ -> true, leader -> leader.revoke(request)).getMessage();
  }

  /**
   * Has the leader commit a change of the members. It waits out an election or an earlier change,
   * and first moves leadership away from a member that is to leave.
   */
  @CanIgnoreReturnValue
  public AdminReply changeMember(ChangeMemberRequest.Kind kind, String name) {
    var request = ChangeMemberRequest.newBuilder().setKind(kind).setName(name).build();
    boolean leaves =
        kind == ChangeMemberRequest.Kind.REMOVE || kind == ChangeMemberRequest.Kind.REPLACE;
    return commit(
        "the change of members",
        leader -> {
          boolean inTheWay = leaves && leader.equals(name);
          if (inTheWay) {
            makeWay(leader);
          }
          return !inTheWay;
        },
        leader -> leader.changeMember(request));
  }

  /** Tells all nodes where a machine is, or that it has left. They then need no new file. */
  public void announce(AddressBook.Listing change) {
    call("the node's address", NodeRegister.LIST_NODE, change);
  }

  /** Calls a procedure that may be repeated, until the call is Committed. */
  public void call(String what, String procedure, Object arguments) {
    var call =
        Call.newBuilder().setProcedure(procedure).setArguments(Wire.bytes(Json.write(arguments)));
    var request = WriteRequest.newBuilder().setCall(call).build();
    WriteReply reply;
    do {
      reply = commit(what, _ -> true, leader -> leader.write(request));
    } while (Wire.status(reply.getStatus()) != TxStatus.COMMITTED);
  }

  @Override
  public void close() {
    channels.values().forEach(ManagedChannel::shutdownNow);
  }

  /**
   * Repeats an order until a leader that is {@code fit} has committed it, or has refused it. Once
   * an attempt may have taken effect, any failure is {@link ErrorCode#UNKNOWN}.
   */
  private <R> R commit(
      String what, Predicate<String> fit, Function<TidemarkBlockingStub, R> order) {
    var inDoubt = new AtomicBoolean();
    try {
      return Await.value(
          "a leader with a majority to commit " + what,
          PATIENCE,
          () -> {
            String leader = leaderToAsk();
            if (!fit.test(leader)) {
              return Optional.empty();
            }
            try {
              return Optional.of(order.apply(stub(leader, ADMIN_DEADLINE)));
            } catch (StatusRuntimeException e) {
              if (e.getStatus().getCode() == Status.Code.UNIMPLEMENTED) {
                throw new IllegalStateException(
                    "%s leads, and is too old for %s; finish the upgrade first"
                        .formatted(leader, what),
                    e);
              }
              if (!isRefusal(e)) {
                inDoubt.set(true);
              }
              requirePassing(e);
              return Optional.empty();
            }
          });
    } catch (StatusRuntimeException | IllegalStateException | UncheckedIOException e) {
      if (!inDoubt.get()) {
        throw e;
      }
      throw new TidemarkException(
              ErrorCode.UNKNOWN,
              "%s may or may not take effect; repeat the command (%s)"
                  .formatted(what, e.getMessage()))
          .withCause(e);
    }
  }

  /** Whether the node itself has said that it did nothing. */
  private static boolean isRefusal(StatusRuntimeException e) {
    Metadata trailers = e.getTrailers();
    return trailers != null
        && trailers.containsKey(Wire.FAILURE_TRAILER)
        && e.getStatus().getCode() != Status.Code.UNKNOWN;
  }

  private static void requirePassing(StatusRuntimeException e) {
    Status.Code code = e.getStatus().getCode();
    if (code != Status.Code.UNAVAILABLE && code != Status.Code.UNKNOWN) {
      throw e;
    }
  }

  /** Asks a leader to hand over. Throws if it has nobody to hand over to. */
  private void makeWay(String leader) {
    try {
      List<String> voters =
          status(leader).stream()
              .flatMap(status -> status.getReplicasList().stream())
              .filter(replica -> !replica.getNonVoter())
              .map(Replica::getName)
              .toList();
      if (voters.equals(List.of(leader))) {
        throw new IllegalStateException(leader + " is the only voter; promote another node first");
      }
      var _ =
          stub(leader, ADMIN_DEADLINE).transferLeader(TransferLeaderRequest.getDefaultInstance());
    } catch (StatusRuntimeException e) {
      requirePassing(e);
    }
  }

  /** Waits a short while for a leader. Nodes that refuse the caller are not taken for silent. */
  private String leaderToAsk() {
    return Await.value(
        "a leader",
        ADMIN_DEADLINE,
        () -> {
          Optional<String> leader = rightfulLeader();
          if (leader.isEmpty()) {
            names().forEach(this::requireNotRefused);
          }
          return leader;
        });
  }

  /**
   * A machine that was shut out can lead a cluster of its own at any term. So this is the leader
   * that most follow, of those that are not shut out. A tie is waited out.
   */
  private Optional<String> rightfulLeader() {
    Collection<NodeStatus> all = allStatuses();
    ToLongFunction<NodeStatus> followers =
        leader -> all.stream().filter(each -> each.getLeader().equals(leader.getNode())).count();
    List<NodeStatus> ranked =
        all.stream()
            .filter(status -> leads(status) && isAccepted(status.getNode(), all))
            .sorted(Comparator.comparingLong(followers).reversed())
            .toList();
    boolean tied =
        ranked.size() > 1
            && followers.applyAsLong(ranked.get(0)) == followers.applyAsLong(ranked.get(1));
    return tied ? Optional.empty() : ranked.stream().findFirst().map(NodeStatus::getNode);
  }

  private static boolean leads(NodeStatus status) {
    return status.getRole().equals("leader") && status.getWritable();
  }

  /**
   * A recovery leaves the nodes that it goes on with their certificates, even those that the folder
   * has revoked. A follower that the folder trusts can say so, or else a leader with no rival.
   */
  private boolean isAccepted(String leader, Collection<NodeStatus> all) {
    Set<String> revoked = revokedInFolder();
    if (revoked.isEmpty()) {
      return true;
    }
    Optional<String> serial = presented(leader).map(Identity::serial);
    return serial.isPresent()
        && (!revoked.contains(serial.get())
            || all.stream()
                .filter(each -> each.getLeader().equals(leader))
                .map(NodeStatus::getNode)
                .filter(
                    node ->
                        presented(node).filter(own -> !revoked.contains(own.serial())).isPresent())
                .anyMatch(follower -> accepts(follower, serial.get()))
            || (hasNoRival(leader, all) && accepts(leader, serial.get())));
  }

  /** Whether most of the folder's voters follow it, so that no others can have shut it out. */
  private boolean hasNoRival(String leader, Collection<NodeStatus> all) {
    List<String> voters = names().stream().filter(n -> ClusterFolder.votes(folder(), n)).toList();
    List<NodeStatus> led = all.stream().filter(each -> !each.getLeader().isEmpty()).toList();
    return led.stream().allMatch(each -> each.getLeader().equals(leader))
        && led.stream().map(NodeStatus::getNode).filter(voters::contains).count()
            >= Membership.majorityOf(voters.size());
  }

  private Path folder() {
    return Path.of(cluster.get().ca()).resolveSibling("..");
  }

  private boolean accepts(String node, String serial) {
    try {
      return revocationsAt(stub(node, HANDSHAKE_DEADLINE)).stream()
          .noneMatch(row -> row.key().asUtf8().equals(serial));
    } catch (StatusRuntimeException _) {
      return false;
    }
  }

  private Set<String> revokedInFolder() {
    try {
      return ClusterFolder.revokedIn(folder());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Throws if the node answers, but is of another incarnation or refuses the caller. */
  void requireNotRefused(String node) {
    try {
      long theirs =
          stub(node, STATUS_DEADLINE)
              .getStatus(StatusRequest.getDefaultInstance())
              .getIncarnation();
      if (theirs != cluster.get().incarnation()) {
        throw new IllegalStateException(
            theirs < cluster.get().incarnation()
                ? node + " is left over from before the cluster was restored; stop it"
                : node + " has been restored since; use the folder that 'init --from' made");
      }
    } catch (StatusRuntimeException e) {
      if (e.getStatus().getCode() == Status.Code.PERMISSION_DENIED) {
        throw new IllegalStateException(
            e.getStatus().getDescription() + "; act as another administrator, with --as", e);
      }
    }
  }

  private ManagedChannel connect(URI url) {
    Address address = Address.of(url);
    return NettyChannelBuilder.forAddress(address.host(), address.port())
        .sslContext(tls)
        .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .proxyDetector(_ -> null)
        .disableRetry()
        .directExecutor()
        .maxInboundMessageSize(64 << 20)
        .build();
  }
}
