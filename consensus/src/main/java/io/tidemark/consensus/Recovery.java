package io.tidemark.consensus;

import io.tidemark.consensus.message.Message.Origin;
import io.tidemark.consensus.message.Message.Report;
import io.tidemark.log.NodeId;
import java.util.List;

/**
 * An operator's leave for a roll call to go on with these boots, whatever their disks lack, and
 * without these members. It holds only while things stay as the operator found them.
 *
 * @param givenAt a reading of this member's clock
 */
record Recovery(List<Origin> vouched, List<NodeId> givenUp, long givenAt) {
  /** Whether a member that was given up has answered after all, or another has started anew. */
  boolean isOutdatedBy(Report report) {
    Origin from = report.from();
    return report.stamp() >= givenAt
        && (givenUp.contains(from.node())
            || vouched.stream()
                .anyMatch(o -> o.node().equals(from.node()) && o.boot() != from.boot()));
  }
}
