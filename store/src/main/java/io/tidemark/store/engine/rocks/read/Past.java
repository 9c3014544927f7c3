package io.tidemark.store.engine.rocks.read;

import io.tidemark.api.TxId;
import io.tidemark.store.data.KeyHash;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Revision;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.rocks.buffer.BufferedRow;
import io.tidemark.store.engine.rocks.buffer.Layer;
import io.tidemark.store.engine.rocks.undo.UndoBlock;
import io.tidemark.store.engine.rocks.undo.UndoRun;
import io.tidemark.store.engine.rocks.values.ValuePlace;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads one earlier version, by correcting a read state with the undo runs after that version. A
 * row that is no newer than the version is right as it is. Any other row, and any row deleted
 * since, has its value in an undo record, or did not exist yet. Only a run with stale blocks has
 * such a record twice.
 */
final class Past {
  private final ReadState state;
  private final long seqno;
  private final boolean prunes;

  Past(ReadState state, long seqno) {
    this.state = state;
    this.seqno = seqno;
    this.prunes = state.takes(Shortcut.UNDO_PRUNING);
  }

  @Nullable Versioned get(byte[] key) {
    Versioned current = state.get(key);
    if (current != null && current.seqno() <= seqno) {
      return current;
    }
    YoungSearch young = new YoungSearch(key);
    state.readYoungHistory(seqno, young);
    return young.isDecided ? young.value : getFlushed(key, current, young.earliest);
  }

  /** Searches the runs that are in files, for a key that was written at {@code writtenAt}. */
  private @Nullable Versioned getFlushed(byte[] key, @Nullable Versioned current, long writtenAt) {
    long newest = current == null ? 0 : current.seqno();
    Deque<UndoRun> runs = new ArrayDeque<>(runsToUndo(UndoRun.spaceBit(key), newest));
    runs.removeIf(UndoRun::young);
    if (prunes) {
      dropAfter(runs, writtenAt);
    }
    // A busy key is found in the first runs. A quiet one is found by going back from write to
    // write.
    for (boolean back = true; !runs.isEmpty(); back = !back) {
      long earliest = Long.MAX_VALUE;
      UndoRun run = back ? runs.removeLast() : runs.removeFirst();
      int lowest = back ? 0 : lowestBand(run);
      // A key's earlier records are in higher bands, so none helps after one that starts too late.
      for (int band = UndoRun.BANDS - 1;
          band >= lowest && (earliest <= seqno || earliest == Long.MAX_VALUE);
          band--) {
        for (UndoBlock block : blocksOf(run, band, key, seqno)) {
          while (block.nextOf(key)) {
            Versioned value = block.valueAt(seqno);
            if (value != null && !isDangling(run, value)) {
              return state.whole(key, value);
            }
            earliest = Math.min(earliest, block.firstSeqno());
          }
        }
      }
      if (back && prunes) {
        dropAfter(runs, earliest);
      }
    }
    return null;
  }

  ScanSlice read(ScanRange range, int mostRows) {
    ScanSlice slice = ScanSlice.read(state, range, mostRows, seqno);
    long spaces = spacesOf(slice.covers().from(), slice.covers().to());
    List<UndoRun> runs = new ArrayList<>(runsToUndo(spaces, slice.newestLeftOut()));
    if (runs.removeIf(UndoRun::young)) {
      state.readYoungHistory(seqno, top -> collectYoung(top, slice));
    }
    // If keys were deleted in descending order, each run would displace all that the slice holds.
    // In a random order, only a logarithmic number of them do.
    Collections.shuffle(runs, new Random(seqno));
    for (UndoRun run : runs) {
      for (int band = lowestBand(run); band < UndoRun.BANDS; band++) {
        if (run.changes(spaces, band)) {
          collect(run, band, slice);
        }
      }
    }
    slice.sort();
    return slice;
  }

  /**
   * The key's revisions up to this version, newest first, from the runs after the oldest version.
   */
  List<Revision> revisions(byte[] key, int limit, TxId oldest) {
    NewestRevisions found = new NewestRevisions(seqno, limit);
    Versioned value = get(key);
    if (value != null) {
      found.add(new Revision(value.version(), value.bytes()));
    }
    state.readYoungHistory(oldest.seqno(), top -> collectYoungRevisions(top, key, found));
    List<UndoRun> runs =
        state.runs().stream()
            .filter(run -> !run.young() && run.last().seqno() > oldest.seqno())
            .toList();
    for (int i = runs.size() - 1;
        i >= 0 && !found.isCompleteFrom(runs.get(i).last().seqno());
        i--) {
      boolean beginsInTime = i == 0 || runs.get(i - 1).last().seqno() < seqno;
      for (int band = 0; beginsInTime && band < UndoRun.BANDS; band++) {
        collectRevisions(runs.get(i), band, key, found);
      }
    }
    return found.newestFirst();
  }

  private void collectYoungRevisions(Layer top, byte[] key, NewestRevisions found) {
    BufferedRow row = top.find(key, KeyHash.of(key));
    if (row == null) {
      return;
    }
    for (boolean more = row.goBackTo(seqno); more && !found.isCompleteFrom(row.seqno()); ) {
      Versioned value = row.isDelete() ? null : state.wholeOf(row);
      Revision revision =
          value == null
              ? new Revision(new TxId(row.term(), row.seqno()), null)
              : new Revision(value.version(), value.bytes());
      more = row.toOlder();
      // A delete with no state before it found nothing to delete.
      if (more || value != null) {
        found.add(revision);
      }
    }
  }

  /** Goes back through a key's blocks in one band, until no older revision could be kept. */
  private void collectRevisions(UndoRun run, int band, byte[] key, NewestRevisions found) {
    long upTo = seqno;
    while (!found.isCompleteFrom(upTo)) {
      long earliest = Long.MAX_VALUE;
      for (UndoBlock block : blocksOf(run, band, key, upTo)) {
        while (block.nextOf(key)) {
          block.forEachRevision(
              value -> isDangling(run, value) ? null : state.whole(key, value), found::add);
          earliest = Math.min(earliest, block.firstSeqno());
        }
      }
      if (earliest > upTo) {
        return;
      }
      upTo = earliest - 1;
    }
  }

  /** The blocks of a band that can hold a key's state at a sequence number. It is usually one. */
  private List<UndoBlock> blocksOf(UndoRun run, int band, byte[] key, long atSeqno) {
    List<UndoBlock> blocks = new ArrayList<>(1);
    if (run.changes(UndoRun.spaceBit(key), band)) {
      run.scan(
          state,
          band,
          key,
          atSeqno,
          (_, bytes) -> {
            state.work().undoBytes.add(bytes.length);
            blocks.add(new UndoBlock().open(bytes));
            return false;
          });
    }
    return blocks;
  }

  /** Whether a stale block points into a file that is gone. Another block then has the value. */
  private boolean isDangling(UndoRun run, Versioned found) {
    ValuePlace place = run.hasStaleBlocks() ? ValuePlace.of(found) : null;
    return place != null && !state.holdsFileOf(place);
  }

  private int lowestBand(UndoRun run) {
    return prunes ? run.lowestBand(seqno) : 0;
  }

  /** Drops the runs after the first one that reaches a sequence number. */
  private static void dropAfter(Deque<UndoRun> runs, long reached) {
    UndoRun needed = null;
    while (!runs.isEmpty() && runs.getLast().last().seqno() >= reached) {
      needed = runs.removeLast();
    }
    if (needed != null) {
      runs.addLast(needed);
    }
  }

  /**
   * The runs that can matter: those up to the newest write among the rows that exist now, and, for
   * rows that do not, those up to the last delete.
   */
  private List<UndoRun> runsToUndo(long spaces, long newestSeqno) {
    List<UndoRun> needed = new ArrayList<>();
    boolean deletesLater = false;
    List<UndoRun> runs = state.runs();
    for (int i = runs.size() - 1; i >= 0 && runs.get(i).last().seqno() > seqno; i--) {
      UndoRun run = runs.get(i);
      deletesLater |= (run.deletedSpaces() & spaces) != 0;
      long begin = i == 0 ? 0 : runs.get(i - 1).last().seqno();
      if (!prunes || (run.changes(spaces) && (deletesLater || begin < newestSeqno))) {
        needed.add(run);
      }
    }
    return needed.reversed();
  }

  private void collectYoung(Layer top, ScanSlice slice) {
    Predicate<BufferedRow> collector =
        row -> {
          if ((row.compareKey(slice.covers().end()) < 0) == slice.covers().reverse()) {
            return false;
          }
          if (goesBackToVersion(row) && !row.isDelete()) {
            slice.addUnsorted(row.array(), row.keyLength(), state.wholeOf(row));
          }
          return true;
        };
    state.layers().forEachRow(top.buffer(), slice.covers(), collector);
  }

  /** Whether a row covers this version, as an undo record would. It is then on that state. */
  private boolean goesBackToVersion(BufferedRow row) {
    return row.seqno() > seqno && row.goBackTo(seqno);
  }

  private void collect(UndoRun run, int band, ScanSlice slice) {
    UndoBlock block = new UndoBlock();
    byte[] start = slice.covers().start();
    boolean reverse = slice.covers().reverse();
    run.scan(
        state,
        band,
        start,
        seqno,
        (_, bytes) -> {
          collect(run, block, bytes, slice);
          return !reverse && block.compareKey(slice.covers().to()) < 0;
        });
    if (reverse) {
      run.scanBefore(
          state,
          band,
          start,
          seqno,
          (_, bytes) -> {
            collect(run, block, bytes, slice);
            return block.compareKey(slice.covers().from()) >= 0;
          });
    }
  }

  /** Adds a block's values to a slice, and leaves the walker on the block's last key. */
  private void collect(UndoRun run, UndoBlock block, byte[] bytes, ScanSlice slice) {
    state.work().undoBytes.add(bytes.length);
    for (block.open(bytes); block.next(); ) {
      if (block.firstSeqno() <= seqno
          && block.compareKey(slice.covers().from()) >= 0
          && block.compareKey(slice.covers().to()) < 0) {
        Versioned value = block.valueAt(seqno);
        if (value != null && !isDangling(run, value)) {
          add(block.keyArray(), block.keyLength(), value, slice);
        }
      }
    }
  }

  private void add(byte[] key, int keyLength, Versioned value, ScanSlice slice) {
    boolean isWhole = !ValuePlace.isStandIn(value.term());
    slice.addUnsorted(
        key, keyLength, isWhole ? value : state.whole(Arrays.copyOf(key, keyLength), value));
  }

  /** The bits of the spaces that a range can touch. */
  private static long spacesOf(byte[] from, byte[] to) {
    for (int i = 1; i < from.length; i++) {
      if (from[i] == 0) {
        boolean oneSpace = Arrays.compareUnsigned(to, Space.ofKey(from).end()) <= 0;
        return oneSpace ? UndoRun.spaceBit(from) : -1L;
      }
    }
    return -1L;
  }

  /** Looks for one key's state at this version in the write buffers. */
  private final class YoungSearch implements Consumer<Layer> {
    private final byte[] key;
    boolean isDecided;
    @Nullable Versioned value;

    /** The earliest write after this version that it has met. */
    long earliest = Long.MAX_VALUE;

    YoungSearch(byte[] key) {
      this.key = key;
    }

    @Override
    public void accept(Layer top) {
      BufferedRow row = isDecided ? null : top.find(key, KeyHash.of(key));
      if (row != null && goesBackToVersion(row)) {
        isDecided = true;
        value = row.isDelete() ? null : state.wholeOf(row);
      } else if (row != null && row.seqno() > seqno) {
        earliest = row.seqno();
      }
    }
  }
}
