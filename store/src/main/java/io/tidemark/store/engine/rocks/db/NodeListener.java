package io.tidemark.store.engine.rocks.db;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.rocksdb.AbstractEventListener.EnabledEventCallback.ON_ERROR_RECOVERY_BEGIN;
import static org.rocksdb.AbstractEventListener.EnabledEventCallback.ON_TABLE_FILE_CREATED;

import io.tidemark.store.os.Exit;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.BackgroundErrorReason;
import org.rocksdb.Status;
import org.rocksdb.TableFileCreationInfo;

/** What the engine does at RocksDB's events. */
public final class NodeListener extends AbstractEventListener {
  private static volatile boolean enabled;

  NodeListener() {
    super(events());
  }

  private static EnabledEventCallback[] events() {
    return enabled
        ? new EnabledEventCallback[] {ON_TABLE_FILE_CREATED, ON_ERROR_RECOVERY_BEGIN}
        : new EnabledEventCallback[] {ON_ERROR_RECOVERY_BEGIN};
  }

  /**
   * Has it told of new files too, in the engines that this process opens from now on. Only a
   * process may do so that closes them before it exits, or ends by {@link Exit}: a flush that calls
   * into a JVM that has stopped never returns, and RocksDB's exit handler waits for it.
   */
  public static void enable() {
    enabled = true;
  }

  /**
   * Keeps RocksDB from resuming once a full disk has stopped its writes, so the owner must open it
   * again. To resume it flushes, and after a flush that failed to sync its folder the next one
   * never ends.
   *
   * <p>A failed compaction stops no write, and needs no flush. The Java binding has no name for the
   * reasons of an unlogged flush or a {@code MANIFEST}. For those it prints an {@code
   * IllegalArgumentException}, and itself answers false.
   */
  @Override
  public boolean onErrorRecoveryBegin(BackgroundErrorReason reason, Status error) {
    return reason == BackgroundErrorReason.COMPACTION;
  }

  /**
   * Reads each file of small keys into the page cache before its compaction puts it to use.
   * Compactions write past that cache, so otherwise every transaction that misses the hot cache
   * would go to the disk from one moment to the next.
   */
  @Override
  public void onTableFileCreated(TableFileCreationInfo file) {
    if (Arrays.equals(file.getColumnFamilyName().getBytes(UTF_8), Column.SMALL.storedName())) {
      try {
        Files.copy(Path.of(file.getFilePath()), OutputStream.nullOutputStream());
      } catch (IOException _) {
        // It may have been empty or cut short. RocksDB reports what matters when it opens the file.
      }
    }
  }
}
