package io.tidemark.aeron;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.aeron.Aeron;
import io.aeron.ExclusivePublication;
import io.aeron.Image;
import io.aeron.Publication;
import io.aeron.archive.Archive;
import io.aeron.archive.ArchiveThreadingMode;
import io.aeron.archive.client.AeronArchive;
import io.aeron.cluster.ConsensusModule;
import io.aeron.cluster.ElectionState;
import io.aeron.cluster.codecs.CloseReason;
import io.aeron.cluster.service.ClientSession;
import io.aeron.cluster.service.Cluster;
import io.aeron.cluster.service.ClusteredService;
import io.aeron.cluster.service.ClusteredServiceContainer;
import io.aeron.driver.MediaDriver;
import io.aeron.driver.UnicastFlowControl;
import io.aeron.logbuffer.Header;
import java.io.File;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.SleepingIdleStrategy;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** One member: media driver, archive, consensus module and the ledger's service, in one process. */
public final class Node implements ClusteredService {
  private static final long MS = Tuning.MS, SECOND = Tuning.SECOND;

  private final Ledger ledger = new Ledger(Tuning.ACCOUNTS, Tuning.number("ID_BITS", 28));
  private final UnsafeBuffer reply = new UnsafeBuffer(new byte[512]);
  private final Map<Long, String> checks = new ConcurrentHashMap<>();
  private @Nullable Cluster cluster;
  private volatile boolean leading, hadLeader;
  private final AtomicLong repliesDropped = new AtomicLong();

  /** Arguments: DIR SHM HOSTS PORT ID. */
  public static void main(String[] args) throws Exception {
    Tuning.dieOnUncaughtErrors();
    File dir = new File(args[0]), clusterDir = new File(dir, "cluster");
    String shm = args[1];
    String[] hosts = args[2].split(",");
    int port = Integer.parseInt(args[3]), id = Integer.parseInt(args[4]), ownPort = port + 100 * id;
    if (hosts.length > 7 || id >= hosts.length)
      throw new IllegalArgumentException("at most 7 hosts, and ID must be one of them");
    InetAddress bind = Tuning.bindAddress(hosts[id], hosts);
    var checkSocket = new DatagramSocket(ownPort + Tuning.CHECK, bind);

    int fsync = Tuning.number("FSYNC", 1), term = Tuning.size("LOG_TERM", "256m");
    // Commits wait for the central members, 3 and 4. The others have time in hand, and each sync
    // costs the leader a packet.
    long syncNs =
        Tuning.byMember("SYNC_US", hosts.length == 7 ? "2000,2000,2000,500,500,4000" : "500", id)
            * Tuning.US;
    long coalesceNs = Tuning.number("COALESCE_US", 5000) * Tuning.US;
    // This also limits a follower's repair of its log, which takes many round trips: too short, and
    // the west never rejoins.
    long leaderNs =
        Tuning.byMember(
                "LEADER_TIMEOUT_MS", Tuning.FAILOVER ? "400,400,400,400,400,2000" : "10000", id)
            * MS;
    // With a member dead, a ballot always runs to its timeout. The voters must outwait the first in
    // line.
    long electionNs =
        (Tuning.number("ELECTION_MS", Tuning.FAILOVER ? 50 : 1000) + 50L * Math.max(0, id - 1))
            * MS;
    String flow = Tuning.text("FLOW", "majority");
    if (!List.of("majority", "max", "min").contains(flow))
      throw new IllegalArgumentException("FLOW is majority, max or min");
    var members = new StringBuilder();
    for (int m = 0; m < hosts.length; m++) {
      members.append(m);
      for (int p = Tuning.INGRESS; p <= Tuning.ARCHIVE; p++)
        members.append(',').append(hosts[m]).append(':').append(port + 100 * m + p);
      members.append('|');
    }
    String anyPort = "aeron:udp?endpoint=" + hosts[id] + ":0";

    var node = new Node();
    var driver = Tuning.mediaDriver(shm, bind, ownPort).termBufferSparseFile(Tuning.FAILOVER);
    if (flow.equals("majority"))
      driver.multicastFlowControlSupplier(
          (channel, stream, registration) -> new Flow.Majority(hosts.length, Tuning.PACE_MBS));
    driver.unicastFlowControlSupplier(
        (channel, stream, registration) ->
            coalesceNs > 0 && stream == ConsensusModule.Configuration.CONSENSUS_STREAM_ID_DEFAULT
                ? new Flow.Coalesce(coalesceNs, () -> node.leading)
                : new UnicastFlowControl());
    Tuning.say(
        "member " + id + " of " + hosts.length + " on " + bind + ":" + ownPort + " " + Tuning.USED);
    if (new File(shm).getParentFile().getUsableSpace() < 3L * term + (256 << 20))
      throw new IOException("too little room for " + shm + "; set SHM or LOG_TERM");
    MediaDriver.launch(driver);

    Archive.launch(
        new Archive.Context()
            .aeronDirectoryName(shm)
            .archiveDir(new File(dir, "archive"))
            .errorHandler(Tuning::error)
            .controlChannel("aeron:udp?endpoint=" + hosts[id] + ":" + (ownPort + Tuning.ARCHIVE))
            .replicationChannel(anyPort)
            .archiveClientContext(new AeronArchive.Context().controlResponseChannel(anyPort))
            .recordingEventsEnabled(false)
            .fileSyncLevel(fsync)
            .catalogFileSyncLevel(fsync)
            .segmentFileLength(Math.max(term, 256 << 20))
            .fileIoMaxLength(8 << 20)
            .threadingMode(ArchiveThreadingMode.DEDICATED)
            .recorderIdleStrategySupplier(() -> Tuning.paced(syncNs))
            .idleStrategySupplier(() -> new SleepingIdleStrategy(MS))
            .replayerIdleStrategySupplier(() -> new SleepingIdleStrategy(MS)));

    var consensus =
        new ConsensusModule.Context()
            .aeronDirectoryName(shm)
            .clusterDir(clusterDir)
            .errorHandler(Tuning::error)
            .terminationHook(Node::terminated)
            .clusterMemberId(id)
            .clusterMembers(members.toString())
            .fileSyncLevel(fsync)
            .appointedLeaderId(Tuning.FAILOVER ? Aeron.NULL_VALUE : 0)
            .ingressChannel(Tuning.INGRESS_CHANNEL)
            .replicationChannel(anyPort)
            .consensusChannel("aeron:udp?term-length=1m")
            .logChannel(
                "aeron:udp?term-length=" + term + (flow.equals("majority") ? "" : "|fc=" + flow))
            .maxConcurrentSessions(1024)
            .sessionTimeoutNs(30 * SECOND)
            .idleStrategySupplier(Tuning::hot)
            .leaderHeartbeatTimeoutNs(leaderNs)
            .leaderHeartbeatIntervalNs(20 * MS)
            .startupCanvassTimeoutNs(120 * SECOND)
            .electionTimeoutNs(electionNs)
            .electionStatusIntervalNs(10 * MS)
            .random(
                new Random() {
                  /*
                   * The delay before standing, in half election timeouts: member 0 at first, and
                   * later in order of ID.
                   */
                  @Override
                  public double nextDouble() {
                    double ms =
                        id == 0
                            ? 0
                            : node.hadLeader
                                ? 30 * (id - 1 + super.nextDouble() / 4)
                                : 10_000 + 500 * id;
                    return ms * MS / (electionNs / 2.0);
                  }
                });
    ConsensusModule.launch(consensus);
    ClusteredServiceContainer.launch(
        new ClusteredServiceContainer.Context()
            .aeronDirectoryName(shm)
            .clusterDir(clusterDir)
            .errorHandler(Tuning::error)
            .terminationHook(Node::terminated)
            .clusteredService(node)
            .idleStrategySupplier(Tuning::hot));

    Thread.ofPlatform().name("checks").start(() -> node.answerChecks(checkSocket));
    node.watch(consensus, driver, dir);
  }

  private static void terminated() {
    Tuning.say("ERROR the member has terminated");
    Thread.ofPlatform()
        .start(
            () -> {
              LockSupport.parkNanos(SECOND); // lets the cause be printed
              Runtime.getRuntime().halt(1);
            });
  }

  /**
   * Prints changes of election state, and counters every 5 s. Stops the member before the disk is
   * full.
   */
  private void watch(ConsensusModule.Context consensus, MediaDriver.Context driver, File dir)
      throws InterruptedException {
    ElectionState last = null;
    for (long tick = 0, shown = -1; ; tick++) {
      var state = ElectionState.get(consensus.electionStateCounter());
      var role = Cluster.Role.get(consensus.clusterNodeRoleCounter());
      if (state != last)
        Tuning.say(
            state == ElectionState.CLOSED
                ? "READY as " + role
                : "election: " + state.name().toLowerCase(Locale.ROOT));
      last = state;
      long committed = consensus.commitPositionCounter().get();
      if (tick % 1000 == 0 && committed != shown) {
        shown = committed;
        Tuning.say(
            role
                + " log_bytes="
                + committed
                + " applied="
                + ledger.applied()
                + " replies_dropped="
                + repliesDropped
                + " disk_free_mb="
                + (dir.getUsableSpace() >> 20)
                + Tuning.network(driver.countersManager()));
      }
      if (tick % 100 == 0 && dir.getUsableSpace() < 1L << 30)
        throw new IllegalStateException("under 1 GB of disk is left: wipe");
      Thread.sleep(5);
    }
  }

  /**
   * Followers cannot reply to clients, so each member tells a driver its result of that driver's
   * check here.
   */
  private void answerChecks(DatagramSocket socket) {
    var query = new DatagramPacket(new byte[8], 8);
    while (true) {
      try {
        socket.receive(query);
        byte[] answer =
            checks
                .getOrDefault(ByteBuffer.wrap(query.getData()).getLong(), "behind")
                .getBytes(UTF_8);
        socket.send(new DatagramPacket(answer, answer.length, query.getSocketAddress()));
      } catch (IOException e) {
        Tuning.error(e);
      }
    }
  }

  /** Aeron calls this only for entries that a majority has recorded. */
  @Override
  public void onSessionMessage(
      ClientSession session, long time, DirectBuffer in, int offset, int length, Header header) {
    reply.putBytes(0, in, offset, Wire.HEADER);
    if (in.getByte(offset + Wire.TYPE) == Wire.BATCH) ledger.apply(in, offset, reply);
    else
      Tuning.say(
          "check " + checks.computeIfAbsent(in.getLong(offset + Wire.ORIGIN), ledger::check));
    if (!leading || session == null) return;
    long result, deadline = 0;
    while ((result = session.offer(reply, 0, Wire.HEADER + reply.getByte(Wire.COUNT))) < 0) {
      if (deadline == 0) deadline = System.nanoTime() + SECOND;
      if ((result != Publication.BACK_PRESSURED && result != Publication.ADMIN_ACTION)
          || System.nanoTime() > deadline) {
        repliesDropped.incrementAndGet();
        return;
      }
      requireNonNull(cluster).idleStrategy().idle();
    }
  }

  @Override
  public void onStart(Cluster cluster, Image snapshot) {
    this.cluster = cluster;
  }

  @Override
  public void onRoleChange(Cluster.Role role) {
    leading = role == Cluster.Role.LEADER;
  }

  @Override
  public void onNewLeadershipTermEvent(
      long term,
      long position,
      long time,
      long base,
      int leader,
      int session,
      TimeUnit unit,
      int version) {
    hadLeader = true;
    Tuning.say("term " + term + " is led by member " + leader);
  }

  @Override
  public void onSessionOpen(ClientSession session, long time) {}

  @Override
  public void onSessionClose(ClientSession session, long time, CloseReason reason) {}

  @Override
  public void onTimerEvent(long id, long time) {}

  @Override
  public void onTakeSnapshot(ExclusivePublication snapshot) {
    throw new UnsupportedOperationException("this benchmark takes no snapshots");
  }

  @Override
  public void onTerminate(Cluster cluster) {}
}
