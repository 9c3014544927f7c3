package io.tidemark.lab.bench;

import picocli.CommandLine.Command;

@Command(
    name = "lossy",
    description = "Steady traffic with 1%% loss between a local cluster's regions.")
final class Lossy extends Steady {
  Lossy() {
    venue.lossPercent = 1;
  }
}
