package io.tidemark.server.node;

import io.tidemark.api.Principal;
import io.tidemark.api.Role;
import io.tidemark.consensus.history.ArchiveEvidence;
import io.tidemark.consensus.host.ConsensusSettings;
import io.tidemark.consensus.host.Host;
import io.tidemark.consensus.host.LeadPreference;
import io.tidemark.consensus.host.Timing;
import io.tidemark.consensus.message.Message;
import io.tidemark.consensus.message.Route;
import io.tidemark.log.DamagedLogException;
import io.tidemark.log.LogEntry;
import io.tidemark.log.LogReader;
import io.tidemark.log.NodeId;
import io.tidemark.log.TrimmedException;
import io.tidemark.log.WitnessState;
import io.tidemark.replica.answer.Revocations;
import io.tidemark.replica.host.Environment;
import io.tidemark.replica.host.RepairObstacle;
import io.tidemark.replica.message.Delegated;
import io.tidemark.replica.message.HashInquiry;
import io.tidemark.replica.message.ReadIndex;
import io.tidemark.replica.message.Sequenced;
import io.tidemark.server.peer.ConsensusLanes;
import io.tidemark.server.peer.Messages;
import io.tidemark.server.peer.Peers;
import io.tidemark.server.peer.Topic;
import io.tidemark.server.transfer.Transfers;
import io.tidemark.store.os.Scheduler;
import io.tidemark.wire.v1.Peer;
import java.time.Duration;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Real sockets, disks and threads behind a replica's {@link Environment}. */
final class NodeEnvironment implements Environment, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeEnvironment.class);

  /** Reruns wait for the disk or for slow procedures. */
  private static final int RERUN_THREADS = 16;

  private static final int READ_AHEAD_THREADS = 8;

  /**
   * While every thread is stuck, the sequencer sends 16 more at each lapse. It has given up on the
   * oldest long before this many wait, so that one is dropped.
   */
  private static final int QUEUED_RERUNS = 1024;

  private static final int LOG_READ_THREADS = 2;

  private final String self;
  private final Storage storage;
  private final Peers peers;
  private final Supplier<LeadPreference> leadPreference;
  private final Revocations revocations;
  private final CoreThread core;
  private final Proposing proposing;
  private final Transfers transfers;
  private final Repair repair;
  private final Supplier<ArchiveEvidence> archive;

  private final ConsensusLanes lanes;
  private final Messages<Peer.ReadIndex> readIndexes;
  private final Messages<Peer.HashInquiry> hashInquiries;
  private final ExecutorService logReads;
  private final ExecutorService reruns;
  private final ExecutorService readAheads;
  private final KernelPulse pulse = new KernelPulse();
  private final PauseWatch pauses =
      new PauseWatch(new Timing(ConsensusSettings.chosenLease().toNanos()).leastPause());

  NodeEnvironment(
      String self,
      Storage storage,
      Peers peers,
      Revocations revocations,
      CoreThread core,
      Proposing proposing,
      Transfers transfers,
      Repair repair,
      Supplier<ArchiveEvidence> archive,
      Supplier<LeadPreference> leadPreference,
      Consumer<Throwable> onFailure) {
    this.leadPreference = leadPreference;
    this.self = self;
    this.storage = storage;
    this.peers = peers;
    this.revocations = revocations;
    this.core = core;
    this.proposing = proposing;
    this.archive = archive;

    this.transfers = transfers;
    this.repair = repair;
    readAheads =
        new ThreadPoolExecutor(
            0,
            READ_AHEAD_THREADS,
            1,
            TimeUnit.MINUTES,
            new SynchronousQueue<>(),
            promptThreads("read-ahead-", onFailure),
            new ThreadPoolExecutor.DiscardPolicy());
    logReads = Executors.newFixedThreadPool(LOG_READ_THREADS, threads("log-reader-", onFailure));
    // Writers of the reserved keys wait for a rerun, so it must not wait for a processor.
    reruns = newRerunPool(promptThreads("rerun-", onFailure));
    readIndexes =
        peers.open(
            Topic.READ_INDEX,
            Peer.ReadIndex.parser(),
            (from, message) -> deliver(from, ReadIndex.decode(message)));
    hashInquiries =
        peers.open(
            Topic.HASHES,
            Peer.HashInquiry.parser(),
            (from, message) -> deliver(from, HashInquiry.decode(message)));
    lanes = peers.openConsensus(this::receive);
  }

  @Override
  public void send(String to, Message.Control message) {
    lanes.send(to, message);
  }

  @Override
  public void sendBulk(Route route, Message.Bulk message) {
    lanes.sendBulk(route, message);
  }

  @Override
  public void send(String to, ReadIndex message) {
    if (to.equals(self)) {
      deliver(self, message);
    } else {
      readIndexes.send(to, message.encode());
    }
  }

  @Override
  public void send(String to, HashInquiry message) {
    hashInquiries.send(to, message.encode());
  }

  @Override
  public void send(String to, Sequenced message) {
    proposing.send(to, message);
  }

  @Override
  public void delegate(List<Delegated> requests) {
    proposing.delegate(requests);
  }

  @Override
  public void witness(WitnessState state) {
    storage.witness().update(state);
  }

  @Override
  public void readLog(Host.LogRead read) {
    logReads.execute(
        () -> {
          List<LogEntry> entries = entriesFor(read);
          core.post(replica -> replica.logRead(read, entries));
        });
  }

  private List<LogEntry> entriesFor(Host.LogRead read) {
    try {
      return storage.log().reader().read(read.afterSeqno(), read.maxBytes());
    } catch (TrimmedException e) {
      LOG.debug("Entries for {} were trimmed before they were read", read.member());
    } catch (DamagedLogException e) {
      // What the engine has taken is only trimmed early, and the reader fetches a checkpoint.
      if (read.afterSeqno() >= storage.engine().position().seqno()) {
        throw e;
      }
      LOG.warn("{}. Unless that passes, it will be trimmed", e.getMessage());
    }
    return List.of();
  }

  @Override
  public Duration clockDoubt() {
    return storage.clock().doubt();
  }

  @Override
  public InstantSource wallClock() {
    return InstantSource.system();
  }

  @Override
  public long pausedNanos() {
    return pauses.nanos();
  }

  @Override
  public long pulses() {
    return pulse.count();
  }

  @Override
  public long dateAfter(long latestMillis) {
    return storage.clock().ledger().dateAfter(latestMillis);
  }

  @Override
  public boolean isRevoked(String node, String serial) {
    return revocations.isRevoked(new Principal(node, Role.NODE), serial);
  }

  @Override
  public LogReader logReader() {
    return storage.log().reader();
  }

  @Override
  public ArchiveEvidence archive() {
    return archive.get();
  }

  @Override
  public boolean hasState() {
    return storage.hasState();
  }

  @Override
  public boolean needsRepair() {
    return storage.needsRepair();
  }

  @Override
  public Optional<RepairObstacle> repairObstacle() {
    return repair.obstacle();
  }

  @Override
  public boolean canReadLog() {
    return !storage.log().isOutOfReach();
  }

  @Override
  public Duration reconnectTime() {
    return Host.RECONNECT_TIME;
  }

  @Override
  public boolean knowsTime() {
    return !clockDoubt().equals(ChronoUnit.FOREVER.getDuration());
  }

  @Override
  public boolean takesClients() {
    return core.takesClients();
  }

  @Override
  public void checkpointNeeded(String source, long throughSeqno) {
    transfers.checkpointNeeded(source, throughSeqno, repair);
  }

  @Override
  public void checkpointPreferred(String leader, long throughSeqno, long lackedBytes) {
    transfers.checkpointPreferred(leader, throughSeqno, lackedBytes, repair);
  }

  @Override
  public boolean isPreferredCheckpointComing() {
    return transfers.isPreferredCheckpointComing();
  }

  @Override
  public LeadPreference leadPreference() {
    return leadPreference.get();
  }

  @Override
  public Set<NodeId> knownMachines() {
    return peers.knownMachines();
  }

  @Override
  public void note(String event) {
    LOG.info("{}", event);
  }

  @Override
  public void offload(Runnable work, Runnable then) {
    reruns.execute(
        () -> {
          work.run();
          core.execute(then);
        });
  }

  @Override
  public void readAhead(Runnable reads) {
    readAheads.execute(reads);
  }

  @Override
  public void close() {
    reruns.shutdownNow();
    readAheads.shutdown();
    logReads.close();
    pulse.close();
    pauses.close();
  }

  private void receive(Message message) {
    core.post(replica -> replica.receive(message));
  }

  private void deliver(String from, ReadIndex message) {
    core.post(replica -> replica.receive(from, message));
  }

  private void deliver(String from, HashInquiry message) {
    core.post(replica -> replica.receive(from, message));
  }

  static ExecutorService newRerunPool(ThreadFactory threads) {
    return new ThreadPoolExecutor(
        RERUN_THREADS,
        RERUN_THREADS,
        0,
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(QUEUED_RERUNS),
        threads,
        new ThreadPoolExecutor.DiscardOldestPolicy());
  }

  private static ThreadFactory promptThreads(String prefix, Consumer<Throwable> onFailure) {
    ThreadFactory plain = threads(prefix, onFailure);
    return work ->
        plain.newThread(
            () -> {
              Scheduler.takeShortTurns();
              work.run();
            });
  }

  private static ThreadFactory threads(String prefix, Consumer<Throwable> onFailure) {
    return Thread.ofPlatform()
        .daemon()
        .name(prefix, 0)
        .uncaughtExceptionHandler((_, failure) -> onFailure.accept(failure))
        .factory();
  }
}
