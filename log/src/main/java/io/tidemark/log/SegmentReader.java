package io.tidemark.log;

import io.tidemark.api.TxId;
import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.UnreadableException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Reads segments without a lock. Each call stays within one segment and opens the file for itself,
 * so interrupting a reader cannot close the writer's file.
 */
final class SegmentReader implements LogReader {
  private final Disk disk;
  private final SegmentChain chain;
  private final TrimmedHashes hashes;

  SegmentReader(Disk disk, SegmentChain chain, TrimmedHashes hashes) {
    this.hashes = hashes;
    this.disk = disk;
    this.chain = chain;
  }

  @Override
  public TxId base() {
    return chain.base();
  }

  @Override
  public List<LogEntry> read(long seqno, int maxBytes) {
    return inSegmentOf(seqno, List.of(), segment -> readFrom(segment, seqno, maxBytes));
  }

  @Override
  public LogPosition positionAt(long seqno) {
    LogPosition found = inSegmentOf(seqno, LogPosition.ORIGIN, segment -> seek(segment, seqno));
    if (found.seqno() != seqno) {
      throw new IllegalArgumentException("no durable entry ends at " + seqno);
    }
    return found;
  }

  @Override
  public Optional<HashBlock> trimmedAround(long seqno) {
    return hashes.around(seqno);
  }

  private <T> T inSegmentOf(long seqno, T ifEmpty, Function<Segment, T> read) {
    while (true) {
      List<Segment> segments = chain.segments();
      if (segments.isEmpty()) {
        return ifEmpty;
      }
      Segment segment =
          segments.reversed().stream()
              .filter(candidate -> candidate.start.seqno() <= seqno)
              .findFirst()
              .orElseThrow(() -> new TrimmedException(seqno, segments.getFirst().start.id()));
      try {
        return read.apply(segment);
      } catch (DamagedLogException | UncheckedIOException e) {
        if (segment.retired) {
          continue;
        }
        if (!Disk.isMissingFile(e) && !(e instanceof UnreadableException)) {
          throw e;
        }
        // It may come back, as a volume does.
        segment.noteBadRecord(FailedRead.at(segment.fileName(), 0, 1));
        throw Disk.isMissingFile(e)
            ? segment.missing()
            : new DamagedLogException(
                "log segment %s cannot be opened".formatted(segment.fileName()));
      }
    }
  }

  private List<LogEntry> readFrom(Segment segment, long seqno, int maxBytes) {
    LogPosition end = segment.end;
    if (seqno >= end.seqno()) {
      return List.of();
    }
    List<LogEntry> entries = new ArrayList<>();
    long bytes = 0;
    try (var cursor = new SegmentCursor(disk, segment, seqno)) {
      while (cursor.seqno() < end.seqno()) {
        RecordHeader header = nextHeader(segment, cursor, end);
        if (header.lastSeqno() > seqno) {
          LogEntry entry = cursor.entry(header);
          if (entry == null) {
            throw damage(segment, cursor);
          }
          bytes += RecordHeader.BYTES + entry.payload().length;
          if (bytes > maxBytes && !entries.isEmpty()) {
            break;
          }
          entries.add(entry);
        }
        cursor.advance(header);
      }
    }
    return entries;
  }

  /** The position at {@code seqno} if an entry ends there, and some other position if not. */
  private LogPosition seek(Segment segment, long seqno) {
    LogPosition end = segment.end;
    if (seqno == segment.start.seqno() || seqno >= end.seqno()) {
      return seqno >= end.seqno() ? end : segment.start;
    }
    try (var cursor = new SegmentCursor(disk, segment, seqno - 1)) {
      while (true) {
        RecordHeader header = nextHeader(segment, cursor, end);
        if (header.lastSeqno() >= seqno) {
          return end.at(header.lastSeqno(), header.hash());
        }
        cursor.advance(header);
      }
    }
  }

  private RecordHeader nextHeader(Segment segment, SegmentCursor cursor, LogPosition end) {
    RecordHeader header = cursor.headerWithin(end);
    if (header == null) {
      throw damage(segment, cursor);
    }
    return header;
  }

  /** A bad checksum may be the fault of the read, so the trimmer repeats that too. */
  private DamagedLogException damage(Segment segment, SegmentCursor cursor) {
    if (!segment.retired) {
      long seqno = cursor.seqno();
      FailedRead refused = cursor.failedReadHere();
      segment.noteBadRecord(refused != null ? refused : _ -> readFrom(segment, seqno, 0));
    }
    return new DamagedLogException(cursor.describeDamage());
  }
}
