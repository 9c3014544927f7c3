package io.tidemark.store.engine.rocks.undo;

import com.google.common.primitives.Longs;
import io.tidemark.api.TxId;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.Database;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The blocks that a failed try at a run has left. They are dropped before the run is written again.
 *
 * <p>Release 0.5.0 did not drop those of a flush, so a run that it listed may have them among its
 * own. They cannot be told apart, but what each says is true. So a reader takes both, and needs to
 * know only how far they overlap.
 */
public final class StaleBlocks {
  /** A try handed over no block before it had {@link UndoFiles#MOST_BYTES}, or was sure to end. */
  private static final long LEAST_SUSPECT_BYTES = UndoFiles.MOST_BYTES / 2;

  private StaleBlocks() {}

  /** Drops the blocks beyond the last flush, and measures the runs that may have stale ones. */
  public static void recover(Database database, TxId position) {
    drop(database, position.seqno() + 1, Long.MAX_VALUE);
    for (UndoRun run : UndoRun.readAll(database.live())) {
      if (run.overlap().isEmpty() && run.splitsKeys() && run.bytes() >= LEAST_SUSPECT_BYTES) {
        measure(run, database);
      }
    }
  }

  /** Removes the blocks of runs that end from one sequence number on, and before another. */
  static void drop(Database database, long fromSeqno, long toSeqno) {
    byte[] from = Longs.toByteArray(fromSeqno);
    byte[] to = Longs.toByteArray(toSeqno);
    AtomicBoolean found = new AtomicBoolean();
    database.live().scan(Column.UNDO, from, to, false, (_, _) -> found.getAndSet(true));
    if (found.get()) {
      // The next try may need their space.
      database.deleteFiles(Column.UNDO, from, to);
      database.deleteRange(Column.UNDO, from, to);
    }
  }

  private static void measure(UndoRun run, Database database) {
    try {
      database.write(run.withOverlap(overlapOf(run, database))::put);
    } catch (EngineException e) {
      // A damaged run is given up, and needs no measure.
      if (database.damage().historyThrough() < run.last().seqno()) {
        throw e;
      }
    }
  }

  private static int overlapOf(UndoRun run, Database database) {
    var most = new AtomicInteger();
    var block = new UndoBlock();
    List<byte[]> ends = new ArrayList<>();
    long seqno = run.last().seqno();
    database
        .live()
        .scan(
            Column.UNDO,
            Longs.toByteArray(seqno),
            Longs.toByteArray(seqno + 1),
            false,
            (end, bytes) -> {
              var _ = block.open(bytes).next();
              byte[] first = UndoRun.boundary(block.copyKey(), block.firstSeqno());
              byte[] begin = UndoRun.blockKey(seqno, UndoRun.bandOfBlock(end), first);
              long within =
                  ends.reversed().stream()
                      .takeWhile(earlier -> Arrays.compareUnsigned(earlier, begin) > 0)
                      .count();
              most.accumulateAndGet((int) within, Math::max);
              return ends.add(end);
            });
    return most.get();
  }
}
