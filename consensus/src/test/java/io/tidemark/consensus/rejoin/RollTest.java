package io.tidemark.consensus.rejoin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.TxId;
import io.tidemark.consensus.message.Message.DiskState;
import io.tidemark.consensus.message.Message.Jump;
import io.tidemark.consensus.message.Message.Origin;
import io.tidemark.consensus.message.Message.Report;
import io.tidemark.consensus.message.Proofs;
import io.tidemark.log.Membership;
import io.tidemark.log.NodeId;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Roll calls in a cluster that began on release 0.1.0, whose logs named no members. */
class RollTest {
  private static final Membership MEMBERS = Membership.founders(List.of("a", "b", "c"));

  private final Report upgraded = report("a", 900, DiskState.INTACT, true);
  private final Report emptied = report("b", 0, DiskState.LOST, false);
  private final Report stale = report("c", 100, DiskState.INTACT, false);

  @Test
  void aMachineThatTheFirstReleaseReplacedCannotVouchForAnEmptyDisk() {
    assertThat(new Roll(emptied, List.of(upgraded, stale)).obstacle(false))
        .startsWith("an operator: the disks of b, c");
  }

  @Test
  void theSuccessorOfAMachineThatTheFirstReleaseReplacedCanVouchForAnEmptyDisk() {
    Report successor = report("c", 950, DiskState.INTACT, true);

    assertThat(new Roll(emptied, List.of(upgraded, successor)).obstacle(false)).isNull();
  }

  @Test
  void aPowerCutInTheMiddleOfTheUpgradeNeedsNoOperator() {
    Report waiting = report("b", 100, DiskState.INTACT, false);

    assertThat(new Roll(waiting, List.of(upgraded, stale)).obstacle(false)).isNull();
  }

  @Test
  void aRecoveryFromALogThatMissedAReplaceGoesOnWithoutTheNewMachine() {
    Report later = report(new Origin(new NodeId("c", 1), 1, null), 0, DiskState.LOST, false);
    var roll = new Roll(emptied, List.of(upgraded, later));

    assertThatThrownBy(() -> roll.requireRecoverable(Set.of("a", "b", "c")))
        .hasMessageContaining("ends before c was replaced");
    roll.requireRecoverable(Set.of("a", "b"));
  }

  private static Report report(String name, long seqno, DiskState disk, boolean founded) {
    return report(new Origin(name, 1), seqno, disk, founded);
  }

  private static Report report(Origin from, long seqno, DiskState disk, boolean founded) {
    TxId last = seqno == 0 ? TxId.ZERO : new TxId(1, seqno);
    return new Report(
        from,
        1,
        0,
        0,
        Instant.EPOCH,
        1,
        last,
        seqno,
        false,
        disk,
        false,
        0,
        0,
        List.of(MEMBERS),
        List.of(),
        List.of(),
        founded,
        "east",
        Membership.FIRST_PROTOCOL,
        true,
        0,
        false,
        List.of(),
        Jump.NONE,
        List.of(),
        Proofs.NONE);
  }
}
