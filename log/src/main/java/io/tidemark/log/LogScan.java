package io.tidemark.log;

import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.UnreadableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Works out what a log folder holds after any crash or damage. The result is always a log that this
 * node once had, or a prefix of one.
 *
 * <p>Only the segments that will be replayed are read in full, so the time does not depend on the
 * retention. Older ones are checked whenever they are read.
 */
final class LogScan {
  private static final Pattern NUMBERED = Pattern.compile("([0-9]{12,18})(\\.seg|\\.spare)");

  /** Bytes that are further apart do not share a sector, or a page of the cache. */
  private static final int FAR_BYTES = 64 << 10;

  /** A bad sector fails every time. A path that comes and goes hardly does so this often. */
  private static final int REPEATS = 8;

  final SegmentChain chain = new SegmentChain();
  final List<String> spares = new ArrayList<>();
  final List<String> damage = new ArrayList<>();
  final NewestMark mark;
  final ProvisionalCut cut;
  final HeadlessFiles headless;
  Vote vote = Vote.NONE;
  long highestNumber;

  /** The highest position that the records read say was committed. */
  long released;

  private final Disk disk;
  private final long neededAfter;
  private final boolean mayCut;

  /** The segments that were begun after a provisional cut. */
  private final List<String> sinceTheCut = new ArrayList<>();

  /** Ends a first look at damage, before anything is changed. */
  private static final class SuspectedDamage extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /**
   * A cut makes the disk count as lost, so damage must show twice, on a disk that works otherwise.
   *
   * @throws UncheckedIOException if the disk does not. The folder is then as it was
   */
  static LogScan of(Disk disk, long neededAfter) {
    LogScan recovery;
    try {
      recovery = new LogScan(disk, neededAfter, false);
    } catch (SuspectedDamage _) {
      recovery = new LogScan(disk, neededAfter, true);
    }
    recovery.takeBackEarlierCut();
    return recovery;
  }

  /** Whether every record is sound. It changes nothing. */
  static boolean isSound(Disk disk) {
    try {
      return new LogScan(disk, 0, false).damage.isEmpty();
    } catch (SuspectedDamage _) {
      return false;
    }
  }

  private LogScan(Disk disk, long neededAfter, boolean mayCut) {
    this.disk = disk;
    this.mayCut = mayCut;
    this.neededAfter = neededAfter;
    // A killed process leaves unsynced changes visible. Nothing counts until it is durable.
    disk.syncFolder();
    List<String> names = disk.list();
    if (names.contains(VoteFile.NAME)) {
      readVote();
    }
    mark = new NewestMark(disk, names);
    cut = new ProvisionalCut(disk, names);
    if (vote.intact() || cut.isOlderThan(mark.number())) {
      cut.end(); // A release that knows no such cuts has gone on from it.
    }
    headless = new HeadlessFiles(disk);
    highestNumber = mark.number();
    readHeaders(names);
    List<Segment> segments = chain.segments();
    for (Segment segment : segments) {
      boolean newest = segment.equals(segments.getLast());
      if ((newest || segment.end.seqno() > neededAfter) && !scan(segment, newest)) {
        chain.dropAfter(segment);
        break;
      }
    }
    long lastTerm = end().id().term();
    if (vote.term() < lastTerm && !damage.isEmpty()) {
      vote = new Vote(lastTerm, null);
    }
  }

  LogPosition end() {
    return chain.segments().isEmpty() ? LogPosition.ORIGIN : chain.segments().getLast().end;
  }

  private void readVote() {
    try {
      VoteFile.read(disk)
          .ifPresentOrElse(stored -> vote = stored, () -> noteLoss("the vote file is damaged"));
    } catch (UnreadableException _) {
      requireLasting(VoteFile::read);
      noteLoss("the vote file cannot be read");
      // If it could be read again, it would vouch for a log that this start may cut or distrust.
      VoteFile.write(disk, vote);
    }
  }

  /** If the damage is still there, this start cuts the log anew. The vote does not go back. */
  private void takeBackEarlierCut() {
    if (cut.isPending()) {
      sinceTheCut.forEach(disk::delete);
      disk.syncFolder();
      if (damage.isEmpty()) {
        cut.end();
      }
    }
  }

  private void noteLoss(String what, @Nullable FailedRead cause) {
    if (cause == null) {
      noteLoss(what);
      return;
    }
    requireLasting(cause);
    noteLoss(what + " (the disk cannot read it, which may pass)");
    cut.begin(highestNumber, cause);
  }

  private void requireLasting(FailedRead read) {
    for (int i = 0; mayCut && i < REPEATS; i++) {
      if (read.succeedsOn(disk)) {
        throw new UncheckedIOException(new IOException("reads of " + disk + " fail now and then"));
      }
    }
  }

  /** Call it before cutting the damage away, after which no later start could tell. */
  private void noteLoss(String what) {
    requireWorkingDisk(disk);
    if (!mayCut) {
      throw new SuspectedDamage();
    }
    damage.add(what);
    if (vote.intact()) {
      vote = vote.distrusted(what);
      VoteFile.write(disk, vote);
    }
  }

  /**
   * Damage is in one file. If ends of several segments fail, or no end can be read, the disk is out
   * of reach.
   */
  static void requireWorkingDisk(Disk disk) {
    var failures = new TreeMap<String, UnreadableException>();
    boolean answers = false;
    for (String name : disk.list().stream().filter(n -> n.endsWith(Segment.SUFFIX)).toList()) {
      try (Disk.File file = disk.openUncached(name)) {
        for (long offset : file.size() > FAR_BYTES ? List.of(0L, file.size() - 1) : List.of(0L)) {
          try {
            file.read(offset, ByteBuffer.allocate(1));
            answers = true;
          } catch (UnreadableException e) {
            failures.put(name, e);
          }
        }
      } catch (UnreadableException e) {
        failures.put(name, e);
        // No part of a file without its inode can answer, so another file must.
        answers |= FailedRead.at(VoteFile.NAME, 0, 1).succeedsOn(disk);
      }
    }
    if (failures.size() > 1 || (!answers && !failures.isEmpty())) {
      throw new UnreadableException(
          String.join(", ", failures.keySet()) + " in " + disk, failures.firstEntry().getValue());
    }
  }

  private void readHeaders(List<String> names) {
    Map<Long, @Nullable FailedRead> bad = new LinkedHashMap<>();
    long newestPresent = 0;
    for (String name : names) {
      Matcher numbered = NUMBERED.matcher(name);
      if (!numbered.matches()) {
        continue;
      }
      long number = Long.parseLong(numbered.group(1));
      highestNumber = Math.max(highestNumber, number);
      if (!name.endsWith(Segment.SUFFIX)) {
        spares.add(name);
      } else if (cut.isOlderThan(number)) {
        sinceTheCut.add(name);
      } else {
        newestPresent = Math.max(newestPresent, number);
        try {
          Segment.open(disk, number).ifPresentOrElse(chain::add, () -> bad.put(number, null));
        } catch (UnreadableException _) {
          bad.put(number, again -> Segment.open(again, number));
        }
      }
    }
    // Only now, so that a folder with a segment of an unknown version is left as it was.
    if (newestPresent < mark.number()) {
      noteLoss(
          "log segment %s is missing".formatted(Segment.fileName(mark.number(), Segment.SUFFIX)));
    }
    bad.forEach(this::passOver);
  }

  /** A segment whose header is damaged is no loss if the engine holds all that it can have had. */
  private void passOver(long number, @Nullable FailedRead cause) {
    String name = Segment.fileName(number, Segment.SUFFIX);
    Segment next =
        chain.segments().stream().filter(s -> s.number > number).findFirst().orElse(null);
    if (next == null || next.start.seqno() == 0 || next.start.seqno() > neededAfter) {
      noteLoss("log segment %s has a damaged header".formatted(name), cause);
      if (cause != null) {
        cut.keep(name);
        return;
      }
    } else if (cause != null || !next.equals(chain.segments().getFirst())) {
      // The file stays, so that later starts know of the hole too, or can read it.
      chain.noteDamageThrough(next.start.id());
      if (cause != null) {
        requireWorkingDisk(disk);
        headless.add(number, cause);
      }
      return;
    } else if (!mayCut) {
      throw new SuspectedDamage();
    }
    disk.delete(name);
    disk.syncFolder();
  }

  /** Finds where a segment's intact records end, and says whether the next segment starts there. */
  private boolean scan(Segment segment, boolean newest) {
    LogPosition expected = segment.end;
    LogPosition position = segment.start;
    try (var cursor = new SegmentCursor(disk, segment, position.seqno())) {
      while (newest || position.seqno() < expected.seqno()) {
        RecordHeader header = cursor.header();
        LogEntry entry = header == null ? null : cursor.entry(header);
        if (header != null && entry != null) {
          position = position.after(entry);
          released = Math.max(released, header.released());
          cursor.advance(header);
        } else {
          FailedRead cause = cursor.failedReadHere();
          RecordHeader skipped = skipFlushed(cursor, position);
          if (skipped == null) {
            break;
          }
          position = position.at(skipped.lastSeqno(), skipped.hash());
          segment.noteBadRecord(cause);
          if (cause == null) {
            chain.noteDamageThrough(position.id());
          }
        }
      }
      segment.end = position;
      if (newest) {
        try (Disk.File file = disk.open(segment.fileName())) {
          file.sync();
        }
      }
      FailedRead cause = cursor.failedReadHere();
      boolean intact =
          newest
              ? cause == null && !cursor.wasSyncedHere() && !SyncedMark.isBeyond(segment, disk)
              : position.equals(expected);
      if (!intact) {
        noteLoss(cursor.describeDamage(), cause);
      } else if (newest && SyncedMark.isLost(segment, disk)) {
        noteLoss(
            "the file '%s', which says where the log ends, is missing or damaged"
                .formatted(SyncedMark.NAME));
      }
      return intact;
    }
  }

  /**
   * Passes over damage to records that the engine no longer needs, to the end of the next one whose
   * header is intact. That is sound unless a term began or the members changed in between. The
   * header shows the first, and a {@code MEMBERS} entry is always the last of its segment.
   */
  private @Nullable RecordHeader skipFlushed(SegmentCursor cursor, LogPosition position) {
    return position.seqno() >= neededAfter
        ? null
        : cursor.skipDamage(
            next ->
                next.lastSeqno() <= neededAfter
                    && next.term() == position.id().term()
                    && next.kind() != LogEntry.Kind.MEMBERS);
  }
}
