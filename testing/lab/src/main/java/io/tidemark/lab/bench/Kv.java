package io.tidemark.lab.bench;

import picocli.CommandLine.Command;

@Command(
    name = "kv",
    description = "Only read-modify-writes of two whole, incompressible 1.3 KB values.")
final class Kv extends Steady {
  Kv() {
    traffic.plainTransfers();
    traffic.transfers = 0;
    traffic.rewrites = 100;
    traffic.rewriteValues = 2;
    traffic.compressiblePercent = 0;
  }
}
