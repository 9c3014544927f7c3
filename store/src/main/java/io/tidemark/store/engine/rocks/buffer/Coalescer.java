package io.tidemark.store.engine.rocks.buffer;

import io.tidemark.api.Bytes;
import io.tidemark.api.Row;
import io.tidemark.api.TxId;
import io.tidemark.store.data.Space;
import io.tidemark.store.data.TxBatch;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.data.batch.BatchReader;
import io.tidemark.store.engine.rocks.recordfile.NewRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Deals the writes of many batches out by table, and groups each table's by key. It is reused. */
public final class Coalescer {
  private final BatchReader reader = new BatchReader();
  private final Map<Bytes, TableWrites> tables = new HashMap<>();
  private final List<TableWrites> tablesOfBatch = new ArrayList<>();
  private final List<TableWrites> inOrder = new ArrayList<>();
  private final NewRows appended;
  private int[] slots = {};

  /** It leaves out the rows that {@code appended} takes. */
  public Coalescer(NewRows appended) {
    this.appended = appended;
  }

  public NewRows appended() {
    return appended;
  }

  /** Takes the first batches, until they need about this much memory, and returns how many. */
  public int fill(List<TxBatch> batches, long mostBytes) {
    clear();
    int count = 0;
    for (long bytes = 0; count < batches.size() && bytes + appended.bytes() < mostBytes; count++) {
      bytes += add(batches.get(count));
    }
    link();
    return count;
  }

  /** Takes rows that keep their versions and replace nothing, as those of a backup do. */
  public void fill(List<Row> rows) {
    clear();
    for (Row row : rows) {
      byte[] key = row.key().array();
      TxId version = row.version();
      tableOf(key).insert(key, new Versioned(version.term(), version.seqno(), row.value().array()));
    }
    link();
  }

  /** The tables that were written, in key order. */
  public List<TableWrites> tables() {
    return inOrder;
  }

  /** Lets go of the batches. */
  public void clear() {
    tables.values().forEach(TableWrites::clear);
    inOrder.clear();
    appended.clear();
  }

  private long add(TxBatch batch) {
    tablesOfBatch.clear();
    long bytes = 0;
    for (reader.openCold(batch); reader.next(); ) {
      if (reader.spaceIndex() == tablesOfBatch.size()) {
        tablesOfBatch.add(tableOf(reader.keyArray()));
      }
      if (!appended.takes(batch.term(), reader)) {
        bytes += tablesOfBatch.get(reader.spaceIndex()).add(batch.term(), reader);
      }
    }
    return bytes;
  }

  private TableWrites tableOf(byte[] key) {
    return tables.computeIfAbsent(
        Bytes.wrap(Arrays.copyOf(key, Space.prefixLength(key, 0))),
        prefix -> new TableWrites(prefix.array()));
  }

  private void link() {
    tables.values().removeIf(TableWrites::isEmpty);
    inOrder.addAll(tables.values());
    inOrder.sort(Comparator.comparing(TableWrites::prefix, Arrays::compareUnsigned));
    for (TableWrites table : inOrder) {
      if (slots.length < table.slotCount()) {
        slots = new int[table.slotCount()];
      }
      table.link(slots);
    }
  }
}
