package io.tidemark.server.front.grpc;

import io.tidemark.replica.flow.Gate;
import io.tidemark.replica.flow.GateCounts;
import io.tidemark.server.front.admission.IdentityBudget;

/**
 * How many bytes of writes a session may have sent since it began. A client that keeps to it holds
 * its backlog itself, in order, and is never refused for load. One that does not is still read, so
 * that its reads and questions pass, and is refused once its identity's budget is spent.
 */
final class SessionCredit {
  /**
   * What an identity may have waiting for its turn, on top of as much as it has under way. So one
   * that is served fast can send ever more, and one that is not stops soon.
   */
  private static final long QUEUE_BYTES = 256 << 10;

  private final IdentityBudget account;
  private final GateCounts gates;
  private long received;
  private long granted;
  private volatile boolean low;

  /** Whether the client has used all its credit, and since when. */
  private boolean spent;

  private long spentNanos;

  SessionCredit(IdentityBudget account, GateCounts gates) {
    this.gates = gates;
    this.account = account;
  }

  void received(long bytes) {
    received += bytes;
    if (!low && granted - received < QUEUE_BYTES / 2) {
      low = true;
    }
    if (!spent && received >= granted) {
      spent = true;
      spentNanos = System.nanoTime();
    }
  }

  /** Whether the client is about to run out, though the queue is empty. Any thread may ask. */
  boolean isWanted() {
    return low && account.proposed().queuedBytes() == 0;
  }

  /** Whether there is enough to grant to be worth a message of its own. */
  boolean isDue() {
    return low && limit() - granted >= QUEUE_BYTES / 2;
  }

  /** The credit to send now. It never falls. */
  long grant() {
    granted = Math.max(Math.max(1, granted), limit());
    low = granted - received < QUEUE_BYTES / 2;
    if (spent) {
      long nowNanos = System.nanoTime();
      gates.addWait(Gate.SESSION_CREDIT, nowNanos - spentNanos);
      spentNanos = nowNanos;
      spent = received >= granted;
    }
    return granted;
  }

  private long limit() {
    if (account.proposed().isCatchingUp()) {
      // A write that waited in its client would lose its place to the later ones of smaller banks.
      long more = QUEUE_BYTES + account.writeBytes().held();
      return received + Math.min(more, account.writeBytes().room());
    }
    long queued = account.proposed().queuedBytes();
    long underWay = Math.max(0, account.writeBytes().held() - queued);
    // A standing queue is kept short, so that the client soon tries another node.
    long allowed = account.proposed().isLate() ? underWay / 2 : QUEUE_BYTES + underWay;
    return received + Math.min(allowed - queued, account.writeBytes().room());
  }
}
