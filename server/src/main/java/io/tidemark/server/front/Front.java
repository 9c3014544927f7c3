package io.tidemark.server.front;

import com.google.common.util.concurrent.Uninterruptibles;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServerBuilder;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.channel.EventLoopGroup;
import io.tidemark.api.TidemarkException;
import io.tidemark.log.disk.FileDisk;
import io.tidemark.replica.flow.AnswerGauge;
import io.tidemark.replica.flow.WriteFlow;
import io.tidemark.replica.service.ReplicaService;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.founding.OrderIntake;
import io.tidemark.server.front.admission.Admission;
import io.tidemark.server.front.forward.Forwarder;
import io.tidemark.server.front.grpc.GrpcApi;
import io.tidemark.server.front.grpc.Sessions;
import io.tidemark.server.front.heads.Heads;
import io.tidemark.server.front.http.HttpApi;
import io.tidemark.server.front.loop.Beat;
import io.tidemark.server.front.loop.Loops;
import io.tidemark.server.front.operation.AuditedRequests;
import io.tidemark.server.front.operation.EventReaders;
import io.tidemark.server.front.operation.FeedTicker;
import io.tidemark.server.front.operation.NodeStatuses;
import io.tidemark.server.front.operation.Operations;
import io.tidemark.server.front.operation.RequestCounts;
import io.tidemark.server.front.operation.Revoker;
import io.tidemark.server.front.operation.Sources;
import io.tidemark.server.front.port.ClientPort;
import io.tidemark.server.front.request.CallInterceptor;
import io.tidemark.server.front.request.Mailbox;
import io.tidemark.server.front.request.PooledWrites;
import io.tidemark.server.identity.NodeTls;
import io.tidemark.server.metrics.PendingAge;
import io.tidemark.server.metrics.Probes;
import io.tidemark.server.peer.Peers;
import io.tidemark.server.provenance.Attestor;
import io.tidemark.wire.v1.Leadership;
import io.tidemark.wire.v1.NodeStatus;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's client port and operations port, and the threads behind them. */
public final class Front implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Front.class);

  /** A single request's deadline, so that none is cut off before it. */
  private static final Duration LONGEST_DRAIN = Duration.ofSeconds(10);

  /**
   * What the rest of the node provides.
   *
   * @param config the latest configuration, in which members' URLs may change
   * @param peers whose forwarding lane the front opens
   * @param pausedNanos for how long the process has been kept from running
   */
  public record Parts(
      Supplier<NodeConfig> config,
      NodeTls tls,
      Sources sources,
      Heads heads,
      Attestor attestor,
      OrderIntake orders,
      Peers peers,
      PrometheusMeterRegistry registry,
      LongSupplier pausedNanos) {}

  private final ReplicaService replica;
  private final EventLoopGroup loops;
  private final ScheduledExecutorService chores =
      Executors.newScheduledThreadPool(2, Thread.ofPlatform().daemon().name("chore-", 0).factory());
  private final ExecutorService saver =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("pending").factory());
  private final FeedTicker feedTicker;
  private final Admission admission;
  private final NodeStatuses statuses;
  private final AuditedRequests acts;
  private final Operations operations;
  private final Sessions sessions;
  private final Server clientPort;
  private final Server operationsPort;

  /** Owned by the core thread. */
  private Leadership announced = Leadership.getDefaultInstance();

  private Front(Parts parts) {
    NodeConfig.Listen listen = parts.config().get().listen();
    var tally = new RequestCounts(parts.registry());
    replica = parts.sources().replica();
    feedTicker = new FeedTicker(parts.sources());
    admission = new Admission(replica.writeFlow(), parts.sources().preparer()::noteTurn);
    admission.bindTo(parts.registry());
    WriteFlow flow = replica.writeFlow();
    var beat = new Beat(tally::admitted, tally::received, flow::gathering, System.nanoTime());
    loops = new Loops(Loops.COUNT, beat, flow::setGathered);
    var forwardedTo = new CompletableFuture<Operations>();
    var forwarder =
        new Forwarder(
            parts.peers(),
            new Mailbox(loops.next()),
            admission,
            (origin, request) -> forwardedTo.join().handleForwarded(origin, request));
    // A peer may ask for the status before the port is built.
    var connections = new LongAdder();
    var probes = new Probes(this::status, () -> parts.tls().identity().expiry(), parts.registry());
    statuses =
        new NodeStatuses(
            parts.config(),
            parts.sources(),
            tally,
            parts.peers(),
            connections::sum,
            admission::auditLimit,
            probes,
            parts.pausedNanos());
    acts = new AuditedRequests(parts.config().get(), parts.sources(), parts.attestor());
    operations =
        new Operations(
            parts.config(),
            parts.tls()::identity,
            parts.sources(),
            parts.orders(),
            feedTicker,
            forwarder,
            statuses,
            tally,
            parts.heads(),
            parts.attestor(),
            acts);
    forwardedTo.complete(operations);
    sessions = new Sessions(parts.config(), replica, operations, parts.sources().revocations());

    var pooled =
        new PooledWrites(replica::replicaStatus, new FileDisk(parts.config().get().data()), saver);
    var interceptor = new CallInterceptor(parts.tls(), admission, operations::check, pooled);
    ServerBuilder server =
        ClientPort.builder(
            listen.client(), parts.tls(), loops, replica.writeFlow().gates(), connections);
    new GrpcApi(operations, sessions).addTo(server, interceptor);
    new HttpApi(operations, replica, parts.sources().catalog()).addTo(server, interceptor);
    clientPort = server.build();
    operationsPort = probes.server(listen.operations());
  }

  /** Opens both ports, or throws and leaves nothing running. */
  public static Front start(Parts parts) {
    var front = new Front(parts);
    try {
      front.replica.afterStep(front::noticeLeadership);
      var revoker =
          new Revoker(
              parts.config().get().name(),
              parts.sources().replica(),
              parts.sources().revocations());
      front.every(Duration.ofMillis(250), revoker::refresh);
      front.feedTicker.start();
      front.every(Duration.ofMillis(250), front.sessions::refresh);
      front.every(AnswerGauge.PERIOD, front.sessions::timeAnswers);
      front.every(Duration.ofSeconds(1), front.statuses::sampleDisk);
      front.every(EventReaders.SAMPLE_PERIOD, front.statuses::sampleCommits);
      front.every(PendingAge.PERIOD, front.statuses::samplePending);
      front.statuses.vitalSigns().start();
      front.clientPort.start().join();
      front.operationsPort.start().join();
      return front;
    } catch (RuntimeException e) {
      front.close();
      throw e;
    }
  }

  /** The port on which clients are served. */
  public int port() {
    return clientPort.activeLocalPort();
  }

  /**
   * Sends clients to other nodes, and waits until the writes that this one has taken are answered.
   * It waits no longer once the node has lost touch with the leader, as no answer will come then.
   */
  public void drain() {
    operations.refuseWrites();
    sessions.announceLeadership();
    var _ = operationsPort.stop(); // A load balancer then finds the node not ready.
    long deadlineNanos = System.nanoTime() + LONGEST_DRAIN.toNanos();
    while (admission.holdsWrites()
        && !replica.writeFlow().hasLostTouch()
        && System.nanoTime() - deadlineNanos < 0) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
    }
  }

  @Override
  public void close() {
    // Each takes two seconds over it.
    CompletableFuture.allOf(clientPort.stop(), operationsPort.stop()).join();
    chores.close();
    statuses.vitalSigns().close();
    feedTicker.close();
    admission.close();
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    saver.close();
    acts.close();
  }

  private CompletableFuture<NodeStatus> status() {
    return statuses.status();
  }

  private void noticeLeadership() {
    Leadership now = sessions.leadership();
    if (!now.equals(announced)) {
      announced = now;
      if (!loops.isShuttingDown()) {
        loops.execute(sessions::announceLeadership);
      }
    }
  }

  private void every(Duration period, Runnable chore) {
    Runnable surviving =
        () -> {
          try {
            chore.run();
          } catch (TidemarkException e) {
            LOG.debug("A chore will be tried again: {}", e.getMessage());
          } catch (RuntimeException e) {
            LOG.warn("A chore failed and will be tried again", e);
          }
        };
    var _ = chores.scheduleWithFixedDelay(surviving, 0, period.toNanos(), TimeUnit.NANOSECONDS);
  }
}
