package io.tidemark.store.engine.rocks.db;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.store.os.Exit;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.TableFileCreationInfo;

/**
 * Reads each file of small keys into the page cache before its compaction puts it to use.
 * Compactions write past that cache, so otherwise every transaction that misses the hot cache would
 * go to the disk from one moment to the next.
 */
public final class Preloader extends AbstractEventListener {
  private static volatile boolean enabled;

  Preloader() {
    super(EnabledEventCallback.ON_TABLE_FILE_CREATED);
  }

  /**
   * Turns it on for the engines that this process opens from now on. Only a process may do so that
   * closes them before it exits, or ends by {@link Exit}: a flush that calls into a JVM that has
   * stopped never returns, and RocksDB's exit handler waits for it.
   */
  public static void enable() {
    enabled = true;
  }

  static boolean isEnabled() {
    return enabled;
  }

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
