package io.tidemark.api;

/** What a certificate entitles its holder to. */
public enum Role {
  /** A bank: spends and reads what is its own, or what it was granted. */
  MEMBER,
  /** Submits nettings between members. */
  OPERATOR,
  /** Reads everything and writes nothing. */
  AUDITOR,
  /** Runs the cluster, reads everything and writes tables that no application owns. */
  ADMIN,
  /** A replica. Speaks only to other replicas. */
  NODE;

  /** Whether this is the role of an administrator or an operator. */
  public boolean runsTheCluster() {
    return this == ADMIN || this == OPERATOR;
  }
}
