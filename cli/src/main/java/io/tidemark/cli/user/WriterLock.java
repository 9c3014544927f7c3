package io.tidemark.cli.user;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Keeps a second command from writing the same files. It is a file of its own, since closing any
 * stream of a locked file releases the lock. Look at what is there only once you hold it.
 */
public final class WriterLock implements AutoCloseable {
  private final FileChannel channel;

  private WriterLock(FileChannel channel) {
    this.channel = channel;
  }

  /** The holder may delete the file when it has finished. */
  public static WriterLock take(Path file, String ifHeld) throws IOException {
    FileChannel channel = FileChannel.open(file, CREATE, WRITE);
    try {
      if (channel.tryLock() == null || !Files.exists(file)) {
        throw new IOException(ifHeld);
      }
      return new WriterLock(channel);
    } catch (IOException | OverlappingFileLockException e) {
      channel.close();
      throw e instanceof IOException failure ? failure : new IOException(ifHeld, e);
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
