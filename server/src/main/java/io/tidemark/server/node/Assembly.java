package io.tidemark.server.node;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.tidemark.api.TxId;
import io.tidemark.api.procedure.Application;
import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.log.Log;
import io.tidemark.log.Logbook;
import io.tidemark.log.Membership;
import io.tidemark.log.NodeId;
import io.tidemark.log.disk.FileDisk;
import io.tidemark.replica.Replica;
import io.tidemark.replica.answer.Revocations;
import io.tidemark.replica.lead.JitWarmUp;
import io.tidemark.replica.propose.Proposer;
import io.tidemark.replica.receipt.ReceiptIssuer;
import io.tidemark.replica.receipt.ReceiptKeeper;
import io.tidemark.replica.service.LocalReplicaService;
import io.tidemark.replica.service.ReplicaService;
import io.tidemark.replica.start.StartDecision;
import io.tidemark.replica.time.AdvanceTime;
import io.tidemark.replica.time.MajorityClock;
import io.tidemark.server.app.CallQuarantine;
import io.tidemark.server.app.HotKeysQuery;
import io.tidemark.server.app.JarExchange;
import io.tidemark.server.app.JarLibrary;
import io.tidemark.server.archive.ArchiveService;
import io.tidemark.server.config.HeapBudgets;
import io.tidemark.server.config.NodeConfig;
import io.tidemark.server.founding.OrderIntake;
import io.tidemark.server.front.Front;
import io.tidemark.server.front.heads.GivenHeads;
import io.tidemark.server.front.heads.Heads;
import io.tidemark.server.front.heads.ShownHeads;
import io.tidemark.server.front.operation.Sources;
import io.tidemark.server.heads.HeadSigner;
import io.tidemark.server.heads.HeadVerifier;
import io.tidemark.server.heads.LeadersHash;
import io.tidemark.server.heads.SigningKeyFile;
import io.tidemark.server.identity.Identity;
import io.tidemark.server.identity.NodeTls;
import io.tidemark.server.metrics.ProcedureMeters;
import io.tidemark.server.peer.Peers;
import io.tidemark.server.peer.ProtocolVersions;
import io.tidemark.server.placement.KnownAddresses;
import io.tidemark.server.placement.NodeRegister;
import io.tidemark.server.provenance.Attestor;
import io.tidemark.server.transfer.Transfers;
import io.tidemark.store.Snapshot;
import io.tidemark.store.Store;
import io.tidemark.store.app.DeployedCatalogs;
import io.tidemark.store.engine.rocks.UnusableState;
import io.tidemark.store.history.History;
import io.tidemark.store.tree.TreeLimits;
import io.tidemark.store.txn.TransactionOptions;
import io.tidemark.store.txn.execute.Preparer;
import io.tidemark.store.txn.time.RunningClock;
import io.tidemark.store.watch.CallMonitor;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The running parts of a node on one opening of its storage. They stop in reverse order. */
final class Assembly implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Assembly.class);

  /** How long a stop waits for the disk to record it. */
  private static final Duration LAST_SYNC = Duration.ofSeconds(10);

  private final Store store;
  private final Deque<AutoCloseable> parts = new ArrayDeque<>();
  private final Storage storage;
  private final History history;
  private final ArchiveService archive;
  private final Peers peers;
  private final ReplicaService replica;
  private final Repair repair;
  private final Front front;
  private final KeptRevocations keptRevocations;
  private final KeptPins keptPins;
  private final KeptCallers keptCallers;
  private final SharedPins sharedPins;
  private final Placing placing;
  private final Revocations revocations;
  private final LeadersHash leadersHash = new LeadersHash();
  private volatile NodeConfig config;
  private volatile Membership members;
  private boolean exiting;

  /** The core's {@code isOnlyRelease}, for other threads. */
  private volatile boolean isOnlyRelease;

  private LongSupplier pausedNanos = () -> 0;

  /** Takes over {@code storage}. If a part fails to start, those before it are stopped. */
  Assembly(
      NodeConfig config,
      NodeTls tls,
      JarLibrary applications,
      KnownAddresses addresses,
      MajorityClock clock,
      Storage storage,
      Runnable reopen,
      Consumer<Throwable> onFailure)
      throws IOException {
    this.config = config;
    this.storage = own(storage);
    history = new History(storage.engine());
    history.holdUntil(() -> clock.hasRunSteadilyFor(config.budget().historyRetention()));
    try {
      var dataFolder = new FileDisk(storage.folder().path());
      keptPins = own(new KeptPins(dataFolder, history));
      var store = new Store(storage.engine(), HeapBudgets.given().window());
      this.store = store;
      var meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
      var procedureMeters = new ProcedureMeters(meters);
      var quarantine = new CallQuarantine(dataFolder, InstantSource.system());
      var monitor =
          new CallMonitor(System::nanoTime, procedureMeters::bindRuns, quarantine::refuseIfSuspect);
      List<Application> builtIn = new ArrayList<>(applications.builtIn().applications());
      builtIn.add(new HotKeysQuery(monitor.hotKeys()));
      builtIn.add(new AdvanceTime(clock.ledger()));
      builtIn.add(new NodeRegister(() -> this.config));
      var catalog = new DeployedCatalogs(store, builtIn, applications);
      revocations = new Revocations(store, catalog.builtIn());
      keptRevocations = new KeptRevocations(dataFolder, revocations);
      TxId from = storage.hasState() ? store.head() : storage.log().log().base();
      Set<String> logged = LoggedRevocations.read(storage.log(), from, catalog.builtIn());
      Predicate<Identity> revoked =
          id -> logged.contains(id.serial()) || revocations.isRevoked(id.principal(), id.serial());
      peers = own(new Peers(config, tls, revoked));
      keptCallers = new KeptCallers(dataFolder, peers.unlistedCallers(), System::nanoTime);
      members =
          storage.log().log().members().latest().orElse(Membership.founders(config.memberNames()));
      sharedPins = new SharedPins(peers, history);
      placing = new Placing(() -> this.config, store, addresses, peers);
      own(new DutyLoop("placing", placing::check, onFailure)).start();
      own(new Timekeeper(config.name(), () -> members, clock, peers, onFailure));
      var running = new RunningClock(System::nanoTime);
      own(new DutyLoop("running-clock", running::tick, onFailure)).start();
      var indexing = own(new RecordIndexing(storage, store, catalog, onFailure));
      var volume = config.data().toFile();
      var undatedIds =
          new UndatedIdGuard(storage.engine(), volume::getUsableSpace, volume::getTotalSpace);
      own(new DutyLoop("request-ids", undatedIds::check, onFailure)).start();
      var options =
          TransactionOptions.DEFAULT
              .withRequestRetention(config.budget().requestRetention())
              .withClocks(clock, running)
              .withWallClockDoubt(clock::doubt)
              .withUndatedIdsRefusedTo(undatedIds::refuses)
              .withOnlyRelease(() -> isOnlyRelease)
              .withHistory(this::leadsTo)
              .withRecordIndexes(indexing.indexes());
      var preparer = new Preparer(catalog, options, applications.builtIn().code(), monitor);
      var signer =
          new HeadSigner(
              config.name(), tls::credential, SigningKeyFile.ofNode(storage.folder().path()));
      archive =
          own(
              ArchiveService.of(
                  config,
                  storage.engine(),
                  storage.log().reader(),
                  signer,
                  peers,
                  BootClock::nowNanos));
      var core = new CoreThread(peers.loop(), onFailure);
      var unusable = storage.hasState() ? null : new UnusableState(storage.folder().enginePath());
      var transfers =
          own(
              new Transfers(
                  () -> this.config,
                  peers,
                  storage.engine(),
                  unusable,
                  storage.log().reader(),
                  archive.unarchivedLog()));
      LongSupplier wanted = () -> logNeededAfter(transfers);
      var disks =
          own(new DiskThreads(storage, store, core, wanted, archive::logNeededAfter, onFailure));
      var installation = new Installation(storage, store, core, disks.betweenDrains());
      repair = new Repair(config, storage, transfers, installation, clock);
      replica = startReplica(settings(tls), preparer, store, core, transfers, disks, onFailure);
      placing.judgeBy(() -> replica.replicaStatus().terms());
      peers
          .dismissals()
          .exchangeHeads(
              () -> replica.replicaStatus().head(),
              (head, peer) -> {
                var _ = replica.show(head, peer.principal().name(), peer.serial());
              });
      var signingHost =
          new NodeSigning(() -> this.config, () -> members, signer, revocations, peers);
      var receipts =
          new ReceiptKeeper(
              signingHost,
              replica,
              store,
              storage.engine(),
              storage.log().reader(),
              TreeLimits.DEFAULT,
              BootClock::nowNanos);
      own(signingHost.start(receipts, meters, onFailure));
      own(new Sweeping(config.name(), clock, store, catalog, replica, procedureMeters, onFailure));
      own(
          new Sealing(
              config,
              clock,
              store,
              storage.engine(),
              replica,
              catalog,
              archive,
              receipts,
              onFailure));
      archive.start(replica, () -> Revocations.rowsAt(replica.replicaStatus().committed(), store));
      var deploying =
          own(
              new Deploying(
                  config.name(),
                  () -> this.config.memberNames(),
                  catalog,
                  new JarExchange(applications, BootClock::nowNanos),
                  quarantine,
                  store,
                  replica,
                  peers,
                  onFailure));
      own(
          new CallWatcher(
              monitor, quarantine, running, preparer.timeLimit(), deploying::tellPeers, onFailure));
      var sources =
          new Sources(
              replica,
              catalog,
              deploying::statuses,
              placing::placement,
              procedureMeters,
              preparer,
              store,
              storage.engine(),
              history,
              storage.log().reader(),
              revocations,
              clock,
              archive);
      var orders =
          new OrderIntake(
              config, storage.founding(), storage.hasRun(), replica::replicaStatus, reopen);
      var heads =
          new Heads(
              new ShownHeads(replica, new HeadVerifier(config.cluster(), tls::trusted, revoked)),
              new GivenHeads(replica::replicaStatus, leadersHash, signer, receipts::treeWithin),
              new ReceiptIssuer(receipts, sources, storage.engine()));
      var attestor = new Attestor(signer, replica::replicaStatus, tls::trusted);
      Startup.awaitArmeria();
      front =
          own(
              Front.start(
                  new Front.Parts(
                      () -> this.config,
                      tls,
                      sources,
                      heads,
                      attestor,
                      orders,
                      peers,
                      meters,
                      pausedNanos)));
      // Clients can now show their heads, before a roll call or an election goes by old disks.
      core.onClientPortOpen();
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Takes up members' new addresses, and says whether there were any. */
  boolean reconfigure(NodeConfig changed) {
    if (changed.members().equals(config.members())) {
      return false;
    }
    config = changed;
    peers.reconfigure(changed);
    return true;
  }

  /** Prepares for a repair or gets on with one, and says when and how to open the storage again. */
  Optional<Opening> stepRepair() {
    keptRevocations.save();
    keptPins.save();
    keptCallers.save(replica.replicaStatus().hasLease(BootClock.nowNanos()));
    sharedPins.tell(config.peers());
    placing.tell(config.peers());
    return repair.step(replica, !config.peers().isEmpty());
  }

  /**
   * Lets the cluster and the clients do without this node. Stopping takes seconds, in which an
   * election must not fall to it.
   */
  void retire() {
    replica.retire();
    stepAside();
    front.drain();
  }

  /** Stops the node for good, as the process is about to end. */
  void exit() {
    retire();
    exiting = true;
    close();
  }

  private void prepareForRebootIfExiting(Replica stopped) {
    Log log = storage.log().log();
    long ticket = log.ticket();
    if (exiting) {
      stopped.consensus().prepareForReboot();
    }
    long deadlineNanos = System.nanoTime() + LAST_SYNC.toNanos();
    while (log.ticket() > Math.max(ticket, log.durableTicket())
        && System.nanoTime() - deadlineNanos < 0) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
    }
  }

  /** Whether the window holds several times what one drain usually takes. */
  boolean drainIsBehind() {
    return store.usage().fraction() > 0.2;
  }

  /** Hands leadership over if this node has it, so that stopping it costs no election. */
  private void stepAside() {
    if (replica.replicaStatus().leading()) {
      try {
        LOG.info("Handed over to {}", replica.transferLeadership(null).get(5, TimeUnit.SECONDS));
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

  private boolean leadsTo(TxId earlier, Snapshot version) {
    return replica.replicaStatus().leadsTo(earlier, version.version());
  }

  private long logNeededAfter(Transfers transfers) {
    return Longs.min(
        transfers.logNeededAfter(), repair.logNeededAfter(), history.oldestPinnedSeqno());
  }

  private ConsensusSettings settings(NodeTls tls) {
    return ConsensusSettings.of(
        config.cluster(),
        new NodeId(config.name(), tls.identity().generation()),
        config.self().region(),
        ProtocolVersions.SPOKEN.newest(),
        Membership.founders(config.memberNames()),
        storage.founding().label().founding());
  }

  private ReplicaService startReplica(
      ConsensusSettings settings,
      Preparer preparer,
      Store store,
      CoreThread core,
      Transfers transfers,
      DiskThreads disks,
      Consumer<Throwable> onFailure) {
    var proposing =
        own(
            new Proposing(
                config.name(),
                peers,
                core,
                new JitWarmUp(store, preparer),
                leadersHash,
                onFailure));
    var environment =
        own(
            new NodeEnvironment(
                config.name(),
                storage,
                peers,
                revocations,
                core,
                proposing,
                transfers,
                repair,
                archive::evidence,
                placing::preference,
                onFailure));
    pausedNanos = environment::pausedNanos;
    var replica =
        new Replica(
            settings,
            storage.log().log(),
            store,
            preparer,
            storage.decision().resumed(),
            environment,
            BootClock::nowNanos,
            new SecureRandom());
    long boot = new SecureRandom().nextLong();
    var proposer =
        new Proposer(replica, store, preparer, core, proposing, BootClock::nowNanos, boot);
    var service = new LocalReplicaService(replica, store, proposer, core, BootClock::nowNanos);
    proposing.start(proposer, () -> replica.replicaStatus().committedHead());
    core.afterStep(() -> noteMembership(replica));
    disks.start(replica.consensus()::isSyncUrgent);
    keepLogbook(replica, core, onFailure);
    own(
        () ->
            prepareForRebootIfExiting(replica)); // Once the core has stopped, and before the disks.
    own(core).attach(replica);
    // Its peers may need its vote. Any other start waits for the client port, in the constructor.
    if (storage.decision() instanceof StartDecision.Resume) {
      core.start();
    }
    return service;
  }

  private void noteMembership(Replica replica) {
    members = replica.membership();
    if (!isOnlyRelease && replica.consensus().isOnlyRelease()) {
      isOnlyRelease = true;
    }
  }

  /** The last head that this machine noted is a floor like any other. */
  private void keepLogbook(Replica replica, CoreThread core, Consumer<Throwable> onFailure) {
    Logbook logbook = storage.logbook();
    logbook.head().ifPresent(head -> replica.show(head, config.name(), ""));
    Supplier<Optional<Logbook.Note>> held =
        () -> Logbook.heldIn(storage.log().log(), replica.replicaStatus().head());
    LogbookKeeper keeper = own(new LogbookKeeper(logbook, held, onFailure));
    core.afterStep(keeper::look);
    keeper.start();
  }

  private <T extends AutoCloseable> T own(T part) {
    parts.push(part);
    return part;
  }
}
