package io.tidemark.consensus.role;

import static io.tidemark.consensus.host.Timing.NEVER;

import io.tidemark.consensus.history.Stop;
import org.jspecify.annotations.Nullable;

/** What a member is doing. {@link RaftRoles} lists the transitions. */
public sealed interface RaftRole permits Unattached, RollCall, Candidate, Leader, Follower {
  /** Fires timers and sends what is due. Returns the next role, which is usually this one. */
  RaftRole advance(long now);

  /** The name that {@code status} shows. */
  String name();

  /** See {@link io.tidemark.consensus.Consensus#isSyncUrgent}. */
  default boolean isSyncUrgent() {
    return true;
  }

  /** What keeps the member from taking its full part, if anything does. */
  @Nullable String waitingFor(long now);

  /** Why the member serves nothing, if a proved commit is the cause. */
  default @Nullable Stop stop() {
    return null;
  }

  default @Nullable String leader() {
    return null;
  }

  default long leaseUntilNanos() {
    return NEVER;
  }

  default long leaseSinceNanos() {
    return NEVER;
  }
}
