package io.tidemark.server.front.operation;

import io.tidemark.api.Bytes;
import io.tidemark.api.Limits;
import io.tidemark.api.Row;
import io.tidemark.wire.Pages;
import io.tidemark.wire.Wire;
import io.tidemark.wire.v1.Page;
import io.tidemark.wire.v1.ReadPoint;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Builds one page of a scan or an index read, as its rows are found. */
final class PageWriter implements Consumer<Row> {
  private final Page.Builder page = Page.newBuilder();
  private final Pages.@Nullable Packer packer;
  private int rowsLeft;
  private long bytes;
  private Bytes lastKey = Bytes.EMPTY;

  PageWriter(int limit, boolean packed) {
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

  Page finish(ReadPoint point) {
    if (packer != null) {
      page.setPacked(packer.finish());
    }
    if (rowsLeft == 0 || bytes >= Limits.PAGE_BYTES) {
      page.setNext(Wire.bytes(lastKey.successor()));
    }
    return page.setPoint(point).build();
  }
}
