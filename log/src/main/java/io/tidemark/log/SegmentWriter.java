package io.tidemark.log;

import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.DiskFullException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Makes changes durable one after another, with one sync for each run of appends. */
final class SegmentWriter implements LogWriter, AutoCloseable {
  /**
   * What is on disk after all changes through {@code ticket}.
   *
   * @param appendedBytes the payload bytes of all appends so far, truncated ones included
   */
  record Synced(long ticket, LogPosition end, Vote vote, long appendedBytes) {}

  /** A backlog is synced this much at a time, so that commits go on while it clears. */
  private static final int BUFFER_BYTES = 4 << 20;

  private final Disk disk;
  private final LogOptions options;
  private final RandomGenerator random;
  private final SegmentChain chain;
  private final Queue<String> spares;
  private final Trimmer trimmer;
  private final TrimmedHashes hashes;
  private final SpareFiller filler;
  private final NewestMark mark;
  private final SyncedMark syncedMark;
  private final ProvisionalCut cut;
  private final ByteBuffer buffer;

  private final Queue<Change> submitted = new ConcurrentLinkedQueue<>();
  private final Queue<Change> taken = new ArrayDeque<>();
  private volatile Synced synced;
  private volatile SpareFiller.Progress newest = SpareFiller.Progress.NONE;

  /** Null until the first change: a start never appends to a file that may end in torn records. */
  private @Nullable SegmentAppender appender;

  private long closeAtBytes;
  private long nextNumber;
  private @Nullable RuntimeException failure;

  SegmentWriter(
      Disk disk,
      LogOptions options,
      RandomGenerator random,
      LogScan recovered,
      TrimmedHashes hashes) {
    this.hashes = hashes;
    this.disk = disk;
    this.options = options;
    this.random = random;
    this.chain = recovered.chain;
    this.spares = new ConcurrentLinkedQueue<>(recovered.spares);
    this.trimmer = new Trimmer(disk, options, recovered, spares, hashes);
    this.filler = new SpareFiller(disk, options.segmentBytes(), spares);
    this.cut = recovered.cut;
    this.mark = recovered.mark;
    this.syncedMark = new SyncedMark(disk);
    this.nextNumber = recovered.highestNumber + 1;
    this.synced = new Synced(0, recovered.end(), recovered.vote, 0);
    this.buffer =
        ByteBuffer.allocate(Math.min(BUFFER_BYTES, options.segmentBytes() + RecordHeader.BYTES));
    trimmer.disposeOfRetired();
  }

  void submit(Change change) {
    submitted.add(change);
  }

  Synced synced() {
    return synced;
  }

  boolean isOutOfReach() {
    return trimmer.isOutOfReach();
  }

  @Override
  public Step step() {
    if (failure != null) {
      throw new UncheckedIOException(new IOException("the log failed earlier", failure));
    }
    for (Change change = submitted.poll(); change != null; change = submitted.poll()) {
      taken.add(change);
    }
    if (taken.isEmpty()) {
      return Step.IDLE;
    }
    long ticketBefore = synced.ticket();
    try {
      while (!taken.isEmpty()) {
        perform(taken.element());
        while (!taken.isEmpty() && taken.element().ticket() <= synced.ticket()) {
          taken.remove();
        }
      }
      return Step.SYNCED;
    } catch (DiskFullException e) {
      return synced.ticket() > ticketBefore ? Step.SYNCED : Step.DISK_FULL;
    } catch (RuntimeException e) {
      failure = e;
      throw e;
    }
  }

  private void perform(Change next) {
    Synced before = synced;
    switch (next) {
      case Change.Append _ -> appendRun(before);
      case Change.Cut(long ticket, LogPosition at, boolean reset) -> {
        if (reset && at.terms().breakTerm() != before.end().terms().breakTerm()) {
          // They may be of the side that was given up.
          hashes.clearBefore(() -> startSegment(at, reset));
        } else {
          startSegment(at, reset);
        }
        synced = new Synced(ticket, at, before.vote(), before.appendedBytes());
      }
      case Change.SaveVote first -> saveVotes(first, before);
    }
  }

  /** Each write takes two syncs, so of the votes at the head of the queue only the last is made. */
  private void saveVotes(Change.SaveVote first, Synced before) {
    Change.SaveVote last = first;
    for (Change change : taken) {
      if (!(change instanceof Change.SaveVote save)) {
        break;
      }
      last = save;
    }
    if (last.vote().intact()) {
      cut.end();
    }
    VoteFile.write(disk, last.vote());
    synced = new Synced(last.ticket(), before.end(), last.vote(), before.appendedBytes());
  }

  /** Writes the appends at the head of the queue, as far as segment and buffer have room. */
  private void appendRun(Synced before) {
    cut.end();
    SegmentAppender target =
        appender == null || appender.size() >= closeAtBytes || appender.isSpent()
            ? startSegment(before.end(), false)
            : appender;
    mark.moveTo(nextNumber - 1);
    List<Change.Append> run = new ArrayList<>();
    long size = target.size();
    long limit = Math.min(closeAtBytes, size + BUFFER_BYTES * 3 / 4);
    long appendedBytes = before.appendedBytes();
    for (Change change : taken) {
      if (!(change instanceof Change.Append append) || (size >= limit && !run.isEmpty())) {
        break;
      }
      run.add(append);
      size += RecordHeader.BYTES + append.entry().packed().length;
      appendedBytes += append.entry().payload().length;
      if (append.entry().kind() == LogEntry.Kind.MEMBERS) {
        break;
      }
    }
    target.append(run, syncedMark);
    newest = new SpareFiller.Progress(target.size(), target.syncs());
    chain.requireNewest(disk); // Only now, since a deleted file takes writes and syncs too.
    synced = new Synced(run.getLast().ticket(), run.getLast().end(), before.vote(), appendedBytes);
  }

  /** A segment gets its name only once its header is durable, so a bad header is always damage. */
  private SegmentAppender startSegment(LogPosition start, boolean reset) {
    chain.requireNewest(disk);
    var segment = new Segment(nextNumber, random.nextLong(), reset, start);
    syncedMark.prepareFor(segment);
    String spare = nextSpare();
    String draft = spare != null ? spare : Segment.fileName(nextNumber, Trimmer.SPARE_SUFFIX);
    try (Disk.File file = spare != null ? disk.open(draft) : disk.create(draft)) {
      file.write(0, segment.header());
      file.sync();
    }
    disk.rename(draft, segment.fileName());
    disk.syncFolder();
    newest = SpareFiller.Progress.NONE;
    closeAtBytes = options.lengthOfSegment(segment.salt);
    spares.remove(draft);
    nextNumber++;
    closeAppender();
    chain.add(segment);
    appender = new SegmentAppender(segment, disk.openUncached(segment.fileName()), buffer);
    return appender;
  }

  /** Somebody who needs room may have deleted one. */
  private @Nullable String nextSpare() {
    String spare = spares.peek();
    while (spare != null && !disk.list().contains(spare)) {
      spares.remove(spare);
      spare = spares.peek();
    }
    return spare;
  }

  @Override
  public void maintain(long flushed, long wantedAfter, long archived) {
    trimmer.trim(flushed, wantedAfter, archived);
  }

  @Override
  public boolean fillSpare() {
    return filler.fillPiece(newest);
  }

  @Override
  public void close() {
    filler.close();
    syncedMark.close();
    closeAppender();
  }

  private void closeAppender() {
    if (appender != null) {
      appender.close();
      appender = null;
    }
  }
}
