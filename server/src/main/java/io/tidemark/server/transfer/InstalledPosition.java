package io.tidemark.server.transfer;

import io.tidemark.log.FileEnvelope;
import io.tidemark.log.LogPosition;
import io.tidemark.log.disk.FileDisk;
import io.tidemark.log.meta.MetaFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The log position of the last checkpoint handed to the engine. After a crash between replacing the
 * engine and resetting the log, the next start resets the log to it.
 */
public final class InstalledPosition {
  private static final FileEnvelope FORMAT = new FileEnvelope("TMIP", 1, 2, "installed position");

  private InstalledPosition() {}

  /**
   * It is of use only if its ID is the engine's position and the log does not have that. It is
   * empty if damaged, too, and a start that needs it is then refused.
   */
  public static Optional<LogPosition> read(Path dataFolder) {
    return file(new Folders(dataFolder)).read().ifSound();
  }

  static void write(Folders folders, LogPosition position) {
    file(folders).write(position);
  }

  private static MetaFile<LogPosition> file(Folders folders) {
    return new MetaFile<>(
        new FileDisk(folders.root()),
        "installed",
        FORMAT,
        at -> ByteBuffer.wrap(at.encode()),
        LogPosition::decode);
  }
}
