package io.tidemark.server.node;

import io.tidemark.consensus.Overview;
import io.tidemark.log.Membership.Suffrage;
import io.tidemark.server.replica.Report;
import java.time.Instant;
import java.util.List;

/**
 * When a node that still works may give up its state, because a read has met damage. A client that
 * tries each node in turn could show them all the same bad block, so only one goes at a time.
 */
final class Repair {
  private static final long TURN_SECONDS = 10;

  /** The rest of a turn is for the others to notice that the node has gone. */
  private static final long BEGIN_WITHIN_SECONDS = 4;

  private Repair() {}

  static boolean mayBegin(String self, Report report, Instant now) {
    List<String> names = report.members().stream().map(Overview.Member::name).sorted().toList();
    long intoTurn =
        now.getEpochSecond() % (TURN_SECONDS * names.size()) - TURN_SECONDS * names.indexOf(self);
    return intoTurn >= 0
        && intoTurn < BEGIN_WITHIN_SECONDS
        && report.failuresSurvivable() > 0
        && report.members().stream()
            .filter(member -> member.suffrage() == Suffrage.VOTER)
            .allMatch(member -> member.reachable() && member.confirmed());
  }
}
