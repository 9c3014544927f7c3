package io.tidemark.store.engine.rocks;

import io.tidemark.api.Bytes;
import io.tidemark.store.engine.DamagedState;
import io.tidemark.store.engine.Refusals;
import io.tidemark.store.engine.rocks.db.Database;
import io.tidemark.store.engine.rocks.files.ReachFile;
import io.tidemark.store.engine.rocks.files.StateFolder;
import io.tidemark.store.engine.rocks.recordfile.RecordFiles;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The remains of a state that no engine can run on. It changes nothing in the folder. */
public final class UnusableState implements DamagedState, AutoCloseable {
  private final Path folder;
  private @Nullable Database database;
  private @Nullable RecordFiles recordFiles;
  private boolean wasRead;
  private boolean closed;

  public UnusableState(Path root) {
    this.folder = new StateFolder(root).database();
  }

  @Override
  public Reach reach() {
    return ReachFile.read(folder).reach();
  }

  @Override
  public Page read(Wanted wanted) {
    return read(wanted, null);
  }

  /** The filler, if there is one, is given for each large value that cannot be read. */
  synchronized Page read(Wanted wanted, @Nullable Bytes filler) {
    if (closed) {
      throw Refusals.closed();
    }
    wasRead = true;
    if (database == null) {
      database = open();
    }
    return StoredPage.read(database, this::recordFiles, wanted, filler, this::reach);
  }

  /**
   * Closes the files unless they were read since the last call, so that deleting them makes room.
   */
  public synchronized void rest() {
    if (!wasRead && database != null) {
      database.close();
      database = null;
      recordFiles = null;
    }
    wasRead = false;
  }

  @Override
  public synchronized void close() {
    closed = true;
    wasRead = false;
    rest();
  }

  private RecordFiles recordFiles() {
    if (recordFiles == null) {
      recordFiles = RecordFiles.salvaged(Objects.requireNonNull(database), reach().least().seqno());
    }
    return recordFiles;
  }

  private Database open() {
    ReachFile reached = ReachFile.read(folder);
    Database opened = Database.openDamaged(folder);
    try {
      reached.requireDescribes(opened);
      return opened;
    } catch (RuntimeException e) {
      opened.close();
      throw e;
    }
  }
}
