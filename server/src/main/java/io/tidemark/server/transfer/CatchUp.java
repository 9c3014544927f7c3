package io.tidemark.server.transfer;

import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.FileDisk;
import java.nio.ByteBuffer;
import java.time.Duration;

/**
 * Has every member keep its log for a replica that has installed a checkpoint, until that one has
 * caught up, so that neither an election nor a restart costs it a second copy. A replica that makes
 * no progress stops asking, and its holds lapse.
 */
final class CatchUp {
  private static final String MARKER = "catching-up";
  private static final long UNKNOWN = Long.MAX_VALUE;

  /** A request may be lost, or overtaken by an earlier one, so each is repeated for a while. */
  private static final Duration REPEAT = Duration.ofMinutes(1);

  private final Disk disk;
  private final Neighbours neighbours;
  private boolean active;
  private long heldSeqno = -1;
  private long repeatUntilNanos = System.nanoTime();

  /** How far the others were a step ago. */
  private volatile long goalSeqno = UNKNOWN;

  CatchUp(Folders folders, Neighbours neighbours) {
    this.disk = new FileDisk(folders.root());
    this.neighbours = neighbours;
    active = disk.list().contains(MARKER);
  }

  /** Call it once a checkpoint is installed. */
  synchronized void begin() {
    disk.replace(MARKER, ByteBuffer.allocate(0));
    goalSeqno = UNKNOWN;
    active = true;
  }

  /** Call it once a copy is given up. The next steps ask that nothing be kept for that. */
  synchronized void release() {
    heldSeqno = TransferCall.Hold.NOTHING;
    repeatUntilNanos = System.nanoTime() + REPEAT.toNanos();
  }

  /** Call it every second or so. It waits for no peer. */
  synchronized void step(long ownSeqno) {
    if (active) {
      active = ownSeqno < goalSeqno;
      long wanted = active ? ownSeqno : TransferCall.Hold.NOTHING;
      if (wanted != heldSeqno) {
        heldSeqno = wanted;
        repeatUntilNanos = System.nanoTime() + REPEAT.toNanos();
      }
      if (active) {
        var _ = neighbours.furthest().thenAccept(seqno -> goalSeqno = seqno.orElse(UNKNOWN));
      } else {
        disk.delete(MARKER);
      }
    }
    if (repeatUntilNanos - System.nanoTime() > 0) {
      neighbours.hold(heldSeqno);
    }
  }
}
