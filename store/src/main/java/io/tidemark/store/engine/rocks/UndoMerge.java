package io.tidemark.store.engine.rocks;

import io.tidemark.api.TxId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;

/** Merges young runs into one, so that a reader visits few runs however often the drain wrote. */
final class UndoMerge {
  private UndoMerge() {}

  /** Gathers the blocks that replace {@code young}, which are consecutive and oldest first. */
  static UndoRun merge(Generation generation, List<UndoRun> young, Writes writes) {
    PriorityQueue<Source> sources = new PriorityQueue<>();
    long deletedSpaces = 0;
    for (UndoRun run : young) {
      Source source = new Source(run.last().seqno());
      run.scan(generation, 0, new byte[0], (_, block) -> source.blocks.add(block));
      if (source.next()) {
        sources.add(source);
      }
      deletedSpaces |= run.deletedSpaces();
    }
    TxId last = young.getLast().last();
    int before = generation.runs().indexOf(young.getFirst()) - 1;
    long span = last.seqno() - (before < 0 ? 0 : generation.runs().get(before).last().seqno());
    List<UndoRunWriter> tiers =
        IntStream.range(0, UndoRun.TIERS)
            .mapToObj(tier -> new UndoRunWriter(writes, last, false, tier))
            .toList();
    for (Source least = sources.poll(); least != null; least = sources.poll()) {
      tiers.get(UndoRun.tierOf(last.seqno() - least.block.firstSeqno(), span)).copy(least.block);
      if (least.next()) {
        sources.add(least);
      }
    }
    return UndoRunWriter.finish(tiers, span, young.getLast().millis(), deletedSpaces);
  }

  /** One run's records. Sources order by their present key, then by age. */
  private static final class Source implements Comparable<Source> {
    final Deque<byte[]> blocks = new ArrayDeque<>();
    final UndoBlock block = new UndoBlock();
    final long lastSeqno;

    Source(long lastSeqno) {
      this.lastSeqno = lastSeqno;
    }

    boolean next() {
      return block.next() || (!blocks.isEmpty() && block.open(blocks.remove()).next());
    }

    @Override
    public int compareTo(Source other) {
      int order = block.compareKey(other.block.keyArray(), other.block.keyLength());
      return order != 0 ? order : Long.compare(lastSeqno, other.lastSeqno);
    }
  }
}
