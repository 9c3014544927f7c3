package io.tidemark.server.transfer;

import io.tidemark.log.Envelope;
import io.tidemark.log.LogPosition;
import io.tidemark.log.disk.FileDisk;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The log position of the last checkpoint handed to the engine. After a crash between replacing the
 * engine and resetting the log, the next start resets the log to it.
 */
public final class InstalledPosition {
  private static final Envelope FORMAT = new Envelope("TMIP", 1, 2, "installed position");
  private static final String NAME = "installed";

  private InstalledPosition() {}

  /** It is of use only if its ID is the engine's position and the log does not have that. */
  public static Optional<LogPosition> read(Path dataFolder) {
    var disk = new FileDisk(new Folders(dataFolder).root());
    return FORMAT.readIfPresent(disk, NAME).map(LogPosition::decode);
  }

  static void write(Folders folders, LogPosition position) {
    new FileDisk(folders.root()).replace(NAME, FORMAT.wrap(ByteBuffer.wrap(position.encode())));
  }
}
