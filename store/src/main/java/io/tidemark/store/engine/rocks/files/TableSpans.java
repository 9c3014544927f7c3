package io.tidemark.store.engine.rocks.files;

import io.tidemark.api.TxId;
import io.tidemark.store.data.ByteReader;
import io.tidemark.store.data.ByteWriter;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.rocks.db.AtomicWrites;
import io.tidemark.store.engine.rocks.db.Column;
import io.tidemark.store.engine.rocks.db.DataFiles;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.db.MetaKey;
import io.tidemark.store.engine.rocks.db.StateHeader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.rocksdb.RocksDB;
import org.rocksdb.SstFileMetaData;

/**
 * Says which versions a table can have held, without reading it. RocksDB's list of files keeps each
 * table's range of its own sequence numbers through every compaction, and each flush leaves a
 * <em>mark</em> that ties those numbers to a version. Older marks thin out, which only widens a
 * span.
 */
public final class TableSpans {
  /** Of the flushes whose numbers end in as many zero bits, the latest so many keep their marks. */
  private static final int MARKS_OF_A_RANK = 32;

  /**
   * @param sequence RocksDB gave a write a number up to this exactly if it is no later than the
   *     position
   * @param lastTable no table with a number up to this has a later write
   */
  private record Mark(TxId position, long sequence, long lastTable) {}

  private final List<Mark> marks = new ArrayList<>();

  /** Reads the marks that are sound. */
  TableSpans(Database database) {
    try {
      database
          .live()
          .scan(
              Column.META,
              MetaKey.FLUSH_MARK.key(),
              MetaKey.FLUSH_MARK.key(Long.MAX_VALUE),
              false,
              (_, value) -> {
                var in = new ByteReader(value);
                return marks.add(
                    new Mark(
                        new TxId(in.getNumber(), in.getNumber()), in.getNumber(), in.getNumber()));
              });
    } catch (EngineException e) {
      if (e.kind() != EngineException.Kind.DAMAGED) {
        throw e;
      }
    }
  }

  /** Marks the end of a flush. It must be durable only if none of its files is ingested again. */
  public static void mark(Database database, long flush, AtomicWrites writes) {
    TxId position = StateHeader.read(database.live()).position();
    // A state that is being loaded takes rows of all versions.
    if (position.seqno() > 0) {
      long lastTable =
          database.call(RocksDB::getLiveFilesMetaData).stream()
              .mapToLong(TableSpans::numberOf)
              .max()
              .orElse(0);
      int rank = Long.numberOfTrailingZeros(flush);
      writes.put(
          Column.META,
          MetaKey.FLUSH_MARK.key(
              (long) rank * MARKS_OF_A_RANK + (flush >>> (rank + 1)) % MARKS_OF_A_RANK),
          new ByteWriter(40)
              .putNumber(position.term())
              .putNumber(position.seqno())
              .putNumber(database.call(RocksDB::getLatestSequenceNumber))
              .putNumber(lastTable));
    }
  }

  static long numberOf(SstFileMetaData table) {
    return Long.parseLong(DataFiles.nameOf(table).replace(".sst", ""));
  }

  /** All of a table's writes came after this version. Not so for {@link Column#REQUESTS}. */
  TxId after(SstFileMetaData table) {
    return marks.stream()
        .filter(mark -> mark.sequence < table.smallestSeqno())
        .map(Mark::position)
        .max(Comparator.naturalOrder())
        .orElse(TxId.ZERO);
  }

  /** The latest version before a sequence number at which a flush is known to have ended. */
  TxId markBefore(long seqno) {
    return marks.stream()
        .map(Mark::position)
        .filter(position -> position.seqno() < seqno)
        .max(Comparator.naturalOrder())
        .orElse(TxId.ZERO);
  }

  /**
   * None came after this sequence number. A compaction may zero RocksDB's, which then say nothing.
   */
  long through(SstFileMetaData table) {
    return marks.stream()
        .filter(
            mark ->
                mark.lastTable >= numberOf(table)
                    || (table.smallestSeqno() > 0 && mark.sequence >= table.largestSeqno()))
        .mapToLong(mark -> mark.position.seqno())
        .min()
        .orElse(Long.MAX_VALUE);
  }
}
