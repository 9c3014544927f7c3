package io.tidemark.server.replica.start;

import io.tidemark.log.WitnessState;
import org.jspecify.annotations.Nullable;

/** What a starting node does with its disk. */
public sealed interface StartDecision {
  /** Why, in words for the operator. */
  String reason();

  /** A line for the node's log. */
  default String describe() {
    return switch (this) {
      case Resume _ -> "resumes: " + reason();
      case AwaitFounding _, Rejoin _ -> "starts unconfirmed: " + reason();
      case Refuse _ -> "refuses its data: " + reason();
    };
  }

  /** What the node goes on from if it resumes, and otherwise null. */
  default @Nullable WitnessState resumed() {
    return this instanceof Resume(WitnessState witness) ? witness : null;
  }

  /** It goes on as the same boot, and counts in majorities without asking anybody. */
  record Resume(WitnessState witness) implements StartDecision {
    @Override
    public String reason() {
      return "the disk holds all that the witness saw";
    }
  }

  /** It has never counted, so it has forgotten nothing, and may help to found a cluster. */
  record AwaitFounding() implements StartDecision {
    @Override
    public String reason() {
      return "the disk is new, and the cluster has yet to be founded";
    }
  }

  /**
   * It neither votes nor serves until a leader or a roll call has confirmed it.
   *
   * @param diskIsLost whether the disk may lack something that it once held. A roll call that finds
   *     a majority of such disks waits for an operator
   */
  record Rejoin(String reason, boolean diskIsLost) implements StartDecision {}

  /** It does not run on this data. */
  record Refuse(Fault fault, String reason) implements StartDecision {}

  /** What is wrong with data that is refused, which decides the remedy. */
  enum Fault {
    /** The node can start without its state, and then rebuild it or copy a peer's. */
    STATE,
    /** A node with peers can set log and state aside, and start empty. */
    LOG,
    /** Only the operator can tell which members are the right ones. */
    CONFIGURATION
  }
}
