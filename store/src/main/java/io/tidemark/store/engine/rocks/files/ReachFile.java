package io.tidemark.store.engine.rocks.files;

import io.tidemark.api.TxId;
import io.tidemark.store.engine.DamagedState.Reach;
import io.tidemark.store.engine.EngineException;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.db.EngineFailures;
import io.tidemark.store.engine.rocks.db.SmallRecord;
import io.tidemark.store.engine.rocks.db.StateHeader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;
import org.rocksdb.LiveFileMetaData;

/**
 * Says how far a database's files have come, for when those that hold the {@link StateHeader} are
 * damaged. It is overwritten in place, so that it needs no room on a full disk.
 *
 * @param sequence RocksDB's own count of writes, which a list of files that is too old falls short
 *     of
 */
public record ReachFile(Reach reach, long sequence) {
  private static final String NAME = "reach";
  private static final int BODY_BYTES = 5 * Long.BYTES;

  /** Records that every column has all that was written through a position, and nothing later. */
  public static ReachFile settle(Database database, TxId position) {
    long sequence =
        database.call(
            db ->
                db.getLiveFilesMetaData().stream()
                    .mapToLong(LiveFileMetaData::largestSeqno)
                    .max()
                    .orElse(0));
    // So a start that goes back to the checked files does not fall short of this count.
    database.checkNewFiles();
    var settled = new ReachFile(new Reach(position, position), sequence);
    settled.write(database.folder());
    return settled;
  }

  /** Records that writes through a later position may be in the files from now on. */
  public void extend(Path folder, TxId position) {
    new ReachFile(new Reach(reach.least(), position), sequence).write(folder);
  }

  /** Throws {@code DAMAGED} unless the file is whole. */
  public static ReachFile read(Path folder) {
    Path file = folder.resolve(NAME);
    ByteBuffer in;
    try {
      in =
          SmallRecord.read(file, BODY_BYTES)
              .orElseThrow(
                  () ->
                      new EngineException(
                          EngineException.Kind.DAMAGED, file + " is damaged", null));
    } catch (IOException e) {
      throw EngineFailures.ofReading(e, file);
    }
    var least = new TxId(in.getLong(), in.getLong());
    var most = new TxId(in.getLong(), in.getLong());
    return new ReachFile(new Reach(least, most), in.getLong());
  }

  /** Throws {@code DAMAGED} if it tells of other files than this database's. */
  public void requireDescribes(Database database) {
    if (database.call(db -> db.getLatestSequenceNumber()) < sequence || isBeliedBy(database)) {
      throw new EngineException(
          EngineException.Kind.DAMAGED, database.folder() + " holds files of different ages", null);
    }
  }

  /** Empty if there is none, as in a new state or a checkpoint, or if it is damaged. */
  static Optional<ReachFile> ifSound(Path folder) {
    try {
      return Optional.of(read(folder));
    } catch (EngineException e) {
      if (e.kind() != EngineException.Kind.DAMAGED) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private boolean isBeliedBy(Database database) {
    try {
      long seqno = StateHeader.read(database.live()).position().seqno();
      return seqno < reach.least().seqno() || seqno > reach.most().seqno();
    } catch (EngineException e) {
      if (e.kind() != EngineException.Kind.DAMAGED) {
        throw e;
      }
      return false;
    }
  }

  private void write(Path folder) {
    TxId least = reach.least();
    TxId most = reach.most();
    try {
      SmallRecord.write(
          folder.resolve(NAME), least.term(), least.seqno(), most.term(), most.seqno(), sequence);
    } catch (IOException e) {
      throw EngineFailures.of(e, folder);
    }
  }
}
