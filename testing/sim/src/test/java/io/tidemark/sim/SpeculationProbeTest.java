package io.tidemark.sim;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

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
    long readNanos = 0;
    for (int i = 0; i < 200; i++) {
      long start = s.world.now();
      Attempt write = s.write(leader, s.clients.newMove().as(false, 0, Bank.Kind.PLAIN));
      nanos += s.world.now() - start;
      var ready = leader.running().service().prepareRead(ReadView.CURRENT, write.id());
      s.await("the read", ready::isDone);
      readNanos += s.world.now() - start;
      pending +=
          s.cluster.nodes().stream()
                      .filter(n -> n.replicaStatus().applied().equals(write.id()))
                      .count()
                  < 4
              ? 1
              : 0;
      s.run(ofMillis(100));
    }
    System.out.printf(
        "PROBE %d us to the ID, %d read before a majority had it, %d us to the read%n",
        nanos / 200_000, pending, readNanos / 200_000);
    assertThat(nanos / 200).isLessThan(2 * World.MS);
  }
}
