package io.tidemark.server.front.admission;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.tidemark.api.Bytes;
import io.tidemark.consensus.pace.Pacer;
import io.tidemark.store.txn.Mutation;
import io.tidemark.store.txn.Operation;
import io.tidemark.store.txn.Outcome;
import io.tidemark.store.txn.Result;
import java.time.Duration;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Slows one identity's client transactions when they keep losing conflicts. It holds back replies
 * rather than requests, because a request that had waited would come with stale reads and lose
 * again.
 */
public final class Contention {
  private static final int MOST_KEYS = 256;

  /** How many of a transaction's reads and mutations are searched for the key. */
  private static final int SEARCHED = 8;

  /** Runs a task after a delay. */
  @FunctionalInterface
  public interface Timer {
    void schedule(Runnable task, long delayNanos);
  }

  private record Key(String table, Bytes key) {}

  private final LongSupplier clock;
  private final BiConsumer<String, Bytes> turns;
  private final Cache<Key, Turnstile> turnstiles =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MOST_KEYS).build();
  private final Pacer otherConflicts =
      new Pacer(Turnstile.PER_SECOND, Turnstile.FREE_CONFLICTS, Duration.ofMillis(250));

  /**
   * {@code turns} is given the table and key at which a winner is held, as no lost race shows that.
   */
  Contention(LongSupplier clock, BiConsumer<String, Bytes> turns) {
    this.clock = clock;
    this.turns = turns;
  }

  /** Takes a conflict's reply to run later on any thread, or returns false if it may go now. */
  public boolean holdsLoser(Operation operation, Runnable reply, Timer timer) {
    Key key = rewrittenKey(operation);
    if (key != null) {
      return turnstiles
          .asMap()
          .computeIfAbsent(key, _ -> new Turnstile(clock))
          .holdsLoser(reply, timer);
    }
    long delayNanos = otherConflicts.delayNanos(clock.getAsLong());
    if (delayNanos > 0) {
      timer.schedule(reply, delayNanos);
    }
    return delayNanos > 0;
  }

  /** Likewise for a transaction that took effect, which is held only while others wait. */
  public boolean holdsWinner(Operation operation, Outcome.Applied outcome, Runnable reply) {
    Key key = rewrittenKey(operation);
    Turnstile turnstile = key == null ? null : turnstiles.getIfPresent(key);
    if (key == null || turnstile == null || !turnstile.holdsWinner(reply)) {
      return false;
    }
    // Only a transaction that has just run is known to name a valid key.
    if (!outcome.duplicate() && !(outcome.result() instanceof Result.Declined)) {
      turns.accept(key.table(), key.key());
    }
    return true;
  }

  /** The first key that is both read and written, which is what such transactions fight over. */
  private static @Nullable Key rewrittenKey(Operation operation) {
    if (operation instanceof Operation.Commit(var reads, _, var mutations)) {
      for (Operation.Read read : reads.subList(0, Math.min(reads.size(), SEARCHED))) {
        for (Mutation mutation : mutations.subList(0, Math.min(mutations.size(), SEARCHED))) {
          if (read.key().equals(mutation.key()) && read.table().equals(mutation.table())) {
            return new Key(read.table(), read.key());
          }
        }
      }
    }
    return null;
  }
}
