package io.tidemark.log;

import io.tidemark.log.disk.Disk;
import java.nio.ByteBuffer;
import java.util.Optional;

/** The file that holds the term and the vote. */
final class VoteFile {
  static final String NAME = "vote";

  private static final Envelope FORMAT = new Envelope("TMVT", 1, 2, "vote file");

  private VoteFile() {}

  static void write(Disk disk, Vote vote) {
    byte[] fields = vote.encode();
    var body = ByteBuffer.allocate(fields.length + 1).put(fields);
    disk.replace(NAME, FORMAT.wrap(body.put((byte) (vote.intact() ? 1 : 0)).flip()));
  }

  /** Empty if the file is damaged. */
  static Optional<Vote> read(Disk disk) {
    try (Disk.File file = disk.open(NAME)) {
      return FORMAT.read(file).map(VoteFile::decode);
    }
  }

  /** Version 1 ends before the flag, and its disks count as intact. */
  private static Vote decode(ByteBuffer body) {
    return Vote.decode(body).withIntact(!body.hasRemaining() || body.get() != 0);
  }
}
