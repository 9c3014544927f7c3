package io.tidemark.consensus.replication;

import io.tidemark.consensus.host.ConsensusSettings;

/**
 * How much one follower may be sent again: a share of what it has lately received. On a link that
 * is merely slow, repeats would otherwise queue ahead of what is needed, and make that overdue too.
 */
final class RepeatBudget {
  private static final int RECEIVED_PER_REPEATED = 8;

  /** Savings and debts fade over this many leases, so at most half a second's traffic is saved. */
  private static final int LEASES_TO_FADE = 10;

  private final double fadeNanos;
  private final long overdraft;
  private double balance;
  private long fadedAt;

  RepeatBudget(ConsensusSettings settings, long now) {
    fadeNanos = LEASES_TO_FADE * (double) settings.timing().lease();
    overdraft = settings.messageBytes() / RECEIVED_PER_REPEATED + 1L;
    fadedAt = now;
  }

  void onReceived(long bytes, long now) {
    fade(now);
    balance += (double) bytes / RECEIVED_PER_REPEATED;
  }

  boolean trySpend(long bytes, long now) {
    fade(now);
    if (balance <= -overdraft) {
      return false;
    }
    balance -= bytes;
    return true;
  }

  private void fade(long now) {
    balance *= StrictMath.exp((fadedAt - now) / fadeNanos);
    fadedAt = now;
  }
}
