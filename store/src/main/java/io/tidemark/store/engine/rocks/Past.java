package io.tidemark.store.engine.rocks;

import io.tidemark.store.data.Space;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Revision;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads one earlier version, by correcting a generation with the undo runs after that version. A
 * row that is no newer than the version is right as it is. Any other row, and any row deleted
 * since, has its value in exactly one undo record, or did not exist yet.
 */
final class Past {
  private final Generation generation;
  private final long seqno;

  Past(Generation generation, long seqno) {
    this.generation = generation;
    this.seqno = seqno;
  }

  @Nullable Versioned get(byte[] key) {
    Versioned current = generation.get(key);
    if (current != null && current.seqno() <= seqno) {
      return current;
    }
    long newest = current == null ? 0 : current.seqno();
    Deque<UndoRun> runs = new ArrayDeque<>(runsToUndo(UndoRun.spaceBit(key), newest));
    // A busy key is found in the first runs. A quiet one is found by going back from write to
    // write.
    for (boolean back = true; !runs.isEmpty(); back = !back) {
      long earliest = Long.MAX_VALUE;
      UndoRun run = back ? runs.removeLast() : runs.removeFirst();
      int lowest = back ? 0 : run.lowestTier(seqno);
      // A key's earlier records are in higher tiers, so none helps after one that starts too late.
      for (int tier = UndoRun.TIERS - 1;
          tier >= lowest && (earliest <= seqno || earliest == Long.MAX_VALUE);
          tier--) {
        for (UndoBlock block = blockOf(run, tier, key); block.nextOf(key); ) {
          Versioned value = block.valueAt(seqno);
          if (value != null) {
            return value;
          }
          earliest = Math.min(earliest, block.firstSeqno());
        }
      }
      if (back) {
        dropAfter(runs, earliest);
      }
    }
    return null;
  }

  Chunk read(byte[] from, byte[] to, int mostRows) {
    Chunk chunk = Chunk.read(generation, from, to, mostRows, seqno);
    long spaces = spacesOf(from, chunk.end);
    for (UndoRun run : runsToUndo(spaces, chunk.newestLeftOut())) {
      for (int tier = run.lowestTier(seqno); tier < UndoRun.TIERS; tier++) {
        if (run.changes(spaces, tier)) {
          collect(run, tier, from, chunk);
        }
      }
    }
    chunk.sort();
    return chunk;
  }

  /** The key's revisions up to this version, newest first. */
  List<Revision> revisions(byte[] key, int limit) {
    NewestRevisions found = new NewestRevisions(seqno, limit);
    Versioned value = get(key);
    if (value != null) {
      found.add(new Revision(value.version(), value.bytes()));
    }
    List<UndoRun> runs = generation.runs();
    for (int i = runs.size() - 1; i >= 0 && !found.isCompleteFrom(runs.get(i).last()); i--) {
      boolean beginsInTime = i == 0 || runs.get(i - 1).last().seqno() < seqno;
      for (int tier = 0; beginsInTime && tier < UndoRun.TIERS; tier++) {
        for (UndoBlock block = blockOf(runs.get(i), tier, key); block.nextOf(key); ) {
          block.forEachRevision(found::add);
        }
      }
    }
    return found.newestFirst();
  }

  /** The one block of a tier that can hold a key's records. */
  private UndoBlock blockOf(UndoRun run, int tier, byte[] key) {
    UndoBlock block = new UndoBlock();
    if (run.changes(UndoRun.spaceBit(key), tier)) {
      run.scan(
          generation,
          tier,
          key,
          (_, bytes) -> {
            block.open(bytes);
            return false;
          });
    }
    return block;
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
    List<UndoRun> runs = generation.runs();
    for (int i = runs.size() - 1; i >= 0 && runs.get(i).last().seqno() > seqno; i--) {
      UndoRun run = runs.get(i);
      deletesLater |= (run.deletedSpaces() & spaces) != 0;
      long begin = i == 0 ? 0 : runs.get(i - 1).last().seqno();
      if (run.changes(spaces) && (deletesLater || begin < newestSeqno)) {
        needed.add(run);
      }
    }
    return needed.reversed();
  }

  private void collect(UndoRun run, int tier, byte[] from, Chunk chunk) {
    UndoBlock block = new UndoBlock();
    run.scan(
        generation,
        tier,
        from,
        (_, bytes) -> {
          for (block.open(bytes); block.next(); ) {
            if (block.firstSeqno() <= seqno
                && block.compareKey(from, from.length) >= 0
                && block.compareKey(chunk.end, chunk.end.length) < 0) {
              Versioned value = block.valueAt(seqno);
              if (value != null) {
                chunk.addUnsorted(block.keyArray(), block.keyLength(), value);
              }
            }
          }
          byte[] next = successor(block.copyKey());
          return Arrays.compareUnsigned(next, chunk.end) < 0;
        });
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

  private static byte[] successor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }
}
