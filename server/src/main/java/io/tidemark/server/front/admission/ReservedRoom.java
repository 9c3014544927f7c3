package io.tidemark.server.front.admission;

import io.tidemark.api.TidemarkException;
import io.tidemark.replica.flow.Gate;
import java.time.Duration;

/**
 * The worst case of a large request, taken from its identity's budget before the request is parsed.
 * What the request is later charged comes out of this, so it is not refused for memory again.
 * Thread-safe.
 */
public final class ReservedRoom {
  /** A smaller body is parsed at once, and charged as the request that it turns out to be. */
  public static final int LEAST_BODY_BYTES = 4 << 10;

  /** Sending a large request again costs the node as much as many small ones. */
  private static final Duration RETRY_AFTER = Duration.ofMillis(500);

  private final FairBudget.Share budget;
  private long bytes;

  private ReservedRoom(FairBudget.Share budget, long bytes) {
    this.budget = budget;
    this.bytes = bytes;
  }

  /** Reserves so many bytes for a request that has no credit, or throws {@code OVERLOADED}. */
  public static ReservedRoom take(IdentityBudget account, boolean isWrite, long worstBytes) {
    if (isWrite && account.proposed().isOverloaded()) {
      account.gates().addRefusal(Gate.SESSION_CREDIT);
      throw overloaded(true);
    }
    FairBudget.Share budget = account.budgetFor(isWrite);
    long bytes = budget.fitted(worstBytes);
    if (!budget.tryTake(bytes)) {
      throw refusal(account, isWrite);
    }
    return new ReservedRoom(budget, bytes);
  }

  /** Reserves room for a reply that cannot be refused once it is made, or throws as above. */
  public static ReservedRoom forReply(IdentityBudget account, long bytes) {
    if (!account.replyBytes().tryTake(bytes)) {
      throw refusal(account, true);
    }
    return new ReservedRoom(account.replyBytes(), bytes);
  }

  /** Counts a large request that has no room, and returns what it is told. */
  public static TidemarkException refusal(IdentityBudget account, boolean isWrite) {
    if (isWrite) {
      account.gates().addRefusal(Gate.MEMORY);
    }
    return overloaded(isWrite);
  }

  private static TidemarkException overloaded(boolean isWrite) {
    return TidemarkException.overloaded(
        "this identity's share of the node has no room for so large a %s now; nothing of it has run"
            .formatted(isWrite ? "write" : "read"),
        RETRY_AFTER);
  }

  /** Passes so much on to the caller, who must release it from that budget, if it is reserved. */
  public synchronized boolean covers(FairBudget.Share from, long amount) {
    boolean covers = from.equals(budget) && amount <= bytes;
    bytes -= covers ? amount : 0;
    return covers;
  }

  /** Gives back all but this much, once the request is known to need no more. */
  public synchronized void keepOnly(long amount) {
    if (amount < bytes) {
      budget.release(bytes - amount);
      bytes = amount;
    }
  }

  public void release() {
    keepOnly(0);
  }
}
