package io.tidemark.system.release;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.client.TidemarkClient;
import io.tidemark.client.Write;
import io.tidemark.ledger.Batch;
import io.tidemark.ledger.Cutoff;
import io.tidemark.ledger.Freeze;
import io.tidemark.ledger.Ledger;
import java.io.IOException;
import java.util.List;

/** The same upgrade, straight from release 0.2.0. */
class OlderRollingUpgradeIT extends RollingUpgradeIT {
  // Release 0.2.0 would ignore a cut-off, and misread the number of a declined call.
  private static final Cutoff FAR_CUTOFF = new Cutoff(Long.MAX_VALUE, null);
  private static final Batch DECLINED_BATCH =
      new Batch(List.of(new Batch.Call(Ledger.FREEZE, new Freeze("nobody", true))));

  @Override
  PreviousRelease release() {
    return PreviousRelease.SECOND;
  }

  @Override
  void assertWhatWaitsForTheMark(TidemarkClient admin) {
    assertThatThrownBy(() -> admin.write(Write.call(Ledger.CUTOFF, FAR_CUTOFF)))
        .hasMessageContaining("finish the cluster's upgrade");
    assertThat(admin.write(Write.call(Ledger.BATCH, DECLINED_BATCH)).declinedCall()).isEmpty();
  }

  @Override
  void assertWhatTheMarkAllows(TidemarkClient admin) {
    assertThat(admin.write(Write.call(Ledger.CUTOFF, FAR_CUTOFF)).declined()).isFalse();
    assertThat(admin.write(Write.call(Ledger.BATCH, DECLINED_BATCH)).declinedCall()).hasValue(0);
  }

  /** Release 0.2.0 loses a hand-over that comes within a lease of a voter's start. */
  @Override
  void handOver(String node, MixedCluster cluster) throws IOException {
    cluster.awaitEndOfFirstLeases();
    super.handOver(node, cluster);
  }
}
