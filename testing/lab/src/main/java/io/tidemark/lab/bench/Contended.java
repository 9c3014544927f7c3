package io.tidemark.lab.bench;

import io.tidemark.admin.RoundTrips;
import picocli.CommandLine.Command;

@Command(
    name = "contended",
    description =
        "Varied traffic over long links. A quarter or more reads and rewrites skewed keys, and the"
            + " largest bank is far from the leader.")
final class Contended extends Steady {
  Contended() {
    rate = 30_000;
    contended = true;
    venue.distances = RoundTrips.FAR.millis();
    venue.lossPercent = Far.LOSS_PERCENT;
  }
}
