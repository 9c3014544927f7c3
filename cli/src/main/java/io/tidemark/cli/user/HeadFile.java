package io.tidemark.cli.user;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tidemark.api.TidemarkException;
import io.tidemark.client.KeptHeads;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * The file in which commands keep one cluster's heads. Any number of commands may share it: each
 * adds its own changes under a lock, and replaces the file in one step.
 */
public final class HeadFile {
  /** A file lock keeps other processes out, but not this one's other threads. */
  private static final Object IN_PROCESS = new Object();

  private final Path file;
  private KeptHeads saved;

  private HeadFile(Path file, KeptHeads saved) {
    this.file = file.toAbsolutePath();
    this.saved = saved;
  }

  static HeadFile at(Path file) throws IOException {
    return new HeadFile(file, read(file));
  }

  /** The cluster's file in {@code folder}, or in {@code spare} if that cannot be written. */
  static HeadFile of(String cluster, Path folder, Path spare) throws IOException {
    Path first = folder.resolve(cluster + ".heads");
    Path second = spare.resolve(cluster + ".heads");
    boolean writable =
        Files.isWritable(folder) && (Files.notExists(lock(first)) || Files.isWritable(lock(first)));
    Path used = writable ? first : second;
    return new HeadFile(used, read(Files.exists(used) ? used : writable ? second : first));
  }

  /** What the commands that were given a cluster's folder have seen Committed. */
  public static KeptHeads keptFor(String cluster, Path folder) throws IOException {
    return of(cluster, folder, usersFolder()).saved();
  }

  /** Where the XDG rules put a user's state. */
  public static Path usersFolder() {
    String state = System.getenv().getOrDefault("XDG_STATE_HOME", "");
    String home = System.getenv().getOrDefault("HOME", System.getProperty("user.home"));
    return Path.of(state.isEmpty() ? home + "/.local/state" : state, "tidemark");
  }

  Path path() {
    return file;
  }

  /** What this command last read or saved. */
  KeptHeads saved() {
    synchronized (IN_PROCESS) {
      return saved;
    }
  }

  /** Adds what this command has learned to what other commands have saved meanwhile. */
  void save(KeptHeads now) throws IOException {
    synchronized (IN_PROCESS) {
      if (now.equals(saved)) {
        return;
      }
      Files.createDirectories(file.resolveSibling(""));
      try (var lock = FileChannel.open(lock(file), CREATE, WRITE);
          var _ = lock.lock()) {
        replace(Files.exists(file) ? read(file).merge(saved, now) : now);
      }
      saved = now;
    }
  }

  private void replace(KeptHeads heads) throws IOException {
    Path draft = Path.of(file + ".new");
    Files.deleteIfExists(draft);
    Files.writeString(draft, heads.toString(), CREATE_NEW, SYNC);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    try (var folder = FileChannel.open(file.resolveSibling(""), READ)) {
      folder.force(true);
    }
  }

  private static KeptHeads read(Path file) throws IOException {
    try {
      return Files.exists(file)
          ? KeptHeads.parse(Files.readString(file, ISO_8859_1))
          : KeptHeads.NONE;
    } catch (TidemarkException e) {
      throw new IOException(
          "%s: %s. Give --no-heads, or delete the file to forget what it says was Committed"
              .formatted(file, e.getMessage()),
          e);
    }
  }

  private static Path lock(Path file) {
    return Path.of(file + ".lock");
  }
}
