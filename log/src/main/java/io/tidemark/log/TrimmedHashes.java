package io.tidemark.log;

import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.DiskFullException;
import java.io.ByteArrayOutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The running hashes of the entries that this log has trimmed. Machines that are resumed with their
 * memory go on in their old term, and only these then tell a head of the lost side from a true one.
 *
 * <p>Each file is a row of {@link HashBlock}s in the log's order, and is named for where the first
 * begins. A block is true by itself, so one that is missing or damaged only leaves a gap. Any
 * thread may read.
 */
final class TrimmedHashes {
  static final int FILE_BYTES = 16 << 20;

  /** The oldest files go while they take more than one part in so many of the free disk. */
  private static final int DISK_SHARE = 16;

  private static final Logger LOG = LoggerFactory.getLogger(TrimmedHashes.class);
  private static final Predicate<String> IS_NAME =
      Pattern.compile("hashes-[0-9]{19}").asMatchPredicate();

  private final Disk disk;
  private final int fileBytes;

  TrimmedHashes(Disk disk, int fileBytes) {
    this.disk = disk;
    this.fileBytes = fileBytes;
  }

  /** Call it before a committed segment is trimmed, which a full or bad disk must not prevent. */
  synchronized void keep(Segment segment) {
    try {
      byte[] blocks = blocksOf(segment);
      if (blocks.length > 0 && !segment.retired) {
        append(segment.start.seqno(), blocks);
      }
    } catch (DiskFullException | UncheckedIOException e) {
      LOG.warn("The hashes of log segment {} are not kept: {}", segment.fileName(), e.getMessage());
    }
  }

  /** They reach as far as the records' headers are sound. */
  private byte[] blocksOf(Segment segment) {
    LogPosition end = segment.end;
    var blocks = new ByteArrayOutputStream();
    var run = new ArrayList<RecordHeader>();
    try (var cursor = new SegmentCursor(disk, segment, segment.start.seqno())) {
      RecordHeader next = cursor.headerWithin(end);
      while (next != null) {
        run.add(next);
        cursor.advance(next);
        next = cursor.headerWithin(end);
        if (next == null || run.size() == HashBlock.MAX_ENTRIES) {
          blocks.writeBytes(HashBlock.of(run).encode());
          run.clear();
        }
      }
    }
    return blocks.toByteArray();
  }

  private void append(long after, byte[] blocks) {
    List<String> names = names();
    if (!names.isEmpty()) {
      try (Disk.File newest = disk.open(names.getLast())) {
        if (newest.size() < fileBytes) {
          newest.write(newest.size() - newest.size() % HashBlock.BYTES, ByteBuffer.wrap(blocks));
          newest.sync();
          return;
        }
      }
    }
    try (Disk.File next = disk.create(nameAfter(after))) {
      next.write(0, ByteBuffer.wrap(blocks));
      next.sync();
    }
    disk.syncFolder();
  }

  /** Deletes the oldest files for which the disk has no room to spare, but never the newest. */
  synchronized void shrinkToFit() {
    long affordable = Math.max(1, disk.freeBytes() / DISK_SHARE / fileBytes);
    names().reversed().stream().skip(affordable).forEach(disk::delete);
  }

  /**
   * Deletes all, and keeps no more until the reset has retired the segments that they came from.
   */
  synchronized void clearBefore(Runnable reset) {
    names().forEach(disk::delete);
    disk.syncFolder();
    reset.run();
  }

  /** The block with the entry that held this sequence number, if that is kept. */
  Optional<HashBlock> around(long seqno) {
    String tooLate = nameAfter(seqno);
    return names().reversed().stream()
        .filter(name -> name.compareTo(tooLate) < 0)
        .findFirst()
        .flatMap(name -> search(name, seqno));
  }

  /** After a crash a segment's blocks may be there twice, and this finds one or the other. */
  private Optional<HashBlock> search(String name, long seqno) {
    try (Disk.File file = disk.openToRead(name)) {
      long low = 0;
      long high = file.size() / HashBlock.BYTES;
      while (low < high) {
        long middle = (low + high) / 2;
        long next = middle;
        Optional<HashBlock> block = Optional.empty();
        while (block.isEmpty() && next < high) {
          block = HashBlock.read(file, next++);
        }
        if (block.isEmpty() || seqno <= block.get().after()) {
          high = middle;
        } else if (seqno > block.get().through()) {
          low = next;
        } else {
          return block;
        }
      }
      return Optional.empty();
    }
  }

  private List<String> names() {
    return disk.list().stream().filter(IS_NAME).toList();
  }

  private static String nameAfter(long seqno) {
    return String.format(Locale.ROOT, "hashes-%019d", seqno);
  }
}
