package io.tidemark.store.posting;

import io.tidemark.api.Bytes;
import io.tidemark.api.procedure.RecordIndex;
import io.tidemark.store.os.StackRoom;
import io.tidemark.store.posting.PostingRun.Posting;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One query's view of an index: consecutive runs, oldest first, up to one of their marks. */
record RunsView(List<PostingRun> runs, long through) implements RecordIndex {
  /** The runs up to their last mark that is no later than a version; null if there is none. */
  static @Nullable RunsView upTo(List<PostingRun> runs, long seqno) {
    Place mark = new RunsView(runs, seqno).lastRow(Bytes.wrap(PostingRun.MARKS), seqno);
    return mark == null ? null : new RunsView(runs, mark.seqno());
  }

  @Override
  public List<Place> rowsAfter(Bytes key, long seqno, int limit) {
    return postingsAfter(key.array(), seqno, limit).stream().map(Posting::place).toList();
  }

  @Override
  public @Nullable Place lastRow(Bytes key, long mark) {
    StackRoom.READ.require();
    long end = Math.min(mark, through);
    for (PostingRun run : runs.reversed()) {
      Posting last = run.after() < end ? run.last(key.array(), end) : null;
      if (last != null) {
        return last.place();
      }
    }
    return null;
  }

  @Override
  public long sumAfter(Bytes key, long mark) {
    StackRoom.READ.require();
    long sum = 0;
    for (PostingRun run : runs) {
      if (mark < through && run.through() > mark && run.after() < through) {
        sum += total(run, key, through) - (run.after() < mark ? total(run, key, mark) : 0);
      }
    }
    return sum;
  }

  @Override
  public long markFrom(long seqno) {
    List<Posting> marks = postingsAfter(PostingRun.MARKS, seqno - 1, 1);
    return marks.isEmpty() ? through : marks.getFirst().place().seqno();
  }

  @Override
  public long markBefore(long millis, long afterSeqno) {
    long low = afterSeqno;
    for (long high = through; low < high; ) {
      long middle = (low + high) >>> 1;
      Posting next = postingsAfter(PostingRun.MARKS, middle, 1).getFirst();
      if (next.amount() < millis) {
        low = next.place().seqno();
      } else {
        high = middle;
      }
    }
    return low;
  }

  private List<Posting> postingsAfter(byte[] key, long seqno, int limit) {
    StackRoom.READ.require();
    List<Posting> found = new ArrayList<>();
    for (PostingRun run : runs) {
      if (run.after() >= through || found.size() >= limit) {
        break;
      }
      if (run.through() > seqno) {
        run.offerAfter(
            key,
            seqno,
            posting -> {
              long at = posting.place().seqno();
              return at <= through
                  && (found.size() < limit || at == found.getLast().place().seqno())
                  && found.add(posting);
            });
      }
    }
    return found;
  }

  private static long total(PostingRun run, Bytes key, long seqno) {
    Posting last = run.last(key.array(), seqno);
    return last == null ? 0 : last.total();
  }
}
