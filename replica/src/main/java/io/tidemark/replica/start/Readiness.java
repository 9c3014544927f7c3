package io.tidemark.replica.start;

import io.tidemark.wire.v1.ApplicationStatus;
import io.tidemark.wire.v1.UnmetCheck;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * The checks that a node fails now, each with its reason. Immutable.
 *
 * <p>The core makes the checks through {@link ReadyCheck#CONFIRMED} at every step, and derives from
 * them whether the node may lead and serve. A status adds the later checks, which are enforced
 * request by request. So {@code status} and {@code /readyz} print the very facts that decide.
 */
public final class Readiness {
  /** No check has failed. */
  public static final Readiness READY = new Readiness(new EnumMap<>(ReadyCheck.class));

  private final Map<ReadyCheck, String> unmet;

  private Readiness(Map<ReadyCheck, String> unmet) {
    this.unmet = unmet;
  }

  /** Adds a failure of the check unless {@code isMet}. Several reasons for one check are joined. */
  public Readiness require(ReadyCheck check, boolean isMet, String otherwise) {
    if (isMet) {
      return this;
    }
    var more = new EnumMap<>(unmet);
    more.merge(check, otherwise, (first, second) -> first + "; " + second);
    return new Readiness(more);
  }

  /** Without an application's jar, a node serves neither its tables nor any export. */
  public Readiness requireRunnable(List<ApplicationStatus> applications) {
    Readiness result = this;
    for (ApplicationStatus application : applications) {
      String active = application.getActive();
      result =
          result
              .require(
                  ReadyCheck.APPLICATIONS,
                  !application.getStarting(),
                  "the first version of " + application.getName() + " is being activated")
              .require(
                  ReadyCheck.APPLICATIONS,
                  active.isEmpty() || application.getHeldList().contains(active),
                  "it lacks version %.12s of %s, so list that jar in its node.toml"
                      .formatted(active, application.getName()));
    }
    return result;
  }

  /** Whether every check that has been made has passed. */
  public boolean isMet() {
    return unmet.isEmpty();
  }

  public boolean passes(ReadyCheck check) {
    return !unmet.containsKey(check);
  }

  /** Whether the node may act as the leader, if it has been elected. */
  public boolean mayLead() {
    return passes(ReadyCheck.HISTORY) && passes(ReadyCheck.CLOCK);
  }

  /** Whether what the node has as final really is, though it may be old. */
  public boolean isTrusted() {
    return passes(ReadyCheck.HISTORY) && passes(ReadyCheck.REJOINED) && passes(ReadyCheck.STATE);
  }

  /** The failed checks, in the order of {@link ReadyCheck}. */
  public List<UnmetCheck> describe() {
    return unmet.entrySet().stream()
        .map(
            failed ->
                UnmetCheck.newBuilder()
                    .setCheck(failed.getKey().label())
                    .setBlocks(failed.getKey().blocks().label())
                    .setReason(failed.getValue())
                    .build())
        .toList();
  }
}
