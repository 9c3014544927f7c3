package io.tidemark.server.replica;

import io.tidemark.consensus.Host;
import io.tidemark.consensus.history.ArchiveEvidence;
import io.tidemark.consensus.message.Message;
import io.tidemark.consensus.message.Route;
import io.tidemark.log.LogReader;
import io.tidemark.log.NodeId;
import io.tidemark.log.WitnessState;
import java.time.Duration;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Set;

/**
 * The network, disk and threads around a {@link Replica}: a real node's, or the simulator's. No
 * method may block or call back into the replica. Those shared with {@link Host} mean the same.
 */
public interface Environment {
  void send(String to, Message.Control message);

  void sendBulk(Route route, Message.Bulk message);

  /** Delivers a question or its answer to a member, which may be this one, or drops it. */
  void send(String to, ReadIndex message);

  /** Delivers answers to {@link Proposer#receive} on a node, perhaps this one, or drops them. */
  void send(String to, Sequenced message);

  /** Has another thread pass these to this node's {@link Proposer#runForOthers}. */
  void delegate(List<Delegated> requests);

  void witness(WitnessState state);

  /** Reads the log on disk, and answers with {@link Replica#logRead}, also on failure. */
  void readLog(Host.LogRead read);

  /** The log on disk, for work that is {@linkplain #offload offloaded}. */
  LogReader logReader();

  void checkpointNeeded(String source, long throughSeqno);

  void note(String event);

  /** Runs {@code work} on a thread that may wait for the disk, then {@code then} on the core's. */
  void offload(Runnable work, Runnable then);

  /** False if the store only stands in for a state that is lost. The log still counts. */
  default boolean hasState() {
    return true;
  }

  /**
   * Whether the state is lost, or some of it cannot be read. Such a node leaves the lead to others.
   */
  default boolean needsRepair() {
    return false;
  }

  /** If not, it cannot bring a follower up to date, and so leaves the lead to others too. */
  default boolean canReadLog() {
    return true;
  }

  default Set<NodeId> knownMachines() {
    return Set.of();
  }

  /** How far the node's time may be off: for ever until it has heard a majority's wall clocks. */
  default Duration clockDoubt() {
    return Duration.ZERO;
  }

  /** This machine's own wall clock, which only ever shortens a lease. */
  InstantSource wallClock();

  /** The date for the next entry, given the latest so far or zero. See {@code LedgerClock}. */
  long dateAfter(long latestMillis);

  /** Until it does, only its own clock would date what it runs. */
  default boolean knowsTime() {
    return !clockDoubt().equals(ChronoUnit.FOREVER.getDuration());
  }

  default ArchiveEvidence archive() {
    return ArchiveEvidence.NONE;
  }

  default boolean isRevoked(String node, String serial) {
    return false;
  }

  default boolean takesClients() {
    return true;
  }

  default Duration reconnectTime() {
    return Host.RECONNECT_TIME;
  }
}
