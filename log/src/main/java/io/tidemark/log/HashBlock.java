package io.tidemark.log;

import io.tidemark.log.disk.Disk;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * What is kept of some consecutive entries once they are trimmed: half of the running hash after
 * each. A hash depends on its entry's ID, so the IDs need not be kept.
 *
 * @param after the sequence number before the first of those entries
 * @param through the end of the last
 */
public record HashBlock(long after, long through, List<Integer> halves) {
  /** One sector, so that a crash tears no earlier block. */
  static final int BYTES = 512;

  static final int MAX_ENTRIES =
      (BYTES - FileEnvelope.OVERHEAD_BYTES - 2 * Long.BYTES) / Integer.BYTES;

  private static final FileEnvelope FORMAT = new FileEnvelope("TMHS", 1, "block of hashes");

  static HashBlock of(List<RecordHeader> run) {
    return new HashBlock(
        run.getFirst().firstSeqno() - 1,
        run.getLast().lastSeqno(),
        run.stream().map(header -> (int) header.hash()).toList());
  }

  /** Whether an entry ended with this hash. One in 35 million other hashes passes too. */
  public boolean has(long runningHash) {
    return halves.contains((int) runningHash);
  }

  byte[] encode() {
    var body = ByteBuffer.allocate(BYTES).putLong(after).putLong(through);
    halves.forEach(body::putInt);
    return ByteBuffer.allocate(BYTES).put(FORMAT.wrap(body.flip())).array();
  }

  /** One of a file's blocks, unless that is torn, damaged or unreadable. */
  static Optional<HashBlock> read(Disk.File file, long index) {
    return FORMAT
        .read(file, index * BYTES)
        .map(
            in ->
                new HashBlock(
                    in.getLong(),
                    in.getLong(),
                    IntStream.generate(in::getInt)
                        .limit(in.remaining() / Integer.BYTES)
                        .boxed()
                        .toList()));
  }
}
