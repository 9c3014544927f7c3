package io.tidemark.store.history;

import io.tidemark.api.Bytes;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.procedure.RecordKey;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.data.Stamp;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.Cursor;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.View;

/**
 * All of a view's appended rows, in the order that digests and backups use: by fixed stretches of
 * sequence numbers, and by key within each. Key order alone would merge every segment with every
 * other, at a cost that grows with their number, and a restore would lose their order in time.
 */
final class RecordInStretches implements Cursor {
  /** About ten flushes at a peak. It is part of what a digest means. */
  static final long STRETCH = 1 << 22;

  private static final byte[] START = {Family.RECORD.code()};
  private static final byte[] END = {Family.RECORD.code(), RecordKey.MARK};

  private final View view;
  private long after;
  private Cursor stretch;

  /** Starts after a row's stored key, or at the first row if that is empty. */
  RecordInStretches(View view, Bytes last) {
    if (!last.isEmpty() && !RecordKey.isStamped(last)) {
      throw TidemarkException.badRequest("that is not a key from which to go on");
    }
    long seqno =
        last.isEmpty()
            ? Horizon.read(view::get).retiredThrough().seqno() + 1
            : Stamp.seqno(last.array(), last.length());
    this.view = view;
    this.after = (seqno - 1) / STRETCH * STRETCH;
    this.stretch = open(last.isEmpty() ? START : last.successor().array());
  }

  @Override
  public boolean next() {
    while (!stretch.next()) {
      if (after + STRETCH >= view.position().seqno()) {
        return false;
      }
      stretch.close();
      after += STRETCH;
      stretch = open(START);
    }
    return true;
  }

  @Override
  public byte[] key() {
    return stretch.key();
  }

  @Override
  public Versioned value() {
    return stretch.value();
  }

  @Override
  public void close() {
    stretch.close();
  }

  private Cursor open(byte[] from) {
    return view.scanAppended(ScanRange.forward(from, END), after, after + STRETCH);
  }
}
