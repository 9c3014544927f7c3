package io.tidemark.server.front.grpc;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.netty.channel.Channel;
import io.tidemark.api.Principal;
import io.tidemark.consensus.Overview;
import io.tidemark.log.Ancestry;
import io.tidemark.replica.answer.Rehearsals;
import io.tidemark.replica.answer.Revocations;
import io.tidemark.replica.flow.AnswerGauge;
import io.tidemark.replica.flow.GateCounts;
import io.tidemark.replica.service.ReplicaService;
import io.tidemark.replica.status.ReplicaStatus;
import io.tidemark.replica.status.Report;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.front.operation.NodeStatuses;
import io.tidemark.server.front.operation.Operations;
import io.tidemark.server.front.request.CallContext;
import io.tidemark.server.metrics.ProcessUsage;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Leadership;
import io.tidemark.wire.v1.Purpose;
import io.tidemark.wire.v1.Replica;
import io.tidemark.wire.v1.ServerMessage;
import io.tidemark.wire.v1.Welcome;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The open sessions, and what they are all told about the cluster. */
public final class Sessions {

  private final Supplier<NodeConfig> config;
  private final ReplicaService replica;
  private final Operations operations;
  private final Revocations revocations;
  private final Set<Session> open = ConcurrentHashMap.newKeySet();
  private final LoadGauge load = new LoadGauge(Runtime.getRuntime().availableProcessors());
  private final AnswerGauge answers = new AnswerGauge();
  private volatile Set<String> nonVoters = Set.of();
  private CompletableFuture<Void> lookAtVoters = CompletableFuture.completedFuture(null);
  private List<Replica> members;
  private Set<String> revoked;
  private @Nullable Ancestry ancestry;
  private Purpose purpose = Purpose.PURPOSE_REAL;

  public Sessions(
      Supplier<NodeConfig> config,
      ReplicaService replica,
      Operations operations,
      Revocations revocations) {
    this.config = config;
    this.replica = replica;
    this.operations = operations;
    this.revocations = revocations;
    members = members();
    revoked = revocations.keys();
  }

  /** Tells every session who leads now. Any thread may call this. */
  public void announceLeadership() {
    open.forEach(session -> session.mailbox().post(session::announceLeadership));
  }

  /**
   * Who leads. A node that is out of touch, far behind or stopping names nobody, so that clients
   * turn to another.
   */
  public Leadership leadership() {
    ReplicaStatus replicaStatus = replica.replicaStatus();
    String leader =
        replica.writeFlow().invitesWrites() && operations.takesWrites()
            ? replicaStatus.leader()
            : null;
    return Leadership.newBuilder()
        .setTerm(replicaStatus.term())
        .setLeader(Objects.requireNonNullElse(leader, ""))
        .build();
  }

  /**
   * Measures the load, ends the sessions of callers who are shut out, and greets the rest again if
   * the members, the revocations or the history have changed. Call it several times a second, from
   * one thread at a time.
   */
  public void refresh() {
    load.sample(ProcessUsage.cpuNanos(), replica.writeFlow().sequencerPercent(), System.nanoTime());
    open.forEach(Session::endIfShutOut);
    if (lookAtVoters.isDone()) {
      lookAtVoters = replica.report().thenAccept(this::noteNonVoters);
    }
    List<Replica> now = members();
    Set<String> revokedNow = revocations.keys();
    Ancestry ancestryNow = replica.replicaStatus().ancestry();
    Purpose purposeNow = operations.purpose();
    if (!now.equals(members)
        || purposeNow != purpose
        || !revokedNow.equals(revoked)
        || !Objects.equals(ancestryNow, ancestry)) {
      ancestry = ancestryNow;
      purpose = purposeNow;
      members = now;
      revoked = revokedNow;
      open.forEach(session -> session.mailbox().post(session::welcomeAgain));
    }
  }

  /** Times this node's answers. Call it every {@link AnswerGauge#PERIOD}, from one thread. */
  public void timeAnswers() {
    if (answers.sample(replica.writeFlow().commitWaits(), replica.lagNanos())) {
      announceLeadership();
    }
  }

  GateCounts gates() {
    return replica.writeFlow().gates();
  }

  /** Whether the load, the wait and the lag are still as a session has been told. */
  boolean isAsBusyAs(Leadership told) {
    return told.getLoad() == load()
        && told.getWaitMicros() == answers.waitMicros()
        && told.getLagMicros() == answers.lagMicros();
  }

  private int load() {
    // A node can be short of speed with cores to spare, as when its host withholds them.
    return replica.writeFlow().isSaturated() ? 100 : load.percent();
  }

  /** Throws unless a client that does not read the greeting's purpose may have a session. */
  void requireSafeToGreet() {
    Rehearsals.requireSafeToGreet(operations.purpose(), config.get().incarnation());
  }

  StreamObserver<byte[]> open(
      CallContext callContext, Channel connection, ServerCallStreamObserver<ServerMessage> call) {
    var session = new Session(callContext, call, operations, this);
    open.add(session);
    return session.start(connection);
  }

  void remove(Session session) {
    open.remove(session);
  }

  String cluster() {
    return config.get().cluster();
  }

  Welcome welcome(Principal caller) {
    Welcome.Builder welcome = Welcome.newBuilder();
    Ancestry known = replica.replicaStatus().ancestry();
    if (known != null) {
      welcome.setHistory(known.id().hex());
      known.ancestors().forEach(ancestor -> welcome.addAncestors(ancestor.id().hex()));
    }
    return welcome
        .setClusterId(config.get().cluster())
        .setIncarnation(config.get().incarnation())
        .setPurpose(operations.purpose())
        .setNode(config.get().name())
        .setRegion(config.get().self().region())
        .addAllReplicas(members())
        .addAllRevokedSerials(revocations.serials())
        .setPrincipal(caller.name())
        .setRole(caller.role().name().toLowerCase(Locale.ROOT))
        .build();
  }

  void describeLeadership(ServerMessage.Builder message) {
    message
        .setCommitted(Wire.version(replica.replicaStatus().committed()))
        .setLeadership(
            leadership().toBuilder()
                .setLoad(load())
                .setWaitMicros(answers.waitMicros())
                .setLagMicros(answers.lagMicros()));
  }

  private List<Replica> members() {
    return config.get().members().stream()
        .map(
            each ->
                NodeStatuses.describe(each).toBuilder()
                    .setNonVoter(nonVoters.contains(each.name()))
                    .build())
        .toList();
  }

  private void noteNonVoters(Report report) {
    nonVoters =
        report.members().stream()
            .filter(member -> !member.suffrage().votes())
            .map(Overview.Member::name)
            .collect(Collectors.toUnmodifiableSet());
  }
}
