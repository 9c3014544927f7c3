package io.tidemark.store.engine.rocks;

import io.tidemark.api.Bytes;
import io.tidemark.api.Row;
import io.tidemark.store.data.Family;
import io.tidemark.store.data.Versioned;
import io.tidemark.store.engine.DamagedState;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.ScanRange;
import io.tidemark.store.engine.rocks.buffer.StoredValue;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.db.RecordReader;
import io.tidemark.store.engine.rocks.db.RecordSource;
import io.tidemark.store.engine.rocks.files.SoundTables;
import io.tidemark.store.engine.rocks.record.Expiry;
import io.tidemark.store.engine.rocks.record.RecordSegments;
import io.tidemark.store.engine.rocks.recordfile.RecordFiles;
import io.tidemark.store.engine.rocks.values.Frames;
import io.tidemark.store.engine.rocks.values.ValuePlace;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads one page of {@link DamagedState} from RocksDB's files alone, as far as they are sound. */
final class StoredPage {
  private static final int PAGE_BYTES = 1 << 20;

  private final Path folder;
  private final DamagedState.Wanted wanted;
  private final @Nullable Bytes filler;
  private final List<Row> rows = new ArrayList<>();
  private long bytes;
  private @Nullable Bytes next;

  private StoredPage(Path folder, DamagedState.Wanted wanted, @Nullable Bytes filler) {
    this.folder = folder;
    this.wanted = wanted;
    this.filler = filler;
  }

  static DamagedState.Page read(
      Database database,
      Supplier<RecordFiles> files,
      DamagedState.Wanted wanted,
      @Nullable Bytes filler,
      Supplier<DamagedState.Reach> reach) {
    try {
      return read(database, database.live(), files, wanted, filler, reach);
    } catch (EngineException e) {
      Column column = Column.ofKey(wanted.from().array());
      if (e.kind() != EngineException.Kind.DAMAGED || !SoundTables.canRead(column)) {
        throw e;
      }
      try (var tables = new SoundTables(database, column, wanted)) {
        return read(database, tables, files, wanted, filler, reach);
      }
    }
  }

  /** The same, with the column's records from a given source. */
  private static DamagedState.Page read(
      Database database,
      RecordSource records,
      Supplier<RecordFiles> files,
      DamagedState.Wanted wanted,
      @Nullable Bytes filler,
      Supplier<DamagedState.Reach> reach) {
    boolean isFrozen = Family.ofKey(wanted.from().array()) == Family.REQUESTS;
    long floorMillis = isFrozen ? Expiry.storedFloorMillis(database) : 0;
    var least = reach.get().least();
    var page = new StoredPage(database.folder(), wanted, filler);
    page.scan(database.live(), records, files);
    return new DamagedState.Page(
        page.rows, page.next, new DamagedState.Reach(least, reach.get().most()), floorMillis);
  }

  private void scan(RecordReader stored, RecordSource records, Supplier<RecordFiles> files) {
    byte[] from = wanted.from().array();
    Column column = Column.ofKey(from);
    var range = ScanRange.forward(from, new byte[] {from[0], (byte) 0xFF});
    try {
      if (column == Column.RECORD) {
        scanRecord(stored, records, files.get(), range);
      } else {
        records.scan(column, range, false, this::take);
      }
      next = bytes < PAGE_BYTES ? null : next;
    } catch (EngineException e) {
      if (next == null) {
        throw e;
      }
    }
  }

  private void scanRecord(
      RecordReader stored, RecordSource records, RecordFiles files, ScanRange range) {
    long inSegments = Math.min(wanted.through(), files.after());
    files.scan(
        range,
        wanted.after(),
        wanted.through(),
        earlier ->
            RecordSegments.salvaged(stored)
                .in(records, wanted.after(), inSegments)
                .scan(Column.RECORD, range, false, earlier),
        this::take);
  }

  private boolean take(byte[] key, byte[] stored) {
    Versioned value = StoredValue.decode(stored);
    if (wanted.after() < value.seqno() && value.seqno() <= wanted.through()) {
      ValuePlace place = ValuePlace.of(value);
      if (place != null) {
        value = valueAt(key, place);
        bytes += place.valueBytes();
      }
      rows.add(new Row(Bytes.wrap(key), value.bytes(), value.version()));
    }
    next = Bytes.wrap(key).successor();
    bytes += (long) key.length + stored.length;
    return bytes < PAGE_BYTES;
  }

  private Versioned valueAt(byte[] key, ValuePlace place) {
    try {
      return Frames.salvage(folder, key, place);
    } catch (EngineException e) {
      if (filler == null || e.kind() != EngineException.Kind.DAMAGED) {
        throw e;
      }
      return new Versioned(place.term(), place.seqno(), filler.array());
    }
  }
}
