package io.tidemark.log.meta;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.DiskFullException;
import io.tidemark.log.disk.UnreadableException;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One small record in a file of its own, with a version and a checksum. Thread-safe.
 *
 * <p>A crash during {@link #write} leaves the old record or the new one. So a file that fails its
 * checksum was damaged afterwards, and {@link #read} never reports it as absent.
 *
 * @param <T> an immutable value with {@code equals}
 */
public final class MetaFile<T> {
  private final Disk disk;
  private final String name;
  private final Framing framing;
  private final Function<T, ByteBuffer> encoder;
  private final Function<ByteBuffer, T> decoder;

  /** What this object last read from the file or wrote to it. */
  private @Nullable T known;

  public MetaFile(
      Disk disk,
      String name,
      Framing framing,
      Function<T, ByteBuffer> encoder,
      Function<ByteBuffer, T> decoder) {
    this.disk = disk;
    this.name = name;
    this.framing = framing;
    this.encoder = encoder;
    this.decoder = decoder;
  }

  /** A record whose body is UTF-8 text. */
  public static <T> MetaFile<T> ofText(
      Disk disk,
      String name,
      Framing framing,
      Function<T, String> format,
      Function<String, T> parse) {
    return new MetaFile<>(
        disk,
        name,
        framing,
        value -> UTF_8.encode(format.apply(value)),
        body -> parse.apply(UTF_8.decode(body).toString()));
  }

  /** A set with one line of text for each element, sorted. */
  public static <E> MetaFile<Set<E>> ofLines(
      Disk disk,
      String name,
      Framing framing,
      Function<E, String> format,
      Function<String, E> parse) {
    return ofText(
        disk,
        name,
        framing,
        set -> set.stream().map(format).sorted().collect(Collectors.joining("\n")),
        text -> text.lines().map(parse).collect(Collectors.toSet()));
  }

  public String name() {
    return name;
  }

  /** Reads the file. A sound file of an unknown version makes the {@link Framing} throw. */
  public synchronized Stored<T> read() {
    known = null;
    if (disk.lacks(name)) {
      return new Stored.Absent<>();
    }
    try (Disk.File file = disk.openToRead(name)) {
      known = framing.read(file, 0).map(decoder).orElse(null);
    } catch (UnreadableException _) {
      return new Stored.Damaged<>();
    }
    return known == null ? new Stored.Damaged<>() : new Stored.Present<>(known);
  }

  /**
   * Replaces the record, and returns once that is durable.
   *
   * @throws DiskFullException if there is no room. The old record stays
   */
  public synchronized void write(T value) {
    known = null;
    disk.replace(name, framing.wrap(encoder.apply(value)));
    known = value;
  }

  /**
   * Like {@link #write}, but in place if this object knows the file to be sound. That takes one
   * sync and seldom any space, but a crash can tear a frame that is longer than a sector. So keep a
   * second copy.
   */
  public synchronized void overwrite(T value) {
    if (known == null || disk.lacks(name)) {
      write(value);
      return;
    }
    known = null;
    try (Disk.File file = disk.open(name)) {
      file.write(0, framing.wrap(encoder.apply(value)));
      file.sync();
    }
    known = value;
  }

  /**
   * Writes the record unless this object last read or wrote the same value. It suits a periodic
   * task, whose next call tries again after a full disk.
   *
   * @return false if the disk was too full
   */
  public synchronized boolean tryUpdate(T value) {
    try {
      if (!value.equals(known)) {
        write(value);
      }
      return true;
    } catch (DiskFullException _) {
      return false;
    }
  }

  /** Removes the record durably, if there is one. */
  public synchronized void delete() {
    known = null;
    if (!disk.lacks(name)) {
      disk.delete(name);
      disk.syncFolder();
    }
  }

  @Override
  public String toString() {
    return disk + "/" + name;
  }
}
