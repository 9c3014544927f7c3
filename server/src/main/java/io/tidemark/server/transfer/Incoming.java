package io.tidemark.server.transfer;

import com.google.common.collect.Iterators;
import io.tidemark.log.UnknownFormatException;
import io.tidemark.log.disk.Disk;
import io.tidemark.log.disk.FileDisk;
import io.tidemark.store.engine.RecordFileId;
import io.tidemark.store.engine.StateFile;
import io.tidemark.store.engine.rocks.db.DataFiles;
import io.tidemark.store.engine.rocks.recordfile.RecordRebuild;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A checkpoint being put together on disk. Each chunk survives an interruption, and each whole file
 * a restart too.
 */
final class Incoming {
  private static final String MANIFEST = "manifest";
  private static final String PARTIAL = ".partial";

  /** Syncing as it goes keeps a burst of dirty pages from delaying the log's syncs. */
  private static final long SYNC_EVERY_BYTES = 8L * Chunk.MAX_DATA_BYTES;

  private final Manifest manifest;
  private final Path folder;
  private final Disk disk;
  private final Set<String> whole;
  private final List<StateFile> keptFromEarlier;
  private final Pass storing;
  private final Pass checking = new Pass(new HashSet<>(), false);

  /**
   * A file does not match the checksum that it was written with, so the source's own is damaged.
   */
  static final class DamagedFileException extends IOException {
    private static final long serialVersionUID = 1;

    DamagedFileException(StateFile file) {
      super(file.name() + " does not match its checksum");
    }
  }

  /**
   * One way through the missing files, which goes on where it was interrupted. A file's checksum is
   * kept running over all of its chunks, in whichever attempt they came.
   */
  final class Pass {
    private final Set<String> passed;
    private final boolean stores;
    private final CRC32C checksum = new CRC32C();

    /** The next chunk of a file that has been begun, or null between two files. */
    private @Nullable Chunk next;

    private Pass(Set<String> passed, boolean stores) {
      this.passed = passed;
      this.stores = stores;
    }

    Manifest manifest() {
      return manifest;
    }

    /** The chunks to {@link #take}, in this order. */
    Iterator<Chunk> missing() {
      Chunk from = next;
      return Iterators.filter(
          Chunk.allOf(manifest, file -> lacks(manifest.files().get(file))),
          chunk -> from == null || chunk.file() != from.file() || chunk.offset() >= from.offset());
    }

    long missingBytes() {
      long begun = next != null && lacks(next.fileIn(manifest)) ? next.offset() : 0;
      return manifest.files().stream().filter(this::lacks).mapToLong(StateFile::bytes).sum()
          - begun;
    }

    void take(Chunk chunk, byte[] encoded) throws IOException {
      ByteBuffer data = chunk.decode(manifest, encoded);
      StateFile target = chunk.fileIn(manifest);
      long end = chunk.offset() + data.remaining();
      next = null; // After a failure from here on, the file is begun again.
      if (chunk.offset() == 0) {
        checksum.reset();
      }
      checksum.update(data.duplicate());
      if (end == target.bytes() && (int) checksum.getValue() != target.crc32c()) {
        throw new DamagedFileException(target);
      }
      if (stores) {
        store(target, chunk.offset(), data);
      }
      if (end == target.bytes()) {
        passed.add(target.name());
      } else {
        next = new Chunk(chunk.file(), end);
      }
    }

    private boolean lacks(StateFile file) {
      return !whole.contains(file.name()) && !passed.contains(file.name());
    }
  }

  /**
   * Keeps the files of an earlier attempt that this checkpoint has too, as most old ones will be.
   */
  Incoming(Folders folders, Manifest manifest) {
    this.manifest = manifest;
    this.folder = folders.incoming();
    this.disk = new FileDisk(folder);
    Set<StateFile> earlier = Set.copyOf(manifestIn(folders).map(Manifest::files).orElse(List.of()));
    this.whole = new HashSet<>();
    storing = new Pass(whole, true);
    manifest.files().stream().filter(earlier::contains).map(StateFile::name).forEach(whole::add);
    whole.retainAll(Set.copyOf(disk.list()));
    keptFromEarlier =
        manifest.files().stream().filter(file -> whole.contains(file.name())).toList();
    disk.list().stream().filter(name -> !whole.contains(name)).forEach(disk::delete);
    disk.syncFolder();
    new FileDisk(folders.root()).replace(MANIFEST, ByteBuffer.wrap(manifest.encode()));
  }

  /** The checkpoint that was being fetched last, if it was not finished with. */
  static Optional<Manifest> manifestIn(Folders folders) {
    try {
      return Optional.of(Manifest.decode(Files.readAllBytes(folders.root().resolve(MANIFEST))));
    } catch (IOException | UnknownFormatException unusable) {
      return Optional.empty();
    }
  }

  static void discard(Folders folders) {
    Folders.deleteTree(folders.incoming());
    var root = new FileDisk(folders.root());
    root.delete(MANIFEST);
    root.syncFolder();
  }

  Manifest manifest() {
    return manifest;
  }

  /**
   * Takes the files of the record that another folder has, sound and under the same names, as
   * links. It reads them all, and returns their size.
   */
  long shareRecordWith(Path state) throws IOException {
    long shared = 0;
    for (StateFile file : manifest.files()) {
      Path own = state.resolve(file.name());
      if (RecordFileId.parse(file.name()).isEmpty() || Files.notExists(own)) {
        continue;
      }
      if (whole.contains(file.name()) || link(own)) {
        whole.add(file.name());
        shared += file.bytes();
      }
    }
    return shared;
  }

  private boolean link(Path own) throws IOException {
    try {
      return RecordRebuild.isSound(own)
          && Files.exists(Files.createLink(folder.resolve(own.getFileName()), own));
    } catch (NoSuchFileException _) {
      return false; // It has just retired.
    }
  }

  /** Stores the missing files. */
  Pass storing() {
    return storing;
  }

  /** Holds the missing files against their checksums, and stores nothing. */
  Pass checking() {
    return checking;
  }

  long missingBytes() {
    return storing.missingBytes();
  }

  /** How much more free disk the missing files need, if they are to leave some. */
  long shortfallBytes(long reserveBytes) {
    return Math.max(0, missingBytes() + reserveBytes - disk.freeBytes());
  }

  private void store(StateFile target, long offset, ByteBuffer data) throws IOException {
    long end = offset + data.remaining();
    try (Disk.File file = offset == 0 ? disk.create(PARTIAL) : disk.open(PARTIAL)) {
      file.write(offset, data);
      if (end == target.bytes() || end % SYNC_EVERY_BYTES == 0) {
        file.sync();
      }
    }
    if (end == target.bytes()) {
      readBack(PARTIAL, target);
      disk.rename(PARTIAL, target.name());
    }
  }

  private void readBack(String name, StateFile expected) throws IOException {
    if (DataFiles.checksum(folder.resolve(name), _ -> {}) != expected.crc32c()) {
      throw new IOException("this node's disk did not store " + expected.name() + " as it came");
    }
  }

  /** The folder of the finished checkpoint, which is now durable. */
  Path finish() throws IOException {
    for (StateFile file : keptFromEarlier) {
      readBack(file.name(), file);
    }
    disk.delete(PARTIAL);
    disk.syncFolder();
    return folder;
  }
}
