package io.tidemark.log;

import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.DiskFullException;
import io.tidemark.log.disk.UnreadableException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far the newest segment has been synced. Without it, a segment that has lost its last records
 * would look like one whose last write was torn.
 *
 * <p>It is written after each sync, so it cannot be ahead. Two slots take turns, so that a torn
 * write leaves the other. A lone voter has no peer that would know of a loss, so its mark is
 * <em>exact</em>: it is synced before the entries count as durable, and must never be missing.
 * Elsewhere it is not synced, and the log works without it.
 */
final class SyncedMark implements AutoCloseable {
  static final String NAME = "synced";

  private static final int FIRST_PROTOCOL_WITH_MARKS = 9;
  private static final FileEnvelope FORMAT = new FileEnvelope("TMSY", 1, "mark of the log's end");
  private static final long SECOND_SLOT = 4096;

  private final Disk disk;
  private Disk.@Nullable File file;
  private long nextSlot;

  SyncedMark(Disk disk) {
    this.disk = disk;
  }

  /** Whether this very segment once held more than it does now. */
  static boolean isBeyond(Segment segment, Disk disk) {
    return soundSlots(disk).stream()
        .anyMatch(mark -> mark.getLong() == segment.salt && mark.getLong() > segment.end.seqno());
  }

  /** Whether the segment had an exact mark, and nothing is left of that. */
  static boolean isLost(Segment segment, Disk disk) {
    return isExactFor(segment) && soundSlots(disk).isEmpty();
  }

  /** A change of members ends a segment, and no release before 0.4.0 kept a mark. */
  private static boolean isExactFor(Segment segment) {
    return segment
        .start
        .members()
        .latest()
        .filter(list -> list.protocol() >= FIRST_PROTOCOL_WITH_MARKS && list.quorum() == 1)
        .isPresent();
  }

  private static List<ByteBuffer> soundSlots(Disk disk) {
    if (disk.lacks(NAME)) {
      return List.of();
    }
    try (Disk.File stored = disk.openToRead(NAME)) {
      return Stream.of(0L, SECOND_SLOT).flatMap(at -> FORMAT.read(stored, at).stream()).toList();
    } catch (UnreadableException _) {
      return List.of();
    }
  }

  /** Call it before a new segment gets its name. */
  void prepareFor(Segment next) {
    if (isExactFor(next)) {
      close();
      if (soundSlots(disk).size() < 2) {
        ByteBuffer slot =
            FORMAT.wrap(soundSlots(disk).stream().findAny().orElse(body(next, next.start.seqno())));
        var both = ByteBuffer.allocate((int) SECOND_SLOT + slot.remaining());
        disk.replace(NAME, both.put(slot.duplicate()).position((int) SECOND_SLOT).put(slot).flip());
      }
      opened().sync();
      disk.syncFolder();
    }
  }

  /** Call it once the segment is synced through {@code seqno}. */
  void moveTo(Segment segment, long seqno) {
    if (isExactFor(segment)) {
      if (disk.lacks(NAME)) {
        prepareFor(segment);
      }
      write(segment, seqno).sync();
      return;
    }
    try {
      var _ = write(segment, seqno);
    } catch (DiskFullException | UncheckedIOException _) {
      // The entries are durable all the same, and an earlier mark is still true.
    }
  }

  private Disk.File write(Segment segment, long seqno) {
    Disk.File target = opened();
    target.write(nextSlot, FORMAT.wrap(body(segment, seqno)));
    nextSlot = SECOND_SLOT - nextSlot;
    return target;
  }

  private static ByteBuffer body(Segment segment, long seqno) {
    return ByteBuffer.allocate(2 * Long.BYTES).putLong(segment.salt).putLong(seqno).flip();
  }

  private Disk.File opened() {
    if (file == null) {
      file = disk.lacks(NAME) ? disk.create(NAME) : disk.open(NAME);
    }
    return file;
  }

  @Override
  public void close() {
    if (file != null) {
      file.close();
      file = null;
    }
  }
}
