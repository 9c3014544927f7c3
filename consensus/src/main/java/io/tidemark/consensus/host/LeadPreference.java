package io.tidemark.consensus.host;

import java.util.Set;

/**
 * Where an operator wants the leader. It steers only hand-overs, never elections, so it cannot
 * leave the cluster without one.
 *
 * @param preferred the members that should lead if one of them is fit to
 * @param drained those that should lead only if no other can
 */
public record LeadPreference(Set<String> preferred, Set<String> drained) {
  public static final LeadPreference NONE = new LeadPreference(Set.of(), Set.of());

  /** The lower a member's rank, the more it is wanted. */
  public int rankOf(String member) {
    if (drained.contains(member)) {
      return 2;
    }
    return preferred.contains(member) ? 0 : 1;
  }
}
