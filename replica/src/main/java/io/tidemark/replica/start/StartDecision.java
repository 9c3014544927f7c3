package io.tidemark.replica.start;

import io.tidemark.log.WitnessState;
import io.tidemark.replica.founding.FoundingOrder;
import org.jspecify.annotations.Nullable;

/** What a starting node does with its disk. */
public sealed interface StartDecision {
  /** Why, in words for the operator. */
  String reason();

  /** A line for the node's log. */
  default String describe() {
    return switch (this) {
      case Resume _ -> "resumes: " + reason();
      case Found _, AwaitFounding _, Rejoin _ -> "starts unconfirmed: " + reason();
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

  /**
   * An order names this disk, which has therefore lost nothing of the history that it begins. The
   * caller must record that the order is used before the node runs.
   */
  record Found(FoundingOrder order) implements StartDecision {
    @Override
    public String reason() {
      return "it takes up the order to found history " + order.history();
    }
  }

  /**
   * It has no history, and no order to begin one. It waits for an order, or for peers that have a
   * history. A roll call counts it as lost, since the machine may have been reinstalled.
   */
  record AwaitFounding(String reason) implements StartDecision {}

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
