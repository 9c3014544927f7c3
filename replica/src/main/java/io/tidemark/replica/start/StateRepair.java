package io.tidemark.replica.start;

import io.tidemark.log.Log;

/** How a node whose state is damaged or lost gets another. */
public enum StateRepair {
  /** It replays its own log, which reaches back to the first entry. */
  REBUILD_FROM_LOG,
  /**
   * It copies a peer's or the archive's. Meanwhile it votes and keeps its log, but serves nothing.
   */
  AWAIT_COPY,
  /** Its log is of no use either. It starts empty if it has peers, and otherwise not at all. */
  GIVE_UP_DATA;

  /** Takes a log that was opened without a state, which has checked every record. */
  public static StateRepair choose(Log log, boolean hasPeers) {
    if (log.last().seqno() == 0) {
      return GIVE_UP_DATA;
    }
    if (log.base().seqno() == 0 && log.vote().intact()) {
      return REBUILD_FROM_LOG;
    }
    return hasPeers || log.vote().intact() ? AWAIT_COPY : GIVE_UP_DATA;
  }
}
