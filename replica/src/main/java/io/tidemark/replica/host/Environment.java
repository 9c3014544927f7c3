package io.tidemark.replica.host;

import io.tidemark.consensus.history.ArchiveEvidence;
import io.tidemark.consensus.host.Host;
import io.tidemark.consensus.host.LeadPreference;
import io.tidemark.consensus.message.Message;
import io.tidemark.consensus.message.Route;
import io.tidemark.log.LogReader;
import io.tidemark.log.NodeId;
import io.tidemark.log.WitnessState;
import io.tidemark.replica.message.Delegated;
import io.tidemark.replica.message.HashInquiry;
import io.tidemark.replica.message.ReadIndex;
import io.tidemark.replica.message.Sequenced;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The network, disk and threads around a {@link io.tidemark.replica.Replica}: a real node's, or the
 * simulator's. No method may block or call back into the replica. Those shared with {@link Host}
 * mean the same.
 */
public interface Environment {
  void send(String to, Message.Control message);

  void sendBulk(Route route, Message.Bulk message);

  /** Delivers a question or its answer to a member, which may be this one, or drops it. */
  void send(String to, ReadIndex message);

  /** Delivers a question or its answer to another member, or drops it. */
  void send(String to, HashInquiry message);

  /**
   * Delivers answers to {@link io.tidemark.replica.propose.Proposer#receive} on a node, perhaps
   * this one, or drops them.
   */
  void send(String to, Sequenced message);

  /**
   * Has another thread pass these to this node's {@link
   * io.tidemark.replica.propose.Proposer#runForOthers}.
   */
  void delegate(List<Delegated> requests);

  void witness(WitnessState state);

  /**
   * Reads the log on disk, and answers with {@link io.tidemark.replica.Replica#logRead}, also on
   * failure.
   */
  void readLog(Host.LogRead read);

  /** The log on disk, for work that is {@linkplain #offload offloaded}. */
  LogReader logReader();

  void checkpointNeeded(String source, long throughSeqno);

  void checkpointPreferred(String leader, long throughSeqno, long lackedBytes);

  boolean isPreferredCheckpointComing();

  void note(String event);

  /** Runs {@code work} on a thread that may wait for the disk, then {@code then} on the core's. */
  void offload(Runnable work, Runnable then);

  /** Runs reads that nobody waits for on an idle thread, or drops them. Any thread may call it. */
  void readAhead(Runnable reads);

  /** False if the store only stands in for a state that is lost. The log still counts. */
  boolean hasState();

  /**
   * Whether the state is lost, or some of it cannot be read. Such a node leaves the lead to others.
   */
  boolean needsRepair();

  /** Why nothing can repair the state for now. */
  Optional<RepairObstacle> repairObstacle();

  /** If not, it cannot bring a follower up to date, and so leaves the lead to others too. */
  boolean canReadLog();

  Set<NodeId> knownMachines();

  /** Where the operator wants the leader, as far as this node has heard. */
  LeadPreference leadPreference();

  /** How far the node's time may be off: for ever until it has heard a majority's wall clocks. */
  Duration clockDoubt();

  /** This machine's own wall clock, which only ever shortens a lease. */
  InstantSource wallClock();

  long pulses();

  long pausedNanos();

  /** The date for the next entry, given the latest so far or zero. See {@code LedgerClock}. */
  long dateAfter(long latestMillis);

  /** Whether it has heard a majority's wall clocks. Until then only its own would date a run. */
  boolean knowsTime();

  ArchiveEvidence archive();

  boolean isRevoked(String node, String serial);

  boolean takesClients();

  Duration reconnectTime();
}
