package io.tidemark.server.node;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.tidemark.consensus.Settings;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.front.Front;
import io.tidemark.server.front.operation.Revocations;
import io.tidemark.server.front.operation.Sources;
import io.tidemark.server.identity.NodeTls;
import io.tidemark.server.peer.Peers;
import io.tidemark.server.replica.Reception;
import io.tidemark.server.replica.Replica;
import io.tidemark.server.replica.ReplicaService;
import io.tidemark.server.transfer.Transfers;
import io.tidemark.store.Catalog;
import io.tidemark.store.Store;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.history.History;
import io.tidemark.store.txn.Preparer;
import io.tidemark.store.txn.TransactionOptions;
import io.tidemark.store.window.WindowLimits;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The running parts of a node on one opening of its storage. They stop in reverse order. */
final class Assembly implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Assembly.class);

  private final Deque<AutoCloseable> parts = new ArrayDeque<>();
  private final Storage storage;
  private final Peers peers;
  private final ReplicaService replica;
  private volatile NodeConfig config;

  /** Takes over {@code storage}. If a part fails to start, those before it are stopped. */
  Assembly(
      NodeConfig config,
      NodeTls tls,
      Applications applications,
      Storage storage,
      Consumer<Throwable> onFailure)
      throws IOException {
    this.config = config;
    this.storage = own(storage);
    try {
      Catalog catalog = applications.catalog();
      var store = new Store(storage.engine(), WindowLimits.defaults());
      var revocations = new Revocations(store, catalog);
      peers = own(new Peers(config, tls, id -> revocations.isRevoked(id.principal(), id.serial())));
      replica = startReplica(applications, storage, store, onFailure);
      own(new Declarations(config.name(), applications, store, replica, onFailure)).start();
      var history = new History(storage.engine());
      var reader = storage.log().reader();
      var sources = new Sources(replica, catalog, store, storage.engine(), history, reader);
      var meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
      own(
          Front.start(
              new Front.Parts(() -> this.config, tls, sources, revocations, peers, meters)));
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Takes up members' new addresses. */
  void reconfigure(NodeConfig changed) {
    config = changed;
    peers.reconfigure(changed);
  }

  /** Damage that a read has met. */
  Optional<EngineException> damage() {
    return storage.engine().damage();
  }

  /** Whether the cluster can do without this node's state now. */
  boolean canBeSpared() {
    return replica
        .report()
        .thenApply(report -> Repair.mayBegin(config.name(), report, Instant.now()))
        .completeOnTimeout(false, 1, TimeUnit.SECONDS)
        .join();
  }

  /** Hands leadership over if this node has it, so that stopping it costs no election. */
  void stepAside() {
    if (replica.standing().leading()) {
      try {
        LOG.info("Handed over to {}", replica.transferLeadership(null).get(2, TimeUnit.SECONDS));
      } catch (ExecutionException | TimeoutException e) {
        LOG.info("Stopping without a handover: {}", e.toString());
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
  }

  @Override
  public void close() {
    while (!parts.isEmpty()) {
      try {
        parts.pop().close();
      } catch (Exception e) {
        LOG.warn("A part of the node did not stop cleanly", e);
      }
    }
  }

  private ReplicaService startReplica(
      Applications applications, Storage storage, Store store, Consumer<Throwable> onFailure) {
    var core = new CoreThread(onFailure);
    var transfers = own(new Transfers(config, peers, storage.engine(), storage.log().reader()));
    var disks = own(new DiskThreads(storage, store, core, transfers::logNeededAfter, onFailure));
    var installation = new Installation(storage, store, core, disks.betweenDrains());
    var surroundings =
        own(
            new Surroundings(
                config.name(),
                storage,
                peers,
                core,
                (leader, through) -> transfers.checkpointNeeded(leader, through, installation),
                onFailure));
    var replica =
        new Replica(
            Settings.of(config.name(), config.memberNames()),
            storage.log().log(),
            store,
            storage.witness().read().orElse(null),
            surroundings,
            BootClock::nowNanos,
            new SecureRandom());
    var options =
        TransactionOptions.DEFAULT.withRequestRetention(config.budget().requestRetention());
    var preparer = new Preparer(applications.catalog(), options, applications.code());
    var reception = new Reception(replica, store, preparer, core, BootClock::nowNanos);
    disks.start();
    own(core).start(replica);
    return reception;
  }

  private <T extends AutoCloseable> T own(T part) {
    parts.push(part);
    return part;
  }
}
