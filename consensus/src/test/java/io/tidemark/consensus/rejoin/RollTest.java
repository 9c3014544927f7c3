package io.tidemark.consensus.rejoin;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxId;
import io.tidemark.consensus.message.Message.DiskState;
import io.tidemark.consensus.message.Message.Origin;
import io.tidemark.consensus.message.Message.Report;
import io.tidemark.consensus.message.Proofs;
import io.tidemark.log.Membership;
import java.util.List;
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
  void itsSuccessorCan() {
    Report successor = report("c", 950, DiskState.INTACT, true);

    assertThat(new Roll(emptied, List.of(upgraded, successor)).obstacle(false)).isNull();
  }

  @Test
  void aPowerCutInTheMiddleOfTheUpgradeNeedsNoOperator() {
    Report waiting = report("b", 100, DiskState.INTACT, false);

    assertThat(new Roll(waiting, List.of(upgraded, stale)).obstacle(false)).isNull();
  }

  private static Report report(String name, long seqno, DiskState disk, boolean founded) {
    TxId last = seqno == 0 ? TxId.ZERO : new TxId(1, seqno);
    var from = new Origin(name, 1);
    return new Report(
        from,
        1,
        0,
        0,
        1,
        last,
        seqno,
        false,
        disk,
        false,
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
        List.of(),
        Proofs.NONE);
  }
}
