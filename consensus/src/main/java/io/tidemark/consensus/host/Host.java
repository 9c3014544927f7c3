package io.tidemark.consensus.host;

import io.tidemark.api.TxId;
import io.tidemark.consensus.history.ArchiveEvidence;
import io.tidemark.consensus.message.Message;
import io.tidemark.consensus.message.Route;
import io.tidemark.log.NodeId;
import io.tidemark.log.WitnessState;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;

/**
 * What {@link io.tidemark.consensus.Consensus} asks of the node around it, besides the log. It
 * calls these methods from inside its own, so they must neither block nor call back into it.
 *
 * <p>The core holds back every message until what it depends on is durable, so the host may send at
 * once or later, in any order. Only {@link #witness} and {@link #truncated} must take effect before
 * they return.
 */
public interface Host {
  /** How long real clients take at most to find a node that has started. */
  Duration RECONNECT_TIME = Duration.ofSeconds(2);

  /** The most between two {@linkplain #pulses pulses} of a machine that runs. */
  Duration LONGEST_PULSE = Duration.ofMillis(1250);

  /** Sends on the control lane, or drops the message. */
  void send(String to, Message.Control message);

  /** Starts a message on its route, on the bulk lane. Any hop may drop it. */
  void sendBulk(Route route, Message.Bulk message);

  /** Overwrites the witness, which is kept in memory-backed storage outside the data folder. */
  void witness(WitnessState state);

  /**
   * The log has just lost all entries after {@code last}. Undo them before relying on {@link
   * io.tidemark.consensus.Consensus#leaseUntilNanos()} or {@link
   * io.tidemark.consensus.Consensus#committed()} again.
   */
  void truncated(TxId last);

  /**
   * Starts a read from the log on disk, to be answered with {@link
   * io.tidemark.consensus.Consensus#logRead}. There is at most one for each member at a time. A
   * read that fails is answered with no entries.
   */
  void readLog(LogRead read);

  /**
   * This node lacks entries that {@code source} has trimmed. Fetch a checkpoint at or after {@code
   * throughSeqno} from any member, then see {@link io.tidemark.consensus.Consensus#install}.
   * Repeated about once a second while it is so.
   */
  void checkpointNeeded(String source, long throughSeqno);

  /**
   * This node lacks nearly all of the leader's log, about {@code lackedBytes}. The entries are
   * coming, but such a checkpoint would be quicker, if one can be had. Repeated likewise.
   */
  default void checkpointPreferred(String leader, long throughSeqno, long lackedBytes) {}

  /** Whether that checkpoint is arriving at this moment, or being installed. */
  default boolean isPreferredCheckpointComing() {
    return false;
  }

  /** What this machine's wall clock shows. */
  Instant date();

  /**
   * A count that grows about once a second while the machine runs, even if this process is paused.
   * It never makes up for time in which the machine did not.
   */
  long pulses();

  /**
   * For how long in all this process has been kept from running, in pauses of more than {@link
   * Timing#leastPause}. Time that it spent on its own work does not count.
   */
  default long pausedNanos() {
    return 0;
  }

  /** The machines that the configuration lists, and those that were turned away as it did not. */
  default Set<NodeId> knownMachines() {
    return Set.of();
  }

  /** Where the operator wants the leader. */
  default LeadPreference leadPreference() {
    return LeadPreference.NONE;
  }

  /** What this node knows of the archive. It is asked at every step. */
  default ArchiveEvidence archive() {
    return ArchiveEvidence.NONE;
  }

  /** Whether a node's certificate is revoked, so that the heads that it signed prove nothing. */
  default boolean isRevoked(String node, String serial) {
    return false;
  }

  /** Whether clients can reach this node yet, and so show it their heads. */
  default boolean takesClients() {
    return true;
  }

  /** How long they then have to do so, before a node that has heard no leader stands. */
  default Duration reconnectTime() {
    return RECONNECT_TIME;
  }

  /** Something that an operator would want in the node's log, such as a change of role and why. */
  void note(String event);

  /** A request for the durable entries after {@code afterSeqno}, on behalf of {@code member}. */
  record LogRead(String member, long afterSeqno, int maxBytes) {}
}
