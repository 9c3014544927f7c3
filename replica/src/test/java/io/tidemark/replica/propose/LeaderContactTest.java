package io.tidemark.replica.propose;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.log.TermHistory;
import io.tidemark.replica.status.ReplicaStatus;
import org.junit.jupiter.api.Test;

class LeaderContactTest {
  private static final TermHistory TERMS = TermHistory.EMPTY.with(1, 1).with(2, 100);

  private static ReplicaStatus replicaStatus(long term, String leader, TxId applied) {
    return new ReplicaStatus(
        term,
        leader,
        leader.equals("self"),
        true,
        applied,
        applied,
        TERMS,
        applied,
        Long.MAX_VALUE);
  }

  /** On an older state it would refuse the resend of a Committed write. */
  @Test
  void aNewLeaderRunsNothingUntilItHasAppliedAllThatEarlierLeadersWrote() {
    ReplicaStatus following = replicaStatus(1, "other", new TxId(1, 40));
    var contact = new LeaderContact(following);
    contact.update(following, true, 0);
    assertThat(contact.canPropose()).isTrue();

    contact.update(replicaStatus(2, "self", new TxId(1, 98)), true, 1);
    assertThat(contact.canPropose()).isFalse();

    contact.update(replicaStatus(2, "self", new TxId(2, 100)), true, 2);
    assertThat(contact.canPropose()).isTrue();
  }
}
