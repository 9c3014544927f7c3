package io.tidemark.log;

import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.UnreadableException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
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
final class Recovery {
  private static final Pattern NUMBERED = Pattern.compile("([0-9]{12,18})(\\.seg|\\.spare)");

  /** Bytes that are further apart do not share a sector, or a page of the cache. */
  private static final int FAR_BYTES = 64 << 10;

  final SegmentChain chain = new SegmentChain();
  final List<String> spares = new ArrayList<>();
  final List<String> damage = new ArrayList<>();
  final NewestMark mark;
  Vote vote = Vote.NONE;
  long highestNumber;

  /** The highest position that the records read say was committed. */
  long released;

  private final Disk disk;
  private final long neededAfter;
  private final boolean mayCut;

  /** Ends a first look at damage, before anything is changed. */
  private static final class SuspectedDamage extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /**
   * Cutting the log cannot be undone, so damage must show twice, on a disk that works otherwise.
   *
   * @throws UnreadableException if the disk does not. The folder is then as it was
   */
  static Recovery of(Disk disk, long neededAfter) {
    try {
      return new Recovery(disk, neededAfter, false);
    } catch (SuspectedDamage _) {
      return new Recovery(disk, neededAfter, true);
    }
  }

  /** Whether every record is sound. It changes nothing. */
  static boolean isSound(Disk disk) {
    try {
      return new Recovery(disk, 0, false).damage.isEmpty();
    } catch (SuspectedDamage _) {
      return false;
    }
  }

  private Recovery(Disk disk, long neededAfter, boolean mayCut) {
    this.disk = disk;
    this.mayCut = mayCut;
    this.neededAfter = neededAfter;
    // A killed process leaves unsynced changes visible. Nothing counts until it is durable.
    disk.syncFolder();
    List<String> names = disk.list();
    if (names.contains(VoteFile.NAME)) {
      VoteFile.read(disk)
          .ifPresentOrElse(stored -> vote = stored, () -> noteLoss("the vote file is damaged"));
    }
    mark = new NewestMark(disk, names);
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

  /** Call it before cutting the damage away, after which no later start could tell. */
  private void noteLoss(String what) {
    requireWorkingDisk();
    if (!mayCut) {
      throw new SuspectedDamage();
    }
    damage.add(what);
    if (vote.intact()) {
      vote = vote.withIntact(false);
      VoteFile.write(disk, vote);
    }
  }

  /**
   * A bad sector is in one place. If several ends of segments fail, or the only one, the disk is
   * out of reach.
   */
  private void requireWorkingDisk() {
    var failures = new ArrayList<UnreadableException>();
    int tries = 0;
    for (String name : disk.list().stream().filter(n -> n.endsWith(Segment.SUFFIX)).toList()) {
      try (Disk.File file = disk.openToRead(name)) {
        for (long offset : file.size() > FAR_BYTES ? List.of(0L, file.size() - 1) : List.of(0L)) {
          tries++;
          try {
            file.read(offset, ByteBuffer.allocate(1));
          } catch (UnreadableException e) {
            failures.add(e);
          }
        }
      }
    }
    if (failures.size() > 1 || (tries == 1 && !failures.isEmpty())) {
      throw failures.getFirst();
    }
  }

  private void readHeaders(List<String> names) {
    List<Long> unreadable = new ArrayList<>();
    long newestPresent = 0;
    for (String name : names) {
      Matcher numbered = NUMBERED.matcher(name);
      if (!numbered.matches()) {
        continue;
      }
      long number = Long.parseLong(numbered.group(1));
      highestNumber = Math.max(highestNumber, number);
      if (name.endsWith(Segment.SUFFIX)) {
        newestPresent = Math.max(newestPresent, number);
        Segment.open(disk, number).ifPresentOrElse(chain::add, () -> unreadable.add(number));
      } else {
        spares.add(name);
      }
    }
    // Only now, so that a folder with a segment of an unknown version is left as it was.
    if (newestPresent < mark.number()) {
      noteLoss(
          "log segment %s is missing".formatted(Segment.fileName(mark.number(), Segment.SUFFIX)));
    }
    unreadable.forEach(this::passOver);
  }

  /** A segment whose header is damaged is no loss if the engine holds all that it can have had. */
  private void passOver(long number) {
    String name = Segment.fileName(number, Segment.SUFFIX);
    Segment next =
        chain.segments().stream().filter(s -> s.number > number).findFirst().orElse(null);
    if (next == null || next.start.seqno() == 0 || next.start.seqno() > neededAfter) {
      noteLoss("log segment %s has a damaged header".formatted(name));
    } else if (!next.equals(chain.segments().getFirst())) {
      // The file stays, so that later starts know of the hole too.
      chain.noteDamageThrough(next.start.id());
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
        Entry entry = header == null ? null : cursor.entry(header);
        if (header != null && entry != null) {
          position = position.after(entry);
          released = Math.max(released, header.released());
          cursor.advance(header);
        } else {
          RecordHeader skipped = skipFlushed(cursor, position);
          if (skipped == null) {
            break;
          }
          position = position.at(skipped.lastSeqno(), skipped.hash());
          chain.noteDamageThrough(position.id());
        }
      }
      segment.end = position;
      if (newest) {
        try (Disk.File file = disk.open(segment.fileName())) {
          file.sync();
        }
      }
      boolean intact =
          newest
              ? !cursor.isUnreadableHere() && !cursor.wasSyncedHere()
              : position.equals(expected);
      if (!intact) {
        noteLoss(cursor.describeDamage());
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
                    && next.kind() != Entry.Kind.MEMBERS);
  }
}
