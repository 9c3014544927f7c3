package io.tidemark.store.window;

import io.tidemark.store.data.Appends;
import io.tidemark.store.data.ByteSlice;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Shows a visitor the appended rows in their places among the other writes, newest first. */
final class AppendWalk implements Window.Visitor {
  private final Iterator<Appends> older;
  private final Spans spans;
  private final long upTo;
  private final Window.Visitor visitor;
  private final ByteSlice key = new ByteSlice();
  private @Nullable Appends rows;

  /** How many of those rows it has yet to come to. */
  private int left;

  AppendWalk(List<Appends> newestFirst, Spans spans, long upTo, Window.Visitor visitor) {
    this.older = newestFirst.iterator();
    this.spans = spans;
    this.upTo = upTo;
    this.visitor = visitor;
  }

  /** Takes the next of the other writes. */
  @Override
  public boolean visit(byte[] written, long seqno) {
    return visitAbove(seqno) && visitor.visit(written, seqno);
  }

  /** Returns false if the visitor has had enough. */
  boolean visitAbove(long seqno) {
    while (left > 0 || older.hasNext()) {
      if (rows == null || left == 0) {
        rows = older.next();
        left = rows.firstAbove(upTo);
      } else if (rows.seqno(left - 1) <= seqno) {
        break;
      } else if (spans.contains(rows.key(--left, key))
          && !visitor.visit(key.toArray(), rows.seqno(left))) {
        return false;
      }
    }
    return true;
  }
}
