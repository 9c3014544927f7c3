package io.tidemark.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.TxId;
import io.tidemark.log.disk.Disk;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.TreeMap;

/** The file that holds the term, the vote and the members' boots. */
final class VoteFile {
  static final String NAME = "vote";

  private static final Envelope FORMAT = new Envelope("TMVT", 1, 2, "vote file");
  private static final int MAX_BOOT_BYTES = 1 + 255 + Integer.BYTES + Long.BYTES;

  /** Ends the boots if a missed commit and a loss follow. Release 0.2.0 ignores the loss. */
  private static final byte NO_NAME = 0;

  private VoteFile() {}

  static void write(Disk disk, Vote vote) {
    byte[] fields = vote.encode();
    byte[] loss = vote.loss().getBytes(UTF_8);
    var body =
        ByteBuffer.allocate(
            fields.length + loss.length + 1 + (vote.boots().size() + 1) * MAX_BOOT_BYTES);
    body.put(fields).put((byte) (vote.intact() ? 1 : 0));
    new TreeMap<>(vote.boots())
        .forEach(
            (node, boot) -> {
              byte[] name = node.name().getBytes(UTF_8);
              body.put((byte) name.length).put(name).putInt(node.generation()).putLong(boot);
            });
    if (!vote.missed().equals(TxId.ZERO) || loss.length > 0) {
      body.put(NO_NAME).putLong(vote.missed().term()).putLong(vote.missed().seqno());
      body.putShort((short) loss.length).put(loss);
    }
    disk.replace(NAME, FORMAT.wrap(body.flip()));
  }

  /**
   * Empty if the file is damaged.
   *
   * @throws io.tidemark.log.disk.UnreadableException if the disk refuses
   */
  static Optional<Vote> read(Disk disk) {
    try (Disk.File file = disk.open(NAME)) {
      return FORMAT.readWhole(file).map(VoteFile::decode);
    }
  }

  /** Version 1 ends before the flag, and its disks count as intact. */
  private static Vote decode(ByteBuffer body) {
    Vote vote = Vote.decode(body);
    boolean intact = !body.hasRemaining() || body.get() != 0;
    byte[] loss = new byte[0];
    var boots = new TreeMap<NodeId, Long>();
    while (body.hasRemaining()) {
      byte[] name = new byte[Byte.toUnsignedInt(body.get())];
      if (name.length == NO_NAME) {
        vote = vote.withMissed(new TxId(body.getLong(), body.getLong()));
        loss = new byte[body.hasRemaining() ? body.getShort() : 0];
        body.get(loss);
        break;
      }
      body.get(name);
      boots.put(new NodeId(new String(name, UTF_8), body.getInt()), body.getLong());
    }
    return (intact ? vote : vote.distrusted(new String(loss, UTF_8))).withBoots(boots);
  }
}
