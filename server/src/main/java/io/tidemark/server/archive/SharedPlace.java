package io.tidemark.server.archive;

import java.io.IOException;
import java.util.function.BooleanSupplier;

/**
 * Finds out whether other nodes reach the same archive as this one. A founder whose mount was
 * missing, or whose key was wrong, has begun an archive that only it can read. No row may retire to
 * that, and no sync may vouch for it. Thread-safe.
 */
final class SharedPlace {
  private final Archive archive;
  private final String node;
  private final BooleanSupplier needsNoWitness;
  private volatile boolean wasSeen;

  SharedPlace(Archive archive, String node, BooleanSupplier needsNoWitness) {
    this.archive = archive;
    this.node = node;
    this.needsNoWitness = needsNoWitness;
  }

  /** Whether another node has stored a head there that this node's key opens. */
  boolean isProven() throws IOException {
    if (!wasSeen && ChunkHead.newest(archive, head -> !head.node().equals(node)).isPresent()) {
      wasSeen = true;
    }
    return wasSeen || needsNoWitness.getAsBoolean();
  }
}
