package io.tidemark.lab.load.traffic;

import io.tidemark.client.Write;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;

/** How banks name their requests. No ID comes from the seed, as a seed may be run twice. */
public enum RequestIdStyle {
  /** Half of the banks send random IDs, and the others ascending ones. */
  MIXED,
  /** The client's own IDs. */
  ASCENDING,
  /** Random UUIDs. */
  RANDOM,
  /** References such as a bank's own system makes, with no date in them. */
  TEXT;

  /** The write under an ID of the kind that this bank sends. */
  public Write name(int bank, Write write) {
    var random = ThreadLocalRandom.current();
    return switch (this) {
      // By the parity of the bits, each region and each size of bank has both kinds.
      case MIXED -> (Integer.bitCount(bank) % 2 == 0 ? RANDOM : ASCENDING).name(bank, write);
      case ASCENDING -> write;
      case RANDOM -> {
        long version4 = (random.nextLong() & ~0xF000L) | 0x4000L;
        long variant = (random.nextLong() >>> 2) | Long.MIN_VALUE;
        yield write.withRequestId(new UUID(version4, variant).toString());
      }
      case TEXT ->
          write.withRequestId(
              "PAY" + Long.toUnsignedString(random.nextLong()) + "X" + random.nextInt(1 << 20));
    };
  }
}
