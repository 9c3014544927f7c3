package io.tidemark.server.front.operation;

import io.tidemark.api.Bytes;
import io.tidemark.api.Limits;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.wire.Pages;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Page;
import io.tidemark.wire.v1.ReadPoint;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Builds one page of a scan or an index read, as its rows are found. */
final class PageWriter implements Consumer<Row> {
  private final Page.Builder page = Page.newBuilder();
  private final Pages.@Nullable Packer packer;
  private final UnaryOperator<Bytes> nextAfter;
  private int rowsLeft;
  private int passedOver;
  private long bytes;
  private Bytes lastKey = Bytes.EMPTY;

  /** {@code nextAfter} gives the {@code next} of a full page, from its last row's key. */
  PageWriter(int limit, boolean packed, UnaryOperator<Bytes> nextAfter) {
    this.nextAfter = nextAfter;
    rowsLeft = limit;
    packer = packed ? new Pages.Packer() : null;
  }

  @Override
  public void accept(Row row) {
    if (packer == null) {
      page.addRows(Wire.row(row));
    } else {
      packer.add(row);
    }
    rowsLeft--;
    bytes += (long) row.key().length() + row.value().length();
    lastKey = row.key();
  }

  /** Adds a row, and says whether there is room for another. */
  boolean take(Row row) {
    accept(row);
    return !isFull();
  }

  /** Notes a row that was read and is not wanted, and says whether to read on. */
  boolean passOver(Bytes key) {
    passedOver++;
    lastKey = key;
    return !isFull();
  }

  /** Says where the next page starts, unless this one is full and so ends sooner. */
  void goOnFrom(Bytes key) {
    page.setNext(Wire.bytes(key));
  }

  /** Notes that the rows appended up to this transaction, if there is one, were left out. */
  void leftOut(TxId archivedThrough) {
    if (!archivedThrough.equals(TxId.ZERO)) {
      page.setArchivedThrough(Wire.version(archivedThrough));
    }
  }

  Page finish(ReadPoint point) {
    if (packer != null) {
      page.setPacked(packer.finish());
    }
    Bytes next = isFull() ? nextAfter.apply(lastKey) : Bytes.EMPTY;
    if (!next.isEmpty()) { // No key comes before the empty one, where a reverse scan may end.
      page.setNext(Wire.bytes(next));
    }
    return page.setPoint(point).build();
  }

  private boolean isFull() {
    return rowsLeft == 0 || bytes >= Limits.PAGE_BYTES || passedOver >= Limits.PAGE_ROWS;
  }
}
