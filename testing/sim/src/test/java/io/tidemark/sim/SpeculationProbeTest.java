package io.tidemark.sim;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.TxStatus;
import io.tidemark.replica.read.ReadView;
import org.junit.jupiter.api.Test;

/** Measures how much of the speculation a client can see, on seven nodes. */
class SpeculationProbeTest {
  @Test
  void writesAreAnsweredAndShownAtOnce() {
    var s = new Scenario(7);
    Machine leader = s.leader();
    long nanos = 0;
    int pending = 0;
    for (int i = 0; i < 200; i++) {
      long start = s.world.now();
      Attempt write = s.write(leader, s.clients.newMove().as(false, 0, Bank.Kind.PLAIN));
      nanos += s.world.now() - start;
      pending += write.status() == TxStatus.PENDING ? 1 : 0;
      s.read(leader, ReadView.CURRENT, null);
      s.run(ofMillis(100));
    }
    System.out.printf(
        "PROBE %d us to the ID, %d Pending, %d shown before the commit%n",
        nanos / 200_000, pending, s.count("read CURRENT, uncommitted"));
    assertThat(nanos / 200).isLessThan(2 * World.MS);
  }
}
