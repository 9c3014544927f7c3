package io.tidemark.store.engine.rocks.undo;

import io.tidemark.api.TxId;
import io.tidemark.store.engine.rocks.buffer.Tournament;
import io.tidemark.store.engine.rocks.db.AtomicWrites;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.RecordSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/** Merges young runs into one, so that a reader visits few runs however often the drain wrote. */
public final class UndoMerge {
  private UndoMerge() {}

  /**
   * Gathers the runs that replace the young ones, and returns them. That is one run, unless a
   * spilled run lies between them.
   */
  public static List<UndoRun> mergeYoung(
      RecordSource records, List<UndoRun> all, AtomicWrites writes) {
    List<UndoRun> merged = new ArrayList<>();
    int start = 0;
    for (int end = 0; end <= all.size(); end++) {
      if (end == all.size() || !all.get(end).young()) {
        if (start < end) {
          long afterSeqno = start == 0 ? 0 : all.get(start - 1).last().seqno();
          merged.add(merge(records, all.subList(start, end), afterSeqno, writes));
          merged.getLast().put(writes);
        }
        start = end + 1;
      }
    }
    return merged;
  }

  /** Gathers the blocks that replace {@code young}, which are consecutive and oldest first. */
  private static UndoRun merge(
      RecordSource records, List<UndoRun> young, long afterSeqno, AtomicWrites writes) {
    List<Source> oldestFirst = new ArrayList<>();
    long deletedSpaces = 0;
    for (UndoRun run : young) {
      Source source = new Source();
      run.scan(records, 0, new byte[0], 0, (_, block) -> source.blocks.add(block));
      source.next();
      if (source.isValid()) {
        oldestFirst.add(source);
      }
      deletedSpaces |= run.deletedSpaces();
    }
    TxId last = young.getLast().last();
    long span = last.seqno() - afterSeqno;
    List<UndoRunWriter> bands =
        IntStream.range(0, UndoRun.BANDS)
            .mapToObj(
                band ->
                    new UndoRunWriter(
                        last,
                        (end, block) ->
                            writes.put(
                                Column.UNDO, UndoRun.blockKey(last.seqno(), band, end), block)))
            .toList();
    for (var sources = new Tournament<>(oldestFirst, false); sources.isValid(); sources.next()) {
      UndoBlock least = sources.winner().block;
      bands.get(UndoRun.bandOf(last.seqno() - least.firstSeqno(), span)).copy(least);
    }
    return UndoRunWriter.finish(bands, span, young.getLast().millis(), deletedSpaces);
  }

  /** One run's records. */
  private static final class Source implements Tournament.Source {
    final Deque<byte[]> blocks = new ArrayDeque<>();
    final UndoBlock block = new UndoBlock();
    private boolean valid;

    @Override
    public boolean isValid() {
      return valid;
    }

    @Override
    public void next() {
      valid = block.next() || (!blocks.isEmpty() && block.open(blocks.remove()).next());
    }

    @Override
    public byte[] array() {
      return block.keyArray();
    }

    @Override
    public int keyOffset() {
      return 0;
    }

    @Override
    public int keyLength() {
      return block.keyLength();
    }
  }
}
