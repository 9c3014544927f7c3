package io.tidemark.consensus.history;

import io.tidemark.api.history.Head;
import io.tidemark.log.LogPosition;

/** What comparing a head's running hash with a log's, at the head's sequence number, has found. */
public enum HashCheck {
  SAME,
  /** The hashes differ, or none of the log's entries ends there. */
  DIFFERS,
  /** That part of the log is not at hand. */
  UNKNOWN;

  public static HashCheck of(Head head, LogPosition there) {
    return head.logHash() == there.hash() ? SAME : DIFFERS;
  }
}
