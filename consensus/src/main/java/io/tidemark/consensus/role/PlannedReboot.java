package io.tidemark.consensus.role;

import io.tidemark.consensus.contact.Contact;
import io.tidemark.consensus.contact.Roster;
import io.tidemark.consensus.message.Message.Report;
import io.tidemark.consensus.state.HardState;
import io.tidemark.consensus.state.ReplicatedLog;
import io.tidemark.log.CleanStop;
import io.tidemark.log.Membership;
import io.tidemark.log.NodeId;
import java.util.List;
import java.util.Map;

/**
 * Lets a voter reboot while it is needed for the majority, as when a region is down.
 *
 * <p>After a reboot only all voters together can show that a disk is not an old one. But a boot
 * that ends on purpose can write a {@link CleanStop}, which names the voters that are running. If
 * each of those keepers later says that it heard of no boot between that one and the present one,
 * the disk is the newest. For any boot in between was confirmed by a majority of the others, which
 * includes a keeper, or else by these same keepers.
 *
 * <p>Any majority would not do. Among seven, three peers could confirm the disk and commit with it,
 * and the other three could then confirm an image of the same stop. For the same reason the boot
 * gives up its witness, and does so only when there is an outage (journal/planned-reboots.md).
 */
public final class PlannedReboot {
  private PlannedReboot() {}

  /** Ends this boot with a {@link CleanStop} if the others have no majority without it. */
  public static void prepare(HardState state, ReplicatedLog log, Roster roster, long now) {
    Membership members = log.membership();
    List<NodeId> keepers =
        roster.otherVoters().stream()
            .filter(voter -> voter.reachable(now) && voter.confirmed() && !voter.stopping())
            .map(Contact::node)
            .toList();
    if (state.confirmed()
        && members.isVoter(state.origin().node())
        && log.members().changedAt() <= log.committed().seqno()
        && keepers.size() + 1 == members.quorum()
        && roster.otherVoters().stream().anyMatch(voter -> voter.isInOutage(now))) {
      state.endBoot(keepers);
    }
  }

  /**
   * Whether every keeper of this disk's clean stop vouches for it. A keeper that lists other
   * members cannot, since their majorities may have done without any keeper.
   *
   * @param own what this member says of itself
   * @param since answers to earlier hellos do not count
   */
  static boolean isVouchedFor(
      HardState state, Report own, Map<NodeId, Report> answers, long since) {
    CleanStop stop = state.cleanStop();
    return stop != null
        && stop.keepers().stream()
            .map(answers::get)
            .allMatch(
                answer ->
                    answer != null
                        && answer.stamp() >= since
                        && answer.confirmed()
                        && answer.remembers()
                        && answer.priorBoot() == stop.boot()
                        && answer.members().equals(own.members()));
  }
}
