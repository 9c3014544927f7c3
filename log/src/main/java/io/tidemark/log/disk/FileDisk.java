package io.tidemark.log.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;

/** A folder of the real file system. */
public final class FileDisk implements Disk {
  private static final long NEARLY_FULL_BYTES = 1 << 20;

  /** The log is cut at what cannot be read, so one error is not believed. */
  private static final int READ_TRIES = 3;

  private static final OpenOption DIRECT = directOption();

  private final Path folder;

  /** Zero until it is known. Finding it reads the list of all mounts. */
  private volatile long blockBytes;

  /** Creates the folder, durably, if it is missing. */
  public FileDisk(Path folder) {
    this.folder = folder.toAbsolutePath();
    createDurably(this.folder);
  }

  /** Syncs a file, or a folder's list of names. */
  public static void sync(Path path) {
    try (var channel = FileChannel.open(path, READ)) {
      channel.force(true);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot sync " + path, e);
    }
  }

  /** The option is public, but naming its class draws a warning that cannot be suppressed. */
  private static OpenOption directOption() {
    try {
      Class<?> options = Class.forName("com.sun.nio.file.ExtendedOpenOption");
      return (OpenOption) options.getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this Java runtime lacks the module jdk.unsupported", e);
    }
  }

  private static void createDurably(Path folder) {
    Path parent = folder.getParent();
    if (parent == null || Files.isDirectory(folder)) {
      return;
    }
    createDurably(parent);
    try {
      Files.createDirectories(
          folder,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot create the folder " + folder, e);
    }
    sync(parent);
  }

  @Override
  public List<String> list() {
    try (var paths = Files.list(folder)) {
      return paths.map(path -> path.getFileName().toString()).sorted().toList();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot list " + folder, e);
    }
  }

  @Override
  public boolean lacks(String name) {
    return Files.notExists(folder.resolve(name));
  }

  @Override
  public File open(String name) {
    return openWith(name, READ, WRITE);
  }

  @Override
  public File openToRead(String name) {
    return openWith(name, READ);
  }

  @Override
  public File openUncached(String name) {
    Path path = folder.resolve(name);
    try {
      if (blockBytes == 0) {
        blockBytes = Files.getFileStore(folder).getBlockSize();
      }
      if (BlockFile.BLOCK_BYTES % blockBytes == 0) {
        return new BlockFile(new OpenFile(path, FileChannel.open(path, READ, WRITE, DIRECT)));
      }
    } catch (IOException | UnsupportedOperationException e) {
      // Some file systems have no direct I/O. Any other cause shows again below.
    }
    return new BlockFile(open(name));
  }

  @Override
  public File create(String name) {
    return openWith(name, READ, WRITE, CREATE, TRUNCATE_EXISTING);
  }

  private File openWith(String name, OpenOption... options) {
    Path path = folder.resolve(name);
    for (int tries = 1; ; tries++) {
      try {
        return new OpenFile(path, FileChannel.open(path, options));
      } catch (IOException e) {
        if (!UnreadableException.isCauseOf(e) || List.of(options).contains(CREATE)) {
          throw fullOrFailed("open", path, e);
        }
        if (tries == READ_TRIES) { // The lost sector holds the file's inode.
          throw new UnreadableException(path.toString(), e);
        }
      }
    }
  }

  @Override
  public void rename(String from, String to) {
    try {
      Files.move(folder.resolve(from), folder.resolve(to), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw fullOrFailed("rename", folder.resolve(from), e);
    }
  }

  /**
   * Gives a file of another folder a second name here, in place of any file of that name. It makes
   * this folder again if that has been deleted.
   */
  public void link(String name, FileDisk other, String existing) {
    createDurably(folder);
    delete(name);
    try {
      Files.createLink(folder.resolve(name), other.folder.resolve(existing));
    } catch (IOException e) {
      throw fullOrFailed("link", folder.resolve(name), e);
    }
  }

  /** Whether a file of another folder has a hard link here, under any name. */
  public boolean hasSameFileAs(FileDisk other, String existing) {
    try {
      for (String name : list()) {
        if (!lacks(name)
            && Files.isSameFile(folder.resolve(name), other.folder.resolve(existing))) {
          return true;
        }
      }
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot examine " + folder, e);
    }
  }

  @Override
  public void delete(String name) {
    try {
      Files.deleteIfExists(folder.resolve(name));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot delete " + folder.resolve(name), e);
    }
  }

  @Override
  public void syncFolder() {
    sync(folder);
  }

  @Override
  public long freeBytes() {
    return folder.toFile().getUsableSpace();
  }

  // A file system that is all but full may give other errors too.
  private RuntimeException fullOrFailed(String action, Path path, IOException cause) {
    boolean full =
        DiskError.NO_SPACE.isCauseOf(cause)
            || (Files.isDirectory(folder) && freeBytes() < NEARLY_FULL_BYTES);
    return full && !(cause instanceof NoSuchFileException)
        ? new DiskFullException(path.toString())
        : new UncheckedIOException("cannot " + action + " " + path, cause);
  }

  @Override
  public String toString() {
    return folder.toString();
  }

  private final class OpenFile implements File {
    private final Path path;
    private final FileChannel channel;

    OpenFile(Path path, FileChannel channel) {
      this.path = path;
      this.channel = channel;
    }

    @Override
    public long size() {
      try {
        return channel.size();
      } catch (IOException e) {
        throw new UncheckedIOException("cannot measure " + path, e);
      }
    }

    @Override
    public void read(long offset, ByteBuffer into) {
      // Stops at the size, because direct I/O refuses a read from the middle of a block.
      for (int read = 0; read >= 0 && into.hasRemaining() && offset < size(); offset += read) {
        read = readSome(offset, into);
      }
    }

    private int readSome(long offset, ByteBuffer into) {
      for (int tries = 1; ; tries++) {
        try {
          return channel.read(into, offset);
        } catch (IOException e) {
          if (!UnreadableException.isCauseOf(e)) {
            throw new UncheckedIOException("cannot read " + path, e);
          }
          if (tries == READ_TRIES) {
            throw new UnreadableException(path.toString(), e);
          }
        }
      }
    }

    @Override
    public void write(long offset, ByteBuffer from) {
      try {
        while (from.hasRemaining()) {
          offset += channel.write(from, offset);
        }
      } catch (IOException e) {
        throw fullOrFailed("write", path, e);
      }
    }

    @Override
    public void sync() {
      try {
        channel.force(false);
      } catch (IOException e) {
        // Even for lack of space: the kernel may have dropped the pages, and a retry would succeed.
        throw new UncheckedIOException("cannot sync " + path, e);
      }
    }

    @Override
    public void close() {
      try {
        channel.close();
      } catch (IOException e) {
        throw new UncheckedIOException("cannot close " + path, e);
      }
    }
  }
}
