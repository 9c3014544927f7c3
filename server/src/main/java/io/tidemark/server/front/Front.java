package io.tidemark.server.front;

import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServerBuilder;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.channel.EventLoopGroup;
import io.tidemark.api.TidemarkException;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.front.admission.Admission;
import io.tidemark.server.front.admission.Job;
import io.tidemark.server.front.forward.ForwardLane;
import io.tidemark.server.front.forward.Forwarder;
import io.tidemark.server.front.grpc.Busyness;
import io.tidemark.server.front.grpc.GrpcApi;
import io.tidemark.server.front.grpc.Sessions;
import io.tidemark.server.front.http.HttpApi;
import io.tidemark.server.front.operation.Execution;
import io.tidemark.server.front.operation.NodeStatuses;
import io.tidemark.server.front.operation.Operations;
import io.tidemark.server.front.operation.Revocations;
import io.tidemark.server.front.operation.Sources;
import io.tidemark.server.front.operation.Tally;
import io.tidemark.server.front.request.Gate;
import io.tidemark.server.front.request.Mailbox;
import io.tidemark.server.identity.NodeTls;
import io.tidemark.server.metrics.Probes;
import io.tidemark.server.peer.Exchange;
import io.tidemark.server.peer.Lane;
import io.tidemark.server.peer.Peers;
import io.tidemark.server.replica.ReplicaService;
import io.tidemark.server.replica.Standing;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's client port and operations port, and the threads behind them. */
public final class Front implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Front.class);

  /**
   * What the rest of the node provides.
   *
   * @param config the latest configuration, in which members' URLs may change
   * @param peers whose forwarding lane the front opens
   */
  public record Parts(
      Supplier<NodeConfig> config,
      NodeTls tls,
      Sources sources,
      Revocations revocations,
      Peers peers,
      PrometheusMeterRegistry registry) {}

  private final ReplicaService replica;
  private final EventLoopGroup loops;
  private final ScheduledExecutorService chores =
      Executors.newScheduledThreadPool(2, Thread.ofPlatform().daemon().name("chore-", 0).factory());
  private final Busyness busyness = new Busyness();
  private final Admission admission;
  private final Forwarder forwarder;
  private final Execution execution;
  private final NodeStatuses statuses;
  private final Operations operations;
  private final Sessions sessions;
  private final Exchange forwardLane;
  private final Server clientPort;
  private final Server operationsPort;

  /** Owned by the core thread. */
  private Standing announced;

  private Front(Parts parts) {
    NodeConfig.Listen listen = parts.config().get().listen();
    var tally = new Tally(parts.registry());
    replica = parts.sources().replica();
    announced = replica.standing();
    forwarder = new Forwarder(this::sendToPeer);
    execution = new Execution(replica, forwarder);
    admission = new Admission(this::execute, this::roomAtLeader);
    admission.bindTo(parts.registry());
    loops = Loops.start(() -> admission.isBusy() || busyness.isBusy());
    statuses =
        new NodeStatuses(
            parts.config(),
            parts.sources(),
            admission,
            tally,
            parts.peers()::sentBytes,
            this::connections);
    operations =
        new Operations(
            parts.config(), parts.sources(), parts.revocations(), forwarder, statuses, tally);
    sessions = new Sessions(parts.config(), replica, operations, busyness);
    var arrivals =
        new ForwardLane(
            forwarder, () -> new Mailbox(loops.next()), admission, operations::check, operations);
    forwardLane = parts.peers().openExchange(Lane.FORWARD, arrivals);

    var gate = new Gate(parts.tls(), admission, operations::check);
    ServerBuilder server = ClientPort.builder(listen.client(), parts.tls(), loops);
    new GrpcApi(operations, sessions).addTo(server, gate);
    new HttpApi(operations, replica).addTo(server, gate);
    clientPort = server.build();
    operationsPort =
        new Probes(statuses::status, () -> parts.tls().identity().expiry(), parts.registry())
            .server(listen.operations());
  }

  /** Opens both ports, or throws and leaves nothing running. */
  public static Front start(Parts parts) {
    var front = new Front(parts);
    try {
      front.replica.afterStep(front::noticeLeadership);
      front.every(Duration.ofMillis(250), parts.revocations()::refresh);
      front.every(Duration.ofMillis(250), front.sessions::sampleLoad);
      front.every(Duration.ofSeconds(1), front.statuses::sampleDisk);
      Runnable expire = () -> front.forwarder.expire(front.replica.standing());
      var _ = front.loops.scheduleWithFixedDelay(expire, 0, 200, TimeUnit.MILLISECONDS);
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

  @Override
  public void close() {
    clientPort.stop().join();
    operationsPort.stop().join();
    chores.close();
    admission.close();
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private void execute(List<Job> jobs) {
    execution.run(jobs);
    if (admission.queuedWrites() == 0) {
      forwarder.flush();
    }
  }

  private int roomAtLeader() {
    return forwarder.room(replica.standing());
  }

  private boolean sendToPeer(String node, byte[] message) {
    return forwardLane.send(node, message);
  }

  private long connections() {
    return clientPort.numConnections();
  }

  private void noticeLeadership() {
    Standing now = replica.standing();
    if (now.term() != announced.term() || !Objects.equals(now.leader(), announced.leader())) {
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
