package io.tidemark.replica.answer;

import io.tidemark.api.Principal;
import io.tidemark.api.TidemarkException;
import io.tidemark.log.TermHistory;
import io.tidemark.wire.v1.Purpose;

/**
 * Whom a rehearsal serves. It has the real cluster's ID and authority, so a client may reach it by
 * mistake. Each refusal is {@code UNAVAILABLE}, at which a client tries its next address.
 */
public final class Rehearsals {
  public static final String SERVES_NO_BANK =
      "this is a rehearsal of a restore, and not the real cluster. It serves only administrators"
          + " and auditors";

  private static final String MAY_BE_ONE =
      "this node has yet to copy its restored cluster's state, which may be a rehearsal's; ask"
          + " another node";

  private Rehearsals() {}

  /**
   * What a node with this log is for.
   *
   * @param incarnation that of its configuration, which is 0 unless it continues another cluster
   */
  public static Purpose purposeOf(TermHistory terms, long incarnation) {
    if (terms.isRehearsal()) {
      return Purpose.PURPOSE_REHEARSAL;
    }
    return incarnation > 0 && terms.size() == 0 ? Purpose.PURPOSE_UNKNOWN : Purpose.PURPOSE_REAL;
  }

  /** Throws for a member, unless the cluster is known to be real. */
  public static void requireServed(Principal caller, Purpose purpose) {
    if (purpose != Purpose.PURPOSE_REAL && !caller.readsEverything()) {
      throw TidemarkException.unavailable(
          purpose == Purpose.PURPOSE_REHEARSAL ? SERVES_NO_BANK : MAY_BE_ONE);
    }
  }

  /**
   * Throws unless a client that does not read the purpose may be greeted. It would take the higher
   * incarnation for a successor's, and leave the real cluster for good.
   */
  public static void requireSafeToGreet(Purpose purpose, long incarnation) {
    if (purpose != Purpose.PURPOSE_REAL && incarnation > 0) {
      throw TidemarkException.unavailable(
          purpose == Purpose.PURPOSE_REHEARSAL
              ? SERVES_NO_BANK + ", and only through a client of release 0.5.0 or later"
              : MAY_BE_ONE);
    }
  }

  /** Throws in a rehearsal. It gives no heads, so those that it is shown are another cluster's. */
  public static void requireJudgesHeads(TermHistory terms) {
    if (terms.isRehearsal()) {
      throw TidemarkException.unavailable(
          "this is a rehearsal of a restore, and your heads are of the real cluster. Ask that, or"
              + " show none");
    }
  }
}
