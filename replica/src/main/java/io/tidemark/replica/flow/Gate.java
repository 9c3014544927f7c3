package io.tidemark.replica.flow;

import java.util.Locale;

/**
 * Each rule that can hold a write back or refuse it for load, in the order in which a write meets
 * them. Metrics carry the {@link #label}, and {@code status} prints the {@link #cause}.
 */
public enum Gate {
  /** This one only refuses, and what it counts are connections. */
  CONNECTIONS("their identity holds its share of the connections"),
  /** The time counted is that for which connections were not read. */
  PACING("their identity is being slowed, for its refusals or its polls"),
  /**
   * The writes wait in their client, so the time counted is that of sessions without credit. A
   * client that has no session is refused instead.
   */
  SESSION_CREDIT("their identity already has a queue on this node"),
  /** This one only refuses. */
  MEMORY("their identity holds its share of the memory for writes"),
  NO_LEADER("this node has no leader to propose to"),
  BEHIND("this node is too far behind the leader to run them"),
  LINK("the link to the leader is full"),
  CREDIT("the leader's credit is used up"),
  EXECUTOR_SHARE("slow calls of their identity or procedure hold its share of the executors"),
  RACES("the leader is crowded with calls that it must run itself"),
  RESULTS("their identities await too many large results"),
  UNTAKEN_REPLIES("their clients are not taking replies"),
  FLOOD("their identity sends more than commits without delaying others"),
  /** No rule holds the write. It lacks only a thread. */
  EXECUTION("the executors are busy"),
  /** The leader has the write, has given it no ID, and grants no credit. */
  LEADER("the leader has no room in its window or log"),
  /** The leader has the write and has room, so it is running it or waiting to. */
  RERUNS("the leader must run them itself, as when their keys are contended"),
  /** This one holds replies, and so the retries that would follow them. */
  CONFLICTS("their identity's transactions keep losing conflicts");

  private final String cause;

  Gate(String cause) {
    this.cause = cause;
  }

  /** For example {@code untaken_replies}. */
  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Completes the sentence "Writes wait because ...". */
  public String cause() {
    return cause;
  }
}
