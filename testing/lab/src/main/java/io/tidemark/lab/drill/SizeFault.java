package io.tidemark.lab.drill;

import java.util.Locale;

/** What the design-size drill does to a cluster at its peak, in this order. */
enum SizeFault {
  RESTARTED_FOLLOWER,
  REPLACED_REPLICA,
  SILENT_LEADER,
  /** The leader's whole region. */
  SILENT_REGION,
  STARVED_FOLLOWER,
  STARVED_LEADER;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
