package io.tidemark.store.engine.rocks.record;

import io.tidemark.api.Bytes;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.data.Horizon;
import io.tidemark.store.data.RememberedKeys;
import io.tidemark.store.data.RequestKeys;
import io.tidemark.store.engine.rocks.db.AtomicWrites;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.db.MetaKey;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.ObjLongConsumer;

/**
 * Deletes what the committed {@link Horizon} has let go: request IDs, remembered keys and retired
 * segments. Each lies together on disk, so they go as whole files, with no scan and no tombstone.
 * No clock is read. Only the drain thread changes it.
 *
 * <p>A deleted file vanishes even from under a snapshot, and at once. So a horizon is acted on only
 * when no reader, and no start after a crash, can be at a version before it.
 */
public final class Expiry {
  /** A horizon, and a sequence number by which it was committed. */
  private record Seen(long seqno, Horizon horizon) {}

  private final Database database;
  private final RecordSegments segments;
  private final ObjLongConsumer<AtomicWrites> retireFiles;
  private final Queue<Seen> waiting = new ArrayDeque<>();
  private volatile Horizon horizon = Horizon.FIRST;
  private volatile long frozenFloorMillis;

  /** {@code retireFiles} lets the record's files go up to a sequence number. */
  public Expiry(
      Database database, RecordSegments segments, ObjLongConsumer<AtomicWrites> retireFiles) {
    this.retireFiles = retireFiles;
    this.database = database;
    this.segments = segments;
    frozenFloorMillis = storedFloorMillis(database);
  }

  /** The {@link #frozenFloorMillis} as of the last flush. */
  public static long storedFloorMillis(Database database) {
    byte[] floor = database.live().get(Column.META, MetaKey.REQUEST_FLOOR.key());
    return floor == null ? 0 : new ByteReader(floor).getNumber();
  }

  /** The newest horizon. Nothing that it keeps has been deleted. */
  public Horizon horizon() {
    return horizon;
  }

  /** The time before which release 0.1.0 may have forgotten request IDs of any form. */
  public long frozenFloorMillis() {
    return frozenFloorMillis;
  }

  public void raiseFrozenFloor(long millis, AtomicWrites writes) {
    frozenFloorMillis = Math.max(frozenFloorMillis, millis);
    writes.put(
        Column.META, MetaKey.REQUEST_FLOOR.key(), new ByteWriter(10).putNumber(frozenFloorMillis));
  }

  /** Takes the horizon of the state at a sequence number. */
  public void see(long seqno, Horizon current) {
    if (!current.equals(horizon)) {
      horizon = current;
      waiting.add(new Seen(seqno, current));
    }
  }

  /** Deletes what no version from this sequence number on has. */
  public void deleteBefore(long oldestSeqno, AtomicWrites writes) {
    while (!waiting.isEmpty() && waiting.element().seqno <= oldestSeqno) {
      Horizon passed = waiting.element().horizon;
      deleteFiles(Column.DATED, RequestKeys.datedFrom(passed.forgottenBeforeMs()));
      deleteFiles(Column.REMEMBERED, RememberedKeys.keptFrom(passed.generation()));
      for (String caller : passed.forgotten()) {
        // A zero is the byte after a slash.
        byte[] from = RequestKeys.UNDATED.key(Bytes.utf8(caller + '/'));
        deleteFiles(Column.UNDATED, from, RequestKeys.UNDATED.key(Bytes.utf8(caller + '0')));
      }
      List<RecordSegment> retired =
          segments.removeThrough(passed.retiredThrough().seqno(), passed.period());
      if (!retired.isEmpty()) {
        deleteFiles(Column.RECORD, Bytes.ofLong(retired.getLast().number() + 1).array());
        segments.forget(retired, writes);
      }
      retireFiles.accept(writes, passed.retiredThrough().seqno());
      waiting.remove();
      database.checkNewFiles(); // Only this gives the space back.
    }
  }

  /** RocksDB passes over files that it has yet to merge. They go at a later horizon. */
  private void deleteFiles(Column column, byte[] before) {
    deleteFiles(column, new byte[1], before);
  }

  private void deleteFiles(Column column, byte[] from, byte[] before) {
    List<byte[]> range = List.of(from, before);
    database.run(db -> db.deleteFilesInRanges(database.handle(column), range, false));
  }
}
