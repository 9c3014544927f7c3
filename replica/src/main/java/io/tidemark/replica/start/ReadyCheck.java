package io.tidemark.replica.start;

import java.util.Locale;

/** One condition that a node must meet, under the name that {@code /readyz} prints. */
public enum ReadyCheck {
  /** No proved commit is missing from the log, or contradicted by it. */
  HISTORY(Duty.VOTING),
  /** A witness, a leader or a roll call has vouched for the disk since the start. */
  REJOINED(Duty.VOTING),
  /** The state is neither lost nor being replaced by a checkpoint. */
  STATE(Duty.READS),
  /** The node has heard the wall clocks of a majority. */
  CLOCK(Duty.READS),
  /** The node has rejoined, and has applied all that a leader in office had committed by then. */
  CONFIRMED(Duty.READS),
  /** The node knows of all revoked certificates. */
  REVOCATIONS(Duty.READS),
  /** The node can run the active version of every application. */
  APPLICATIONS(Duty.READS),
  /** The node knows who leads. */
  LEADER(Duty.WRITES),
  /** The node is in touch with a majority. */
  LEASE(Duty.WRITES),
  /** A write that is sent to the node now can be expected to commit. */
  WRITABLE(Duty.WRITES);

  /** What a failed check holds back. Each duty also needs the checks of the duties before it. */
  public enum Duty {
    VOTING,
    READS,
    WRITES;

    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private final Duty blocks;

  ReadyCheck(Duty blocks) {
    this.blocks = blocks;
  }

  public Duty blocks() {
    return blocks;
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
