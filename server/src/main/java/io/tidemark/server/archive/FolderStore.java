package io.tidemark.server.archive;

import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import io.tidemark.log.disk.FileDisk;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Objects as files. Only the file system's own word that a path is not there counts as absence. */
final class FolderStore implements ObjectStore {
  private static final int SYNC_BYTES = 1 << 20;
  private static final int READ_BYTES = 256 << 10;
  private static final String DRAFT_PREFIX = ".";

  /** The names of chunks, heads, copies, pieces and the identity's records. */
  private static final Pattern OBJECT =
      Pattern.compile(".*/([0-9]{15,18}-[^/]+|[0-9a-f]{64}|[0-9]{4})");

  private final Path root;
  private final Path landmark;

  /** While the folder {@code landmark} is missing, as under a lost mount, every call fails. */
  FolderStore(Path root, String landmark) {
    this.root = root;
    this.landmark = root.resolve(landmark);
  }

  @Override
  public void create() throws IOException {
    makeFolder(landmark, null);
  }

  @Override
  public void put(String name, byte[] content) throws IOException {
    requireLandmark();
    Path file = root.resolve(name);
    Path folder = requireNonNull(file.getParent());
    makeFolder(folder, landmark);
    Path draft = folder.resolve(DRAFT_PREFIX + UUID.randomUUID());
    try {
      writeDurably(draft, content);
      try {
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
      } catch (FileSystemException e) {
        throw new RefusedException(e);
      }
      FileDisk.sync(folder);
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  @Override
  public byte[] get(String name) throws IOException {
    requireLandmark();
    try {
      return readAll(root.resolve(name));
    } catch (NoSuchFileException e) {
      requireAbsent(root.resolve(name));
      throw e;
    }
  }

  @Override
  public byte[] get(String name, int offset, int length) throws IOException {
    requireLandmark();
    try (var file = new RandomAccessFile(root.resolve(name).toFile(), "r")) {
      byte[] bytes = new byte[Math.clamp(file.length() - offset, 0, length)];
      file.seek(offset);
      file.readFully(bytes);
      return bytes;
    }
  }

  @Override
  public List<String> list(String folder, String after, int limit) throws IOException {
    requireLandmark();
    List<String> names = new ArrayList<>();
    collect(folder, after, limit, names);
    return names;
  }

  @Override
  public void delete(String name) throws IOException {
    requireLandmark();
    Path file = root.resolve(name);
    Files.deleteIfExists(file);
    try {
      Files.deleteIfExists(requireNonNull(file.getParent()));
    } catch (DirectoryNotEmptyException _) {
      // It goes with its last file.
    }
  }

  /** Enters only the folders that can hold a later name. */
  private void collect(String folder, String after, int limit, List<String> names)
      throws IOException {
    var children = new PriorityQueue<String>();
    try {
      MoreFiles.listFiles(root.resolve(folder)).stream()
          .map(path -> path.getFileName().toString())
          .filter(child -> !child.startsWith(DRAFT_PREFIX))
          .map(child -> folder + child)
          .filter(name -> (name + "/").compareTo(after) > 0 || after.startsWith(name + "/"))
          .forEach(children::add);
    } catch (NoSuchFileException _) {
      requireAbsent(root.resolve(folder));
    }
    while (!children.isEmpty() && names.size() < limit) {
      String name = children.remove();
      if (name.endsWith("/")) {
        collect(name, after, limit, names);
      } else if (isFolder(name)) {
        children.add(name + "/"); // "a-b/" sorts between "a" and "a/".
      } else if (name.compareTo(after) > 0) {
        names.add(name);
      }
    }
  }

  /** One object with a bad inode must not fail the listing, and a folder with one must. */
  private boolean isFolder(String name) throws IOException {
    try {
      return Files.readAttributes(root.resolve(name), BasicFileAttributes.class).isDirectory();
    } catch (NoSuchFileException _) {
      requireAbsent(root.resolve(name));
      return true; // It has just been deleted, and so lists as an empty folder does.
    } catch (IOException e) {
      if (OBJECT.matcher(name).matches()) {
        return false;
      }
      throw e;
    }
  }

  /** A path that was not found may lie under a lost mount, or behind a link to one. */
  private void requireAbsent(Path path) throws IOException {
    requireLandmark();
    for (Path each = path; each != null && each.startsWith(landmark); each = each.getParent()) {
      if (Files.isSymbolicLink(each) && !Files.exists(each)) {
        throw new IOException(each + " is a link to a place that is not there; mount it");
      }
    }
  }

  /** Never makes {@code below}, which may have gone with its mount since it was last seen. */
  private void makeFolder(Path folder, @Nullable Path below) throws IOException {
    if (folder.equals(below)) {
      requireLandmark();
    } else if (!Files.isDirectory(folder)) {
      Path parent = requireNonNull(folder.getParent());
      makeFolder(parent, below);
      try {
        Files.createDirectory(folder);
      } catch (FileAlreadyExistsException e) {
        if (!Files.isDirectory(folder)) {
          throw e;
        }
      }
      FileDisk.sync(parent);
    }
  }

  private void requireLandmark() throws IOException {
    if (!Files.isDirectory(landmark)) {
      throw new AbsentArchiveException(
          "the folder %s is not there; mount it. For an archive that is new or lost, run 'tidemark archive move'"
              .formatted(landmark));
    }
  }

  /** It reads in steps, as each thread keeps native memory of the size of its largest read. */
  private static byte[] readAll(Path file) throws IOException {
    try (var in = FileChannel.open(file)) {
      var content = ByteBuffer.allocate(Math.toIntExact(in.size()));
      for (int read = 0; read >= 0 && content.position() < content.capacity(); ) {
        read =
            in.read(content.limit(Math.min(content.capacity(), content.position() + READ_BYTES)));
      }
      return content.position() == content.capacity()
          ? content.array()
          : Arrays.copyOf(content.array(), content.position());
    }
  }

  /** It syncs in steps, so that a log on the same disk never waits for a whole object. */
  private static void writeDurably(Path file, byte[] content) throws IOException {
    try (var out =
        FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      int done = 0;
      do {
        done +=
            out.write(ByteBuffer.wrap(content, done, Math.min(SYNC_BYTES, content.length - done)));
        out.force(done == content.length);
      } while (done < content.length);
    }
  }
}
