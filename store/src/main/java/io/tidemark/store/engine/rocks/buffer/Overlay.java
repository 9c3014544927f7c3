package io.tidemark.store.engine.rocks.buffer;

import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.rocks.db.RecordSource;

/** Passes on the stored records of a scan, with the layers' rows between them or in their place. */
final class Overlay implements RecordSource.Visitor {
  private final RowMerge recent;
  private final ScanRange range;
  private final RecordSource.Visitor visitor;
  private boolean wanted = true;

  Overlay(RowMerge recent, ScanRange range, RecordSource.Visitor visitor) {
    this.recent = recent;
    this.range = range;
    this.visitor = visitor;
  }

  @Override
  public boolean visit(byte[] key, byte[] value) {
    while (wanted && recent.isValid()) {
      int order = recent.compareKey(key);
      if (range.reverse() ? order < 0 : order > 0) {
        break;
      }
      visitRecent();
      if (order == 0) {
        return wanted;
      }
    }
    wanted = wanted && visitor.visit(key, value);
    return wanted;
  }

  @Override
  public void skipped(long deletes) {
    visitor.skipped(deletes);
  }

  /** Passes on the rows that come after the last stored record. */
  void finish() {
    while (wanted && recent.isValid() && (recent.compareKey(range.end()) < 0) != range.reverse()) {
      visitRecent();
    }
  }

  private void visitRecent() {
    BufferedRow row = recent.newest();
    if (row.isDelete()) {
      visitor.skipped(1);
    } else {
      wanted = visitor.visit(row.copyKey(), row.copyStored());
    }
    recent.next();
  }
}
