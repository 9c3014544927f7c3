package io.tidemark.log;

import static io.tidemark.log.StoredHead.getId;
import static io.tidemark.log.StoredHead.putId;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.TxId;
import io.tidemark.api.history.Head;
import io.tidemark.log.disk.Disk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/** The file that holds the term, the vote, the members' boots and the floors. */
final class VoteFile {
  static final String NAME = "vote";

  private static final FileEnvelope FORMAT = new FileEnvelope("TMVT", 1, 4, "vote file");

  private static final int MAX_FLOOR_BYTES = 4 + StoredHead.BYTES + 2 * Floor.MAX_TEXT_BYTES;
  private static final int MAX_BOOT_BYTES = 1 + 255 + Integer.BYTES + Long.BYTES;

  /** Ends the boots if floors or a loss follow. In version 2, only an ID may come after it. */
  private static final byte NO_NAME = 0;

  /** Stands in place of a loss's length, if a clean stop follows. A lost disk has none. */
  private static final short CLEAN_STOP = -1;

  private static final int INTACT = 1;

  /** Set beside {@link #INTACT} if a recovery's term follows. */
  private static final int RECOVERY = 2;

  private VoteFile() {}

  static void write(Disk disk, Vote vote) {
    byte[] fields = vote.encode();
    byte[] loss = vote.loss().getBytes(UTF_8);
    List<Floor> floors = vote.floors();
    CleanStop stop = vote.cleanStop();
    var body =
        ByteBuffer.allocate(
            fields.length
                + loss.length
                + 1
                + Long.BYTES
                + (vote.boots().size() + 1) * MAX_BOOT_BYTES
                + (stop == null ? 0 : (stop.keepers().size() + 1) * MAX_BOOT_BYTES)
                + floors.size() * MAX_FLOOR_BYTES);
    boolean recovers = vote.recoveryTerm() > 0;
    body.put(fields).put((byte) ((vote.intact() ? INTACT : 0) | (recovers ? RECOVERY : 0)));
    if (recovers) {
      body.putLong(vote.recoveryTerm());
    }
    new TreeMap<>(vote.boots())
        .forEach(
            (node, boot) -> putText(body, node.name()).putInt(node.generation()).putLong(boot));
    if (!floors.isEmpty() || loss.length > 0 || stop != null) {
      // Of the floors that have no head, the highest says all.
      TxId atLeast =
          floors.stream()
              .filter(floor -> floor.head() == null)
              .map(Floor::id)
              .max(TxId::compareTo)
              .orElse(TxId.ZERO);
      putId(body.put(NO_NAME), atLeast);
      if (stop == null) {
        body.putShort((short) loss.length).put(loss);
      } else {
        putCleanStop(body.putShort(CLEAN_STOP), stop);
      }
      floors.forEach(floor -> putIfItHasAHead(body, floor));
    }
    disk.replace(NAME, FORMAT.wrap(body.flip()));
  }

  private static void putCleanStop(ByteBuffer out, CleanStop stop) {
    putId(out.putLong(stop.boot()), stop.last()).put((byte) stop.keepers().size());
    stop.keepers().forEach(node -> putText(out, node.name()).putInt(node.generation()));
  }

  private static CleanStop getCleanStop(ByteBuffer in) {
    long boot = in.getLong();
    TxId last = getId(in);
    var keepers = new ArrayList<NodeId>();
    for (int left = in.get(); left > 0; left--) {
      keepers.add(new NodeId(getText(in), in.getInt()));
    }
    return new CleanStop(boot, last, keepers);
  }

  private static void putIfItHasAHead(ByteBuffer out, Floor floor) {
    Head head = floor.head();
    if (head != null) {
      StoredHead.put(out, head);
      putText(putText(out, floor.holder()), floor.serial()).put((byte) (floor.forked() ? 1 : 0));
    }
  }

  private static Floor getFloor(ByteBuffer in) {
    Head head = StoredHead.get(in);
    return new Floor(head.id(), head, getText(in), getText(in), in.get() != 0);
  }

  private static ByteBuffer putText(ByteBuffer out, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    return out.put((byte) bytes.length).put(bytes);
  }

  private static String getText(ByteBuffer in) {
    byte[] bytes = new byte[Byte.toUnsignedInt(in.get())];
    in.get(bytes);
    return new String(bytes, UTF_8);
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
    int flags = body.hasRemaining() ? body.get() : INTACT;
    boolean intact = (flags & INTACT) != 0;
    long recoveryTerm = (flags & RECOVERY) == 0 ? 0 : body.getLong();

    var boots = new TreeMap<NodeId, Long>();
    while (body.hasRemaining()) {
      String name = getText(body);
      if (name.isEmpty()) {
        break;
      }
      boots.put(new NodeId(name, body.getInt()), body.getLong());
    }
    var floors = new ArrayList<Floor>();
    if (body.hasRemaining()) {
      Optional.of(getId(body))
          .filter(id -> id.seqno() > 0)
          .map(Floor::atLeast)
          .ifPresent(floors::add);
    }
    int lossBytes = body.hasRemaining() ? body.getShort() : 0;
    CleanStop stop = lossBytes == CLEAN_STOP ? getCleanStop(body) : null;
    byte[] loss = new byte[Math.max(0, lossBytes)];
    body.get(loss);
    while (body.hasRemaining()) {
      floors.add(getFloor(body));
    }
    return (intact ? vote.withCleanStop(stop) : vote.distrusted(new String(loss, UTF_8)))
        .withBoots(boots)
        .withRecoveryTerm(recoveryTerm)
        .withFloors(floors);
  }
}
